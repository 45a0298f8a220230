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

// Writes the fp32 `values` to the fp32 `output` after ReLU and dropout. `nodes` has one entry
// per row; it may be null if dropout.probability is 0. Unless it is null, the bit mask `active_mask` receives
// where the ReLU is active, which the output does not show for a dropped element.
void apply_relu_and_dropout(const MatrixView& values, const Dropout& dropout, const InputNodeId* nodes,
                            const MatrixView& output, uint8_t* active_mask = nullptr);

// Dropout alone, which is also its own derivative, on the fp32 `values`.
void apply_dropout(const MatrixView& values, const Dropout& dropout, const InputNodeId* nodes);

// Multiplies the fp32 `gradient` by the derivative of apply_relu_and_dropout at its `output`.
void apply_activation_derivative(const Dropout& dropout, const MatrixView& output,
                                 const MatrixView& gradient);

}  // namespace halograph
