#include "training/corrected_estimate.h"

#include <algorithm>
#include <cmath>

#include "exchange/corrected_coding.h"
#include "training/forecast_estimate.h"

namespace halograph {
namespace {

// A bf16 value, and its share of its row's age.
constexpr double kCacheBytesPerValue = 2 + 1.0 / kColumnAlignment;
// The mean of embeddings and gradients at the default tolerance (journal/corrected-exchange.md).
constexpr double kBitsPerValue = 3;
constexpr double kBitsPerValueWithDropout = 4.5;

// The padded values of one direction, at all exchange points.
double count_values(const JobShape& job, const RowCounts& counts) {
  if (const auto& cost = job.model.step_cost) {
    const double point_count = std::max(cost->exchange_count / 2, 1.0);
    const double mean_width = std::max(cost->fetched_width, cost->returned_width) / point_count;
    // The passes of a batch use the same caches in turn.
    return counts.all * point_count / count_passes_per_step(job) *
           (job.is_upper_bound ? mean_width + kColumnAlignment - 1
                               : pad_column_count(static_cast<uint32_t>(std::ceil(mean_width))));
  }
  const double loss_columns = pad_column_count(static_cast<uint32_t>(job.loss_width));
  return job.sum_over_points(job.get_fresh_rows(counts) * job.hidden,
                             job.get_fresh_loss_rows(counts) * loss_columns) +
         (job.computes_halo_outputs ? counts.partial_means * job.hidden : 0);
}

}  // namespace

CorrectedEstimate estimate_corrected_exchange(const JobShape& job, const PairEstimate& pairs) {
  const JobConfig& config = job.spec.config;
  const Step last_step = config.steps < 0 ? INT32_MAX : config.steps - 1;
  const std::optional<CorrectionSettings> settings = select_correction_settings(config, last_step);
  if (!settings || config.steps == 0) {
    return {};
  }
  // A partition receives embeddings through one kind of its slots and gradients through the other.
  const double received_value_count =
      count_values(job, job.received) + count_values(job, job.sent) +
      (pairs.fetched_bytes_per_pass + pairs.sent_bytes_per_pass) / sizeof(float);
  const double cache_bytes = kCacheBytesPerValue * received_value_count;
  const double checkpoint_bytes = settings->keyframe_interval > 1 ? cache_bytes : 0;
  // A program keeps the rows of the fetches that it repeats.
  const double repeated_bytes = job.spec.program && job.spec.recomputes_activations
                                    ? sizeof(float) * count_values(job, job.received)
                                    : 0;
  const double bits = (config.dropout > 0 ? kBitsPerValueWithDropout : kBitsPerValue) +
                      std::log2(JobConfig().row_tolerance / settings->tolerance);
  // The senders' caches are as large, and a snapshot copies the readers'.
  return {.memory_bytes = 2 * cache_bytes + checkpoint_bytes + repeated_bytes,
          .checkpoint_bytes = checkpoint_bytes,
          .size_ratio = std::max(bits, 1.0) / 32};
}

}  // namespace halograph
