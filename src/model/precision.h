// The arithmetic of training steps (docs/design/kernels.md#precision). Evaluations, results, weights and the
// optimizer are always fp32.
#pragma once

#include <cstdint>

#include "model/model_spec.h"

namespace halograph {

enum class Precision : uint8_t {
  kFloat32,
  kInt16,
  kMixed,  // 16 bits in the forward pass, and 8 bits with random rounding in the backward pass
};

// fp32 unless the config names another, as after resolve_automatic_modes. It has no state, so a restored job
// repeats the choice.
Precision select_precision(const ModelSpec& spec);

}  // namespace halograph
