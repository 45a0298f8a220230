// The int16 passes of a first layer that is a linear map of inputs that never change.
#pragma once

#include <memory>
#include <vector>

#include "model/layer.h"

namespace halograph {

// In int16 passes, computes the sum of the products of `terms` and their common bias, for destinations that
// are rows of their inputs. `fp32_layer` computes the same function in the other passes.
std::unique_ptr<Layer> make_centered_linear(const ModelContext& context,
                                            std::vector<CenteredParameter*> terms,
                                            std::unique_ptr<Layer> fp32_layer);

}  // namespace halograph
