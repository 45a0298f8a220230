#include "model/batch_spec.h"

#include "common/arithmetic.h"
#include "common/error.h"
#include "common/exchange_scheme.h"
#include "program/hop_count.h"

namespace halograph {

uint64_t count_batches(const ModelSpec& spec) {
  const auto batch_size = static_cast<uint64_t>(spec.config.batch_size);
  const bool has_batches = batch_size > 0 && batch_size < spec.train_count && spec.config.steps != 0;
  return has_batches && !spec.series ? divide_rounding_up(spec.train_count, batch_size) : 1;
}

uint64_t count_batch_rows(const ModelSpec& spec) {
  return divide_rounding_up(spec.train_count, count_batches(spec));
}

void validate_batch_spec(const ModelSpec& spec) {
  const JobConfig& config = spec.config;
  if (!uses_batches(spec)) {
    return;
  }
  if (spec.schema.is_typed()) {
    throw_error(ErrorCode::kInvalidArgument,
                "batch_size is {}, but a typed graph supports it only in a forecast; remove batch_size",
                config.batch_size);
  }
  if (find_implied_exchange_scheme(config) == ExchangeScheme::kBackground) {
    throw_error(ErrorCode::kInvalidArgument,
                "exchange={} with guard={} and correction={} refreshes cached rows in the background, but "
                "each step with batch_size={} computes other rows; set exchange to exact or corrected",
                config.exchange, config.guard ? "on" : "off", config.correction ? "on" : "off",
                config.batch_size);
  }
  if (spec.program) {
    if (const program::HopCount hops = program::count_training_hops(*spec.program);
        hops.obstacle != nullptr) {
      throw_error(ErrorCode::kInvalidArgument,
                  "batch_size is {}, but the model {}, so a batch would have to compute the whole graph; "
                  "remove batch_size",
                  config.batch_size, hops.obstacle);
    }
  }
}

}  // namespace halograph
