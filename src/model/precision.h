// The number format of each stale pass (docs/design/kernels.md#precision). Fresh passes and evaluations are
// fp32, because the jobs that stay synchronous may amplify any rounding (journal/int16.md).
#pragma once

#include <span>
#include <vector>

#include "kernels/matrix.h"
#include "model/model_spec.h"

namespace halograph {

// Values of different magnitudes that share a scale amplify the rounding error. Up to this factor, the
// gradient's error stays below that of TF32.
constexpr double kMaxInt16ErrorFactor = 4;

// Whether the settings, the model and this processor allow int16 in stale passes.
bool accepts_int16(const ModelSpec& spec);

// The choice has no state, so a restored job repeats it, and all partitions agree on it.
class PrecisionSelector {
 public:
  explicit PrecisionSelector(const ModelSpec& spec);

  ElementType select_stale_type(std::span<const float> weights) const;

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
