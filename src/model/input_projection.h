// A linear map of the features to the hidden width, with ReLU and dropout, before the first graph layer.
#pragma once

#include <memory>
#include <string_view>

#include "model/layer.h"

namespace halograph {

constexpr std::string_view kInputProjectionName = "lin_in";
// The layer_index of its dropout in make_hidden_dropout.
constexpr int kInputProjectionIndex = -1;

// The first layer of `factory` then reads the projection instead of the features. Every partition projects
// its own halo rows, so nothing more is exchanged.
std::unique_ptr<LayerFactory> add_input_projection(const ModelContext& context,
                                                   std::unique_ptr<LayerFactory> factory);

}  // namespace halograph
