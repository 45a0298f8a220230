// Reverse-mode differentiation, which extends the graph with the values of the backward pass.
#pragma once

#include <span>
#include <vector>

#include "program/program.h"

namespace halograph::program {

struct OutputGradient {
  Term output;
  Term gradient;
};

// Returns the gradient of each of `tensors`, given those of `outputs`. It is kNoValue for a tensor that is
// not trainable, or that has no differentiable path to an output. The gradients of the node embeddings
// follow, for each node type that has one.
std::vector<ValueId> add_gradients(std::span<const OutputGradient> outputs, std::span<const Tensor> tensors);

}  // namespace halograph::program
