// The update of a captured model's tensors that the optimizer does not train.
#pragma once

#include <memory>

#include "model/optimizer.h"

namespace halograph {

// Restricts `optimizer` to the tensors with a gradient, as PyTorch does. A tensor with an update, such as a
// running mean, takes its new value from its part of the reduced gradient. An alias follows its original.
// With node embeddings, its one statistic is the squared norm of their gradient.
std::unique_ptr<Optimizer> make_program_optimizer(const ModelSpec& spec,
                                                  std::unique_ptr<Optimizer> optimizer);

// The factor by which that optimizer clips the gradient of `sums`.
float get_program_clipping_scale(const ModelSpec& spec, const ReducedSums& sums);

}  // namespace halograph
