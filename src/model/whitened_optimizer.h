// Momentum in the coordinates that whiten each layer's input, with updates of a fixed spectral norm.
// journal/whitened-optimizer.md has the formulas and the reasons.
#pragma once

#include "model/optimizer.h"

namespace halograph {

// Pairs each hidden unit with its negation. As relu(x) - relu(-x) = x, the model then starts as a linear
// function, and has no random nonlinear part that few labels could not correct.
void mirror_hidden_units(const ModelSpec& spec, std::span<float> weights);

std::unique_ptr<Optimizer> make_whitened_optimizer(const ModelSpec& spec, ThreadPool& pool);

}  // namespace halograph
