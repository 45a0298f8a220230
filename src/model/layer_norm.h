// Normalization of each output row of a layer: torch_geometric.nn.LayerNorm with mode "node".
#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "model/architecture.h"

namespace halograph {

// The tensors "<name>.weight" and "<name>.bias".
void append_layer_norm_tensors(std::string_view name, uint32_t width, std::vector<TensorSpec>& tensors);

std::unique_ptr<Layer> add_layer_norm(const ModelContext& context, const LayerOptions& options,
                                      std::unique_ptr<Layer> layer, std::string_view name);

}  // namespace halograph
