// A residual connection around a layer.
#pragma once

#include <memory>
#include <string>

#include "model/layer.h"

namespace halograph {

// Adds each destination's own input row to its output, multiplied by the weight `weight_key`. With an empty
// key the row is added unchanged, and the layer's widths must be equal.
std::unique_ptr<Layer> add_residual(const ModelContext& context, const LayerOptions& options,
                                    std::unique_ptr<Layer> layer, const std::string& weight_key);

}  // namespace halograph
