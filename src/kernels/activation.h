// ReLU and dropout, with their derivatives.
//
// The output doubles as the mask of the backward pass: an element is zero only if it is inactive or dropped.
#pragma once

#include <cstdint>

#include "common/ids.h"
#include "kernels/matrix.h"

namespace halograph {

// Whether an element is dropped is a function of `key`, its node and its column, on every instruction set.
struct Dropout {
  uint64_t key = 0;
  float probability = 0;

  float get_scale() const { return 1 / (1 - probability); }
};

// The scalar definition of the mask.
bool is_dropped(const Dropout& dropout, InputNodeId node, uint32_t column);

// The fp32 operands of ReLU and dropout, with equal shapes.
struct ActivationOutput {
  // Before the ReLU. A kernel that computes them in registers writes them only with `keeps_values`.
  MatrixView values;
  Dropout dropout;
  const InputNodeId* nodes = nullptr;  // by row; may be null if dropout.probability is 0
  MatrixView rows;                     // the result
  bool keeps_values = false;
  bool bypasses_cache = false;  // for `rows`; see TileScheduler::should_bypass_cache
  // Unless it is null, receives a copy of `rows` with the same stride.
  float* cached_rows = nullptr;
  // Unless it is null, a bit mask of where the ReLU is active, which `rows` do not show for a dropped
  // element.
  uint8_t* active_mask = nullptr;
};

void write_activations(const ActivationOutput& output);

inline void apply_relu_and_dropout(const MatrixView& values, const Dropout& dropout, const InputNodeId* nodes,
                                   const MatrixView& output) {
  write_activations({values, dropout, nodes, output});
}

// Dropout alone, which is also its own derivative, on the fp32 `values`.
void apply_dropout(const MatrixView& values, const Dropout& dropout, const InputNodeId* nodes);

// Multiplies the fp32 `gradient` by the derivative of apply_relu_and_dropout at its `output`.
void apply_activation_derivative(const Dropout& dropout, const MatrixView& output,
                                 const MatrixView& gradient);

}  // namespace halograph
