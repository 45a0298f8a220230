// Reverse-mode differentiation, which extends the graph with the values of the backward pass.
#pragma once

#include <span>
#include <vector>

#include "program/program.h"

namespace halograph::program {

// Returns the gradient of each of `tensors` and then that of the node embeddings, given that of `output`. It
// is kNoValue for one that is not trainable, or that has no differentiable path to `output`.
std::vector<ValueId> add_gradients(Term output, Term output_gradient, std::span<const Tensor> tensors);

}  // namespace halograph::program
