// ReLU and dropout, with their derivatives.
//
// The output doubles as the mask of the backward pass: an inactive element is +0, and a dropped one is -0.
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

// What the output records for an element that is both inactive and dropped.
enum class ZeroPriority : uint8_t {
  kInactive,  // +0, so that the output shows where the ReLU is active
  kDropped,   // -0, for Derivative::kDropout
};

// Writes the fp32 `values` to `output` after ReLU and dropout. `nodes` has one entry per row; it may be null
// if dropout.probability is 0.
void apply_relu_and_dropout(const MatrixView& values, const Dropout& dropout, const InputNodeId* nodes,
                            const MatrixView& output, ZeroPriority priority = ZeroPriority::kInactive);

enum class Derivative : uint8_t { kDropout, kReluAndDropout };

// Multiplies the fp32 `gradient` by a derivative at `output`, which apply_relu_and_dropout wrote.
void apply_derivative(Derivative derivative, const Dropout& dropout, const MatrixView& output,
                      const MatrixView& gradient);

}  // namespace halograph
