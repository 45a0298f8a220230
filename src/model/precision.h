// The number format of each training pass (docs/kernels.md#precision). Evaluations are always fp32.
#pragma once

#include <span>
#include <vector>

#include "kernels/matrix.h"
#include "model/model_spec.h"

namespace halograph {

// Whether the settings, the model and this processor allow int16 in stale, or in fresh, training passes.
bool accepts_int16(const ModelSpec& spec, bool is_stale_pass);

// The choice has no state, so a restored job repeats it, and all partitions agree on it.
class PrecisionSelector {
 public:
  explicit PrecisionSelector(const ModelSpec& spec);

  ElementType select_type(std::span<const float> weights, bool is_stale_pass) const;

 private:
  // The tensors that set the magnitude of one hidden layer's units, and those that read the units.
  struct HiddenUnits {
    std::vector<TensorLayout> producers;
    std::vector<TensorLayout> consumers;
  };

  double estimate_error_factor(const HiddenUnits& units, std::span<const float> weights) const;

  const ModelSpec& spec_;
  std::vector<HiddenUnits> hidden_units_;
};

}  // namespace halograph
