// Weights in the formats that PyTorch Geometric loads.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "model/model_spec.h"

namespace halograph {

Bytes encode_safetensors(const ModelSpec& spec, std::span<const float> weights);

// Throws kInvalidArgument, naming the key, unless `file` holds exactly the tensors of `spec`.
std::vector<float> decode_safetensors(const ModelSpec& spec, ByteView file);

// The contents of model.json: the PyTorch Geometric class, version and constructor arguments.
nlohmann::json describe_model(const ModelSpec& spec);

}  // namespace halograph
