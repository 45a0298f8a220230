// Momentum in the coordinates that whiten each layer's input, with updates of a fixed spectral norm.
// docs/optimizers.md has the formulas, and journal/whitened-optimizer.md the reasons.
#pragma once

#include "model/optimizer.h"

namespace halograph {

std::unique_ptr<Optimizer> make_whitened_optimizer(const ModelSpec& spec, ThreadPool& pool);

}  // namespace halograph
