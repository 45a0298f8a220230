#include "training/state_size.h"

#include "common/exchange_scheme.h"
#include "model/optimizer.h"
#include "model/whitening_layout.h"
#include "training/weight_update.h"

namespace halograph {

uint64_t bound_state_array_bytes(const ModelSpec& spec) {
  // The weights and two moments, and the unaveraged weights or the average step; see weight_update.h.
  const bool has_filter = is_whitened(spec.config) || averages_approximate_weights(spec.config) ||
                          select_exchange_scheme(spec.config) == ExchangeScheme::kBackground;
  const uint64_t updater_array_count = spec.config.steps > 0 && has_filter ? 4 : 3;
  const uint64_t weight_count = get_weight_count(spec);
  const uint64_t updater_value_count =
      updater_array_count * weight_count +
      (is_whitened(spec.config) ? WhiteningLayout(spec).preconditioner_size : 0);
  const uint64_t best_value_count = spec.config.steps > 0 ? 2 * weight_count : 0;
  return sizeof(float) * (updater_value_count + best_value_count);
}

}  // namespace halograph
