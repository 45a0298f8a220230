// ReLU, optional dropout and a linear map after a layer: the second half of GIN's MLP, and the linear head.
#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "model/architecture.h"

namespace halograph {

// The tensors "<name>.weight" and "<name>.bias" of a torch.nn.Linear.
void append_dense_tensors(std::string_view name, uint32_t input_width, uint32_t output_width,
                          std::vector<TensorSpec>& tensors);

// The input of the head of a model is a hidden layer: it has the dropout of options.index, and is the
// embedding.
std::unique_ptr<Layer> add_dense_layer(const ModelContext& context, const LayerOptions& options,
                                       std::unique_ptr<Layer> layer, std::string_view name, bool is_head);

}  // namespace halograph
