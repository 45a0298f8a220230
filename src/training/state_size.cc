#include "training/state_size.h"

#include "common/exchange_scheme.h"
#include "model/optimizer.h"
#include "model/whitening_layout.h"

namespace halograph {

uint64_t bound_state_array_bytes(const ModelSpec& spec, bool is_speculative) {
  const bool has_averaging =
      is_whitened(spec.config) || select_exchange_scheme(spec.config) == ExchangeScheme::kGuarded;
  // The weights and two moments, and the two arrays of weight averaging.
  const uint64_t updater_array_count = spec.config.steps > 0 && has_averaging ? 5 : 3;
  const uint64_t weight_count = get_weight_count(spec);
  const uint64_t updater_value_count =
      updater_array_count * weight_count +
      (is_whitened(spec.config) ? WhiteningLayout(spec).preconditioner_size : 0);
  const uint64_t best_value_count = spec.config.steps > 0 ? 2 * weight_count : 0;
  // The rollback state, and a synchronous result.
  const uint64_t rollback_value_count = is_speculative ? updater_value_count + weight_count : 0;
  return sizeof(float) * (updater_value_count + best_value_count + rollback_value_count);
}

}  // namespace halograph
