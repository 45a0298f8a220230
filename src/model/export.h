// Weights in the formats that PyTorch Geometric loads.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "model/model_spec.h"

namespace halograph {

// Unless it is empty, `input_description` is stored in the file's metadata.
Bytes encode_safetensors(const ModelSpec& spec, std::span<const float> weights,
                         const std::string& input_description = "");

// Empty if `file` has none. Throws kInvalidArgument for an invalid header.
std::string decode_input_description(ByteView file);

// Throws kInvalidArgument for an invalid header.
bool has_tensor(ByteView file, const std::string& key);

// Whether the header has metadata and sorted keys, as every release writes it. The safetensors library starts
// a tensor with "dtype" instead. Throws kInvalidArgument for an invalid header.
bool has_native_header(ByteView file);

enum class OutputLayer : uint8_t {
  kFromFile,
  // The linear head, and the last graph layer unless both models have a head, get make_initial_weights.
  kNew,
};

// Throws kInvalidArgument, naming the key, unless `file` holds exactly the tensors of `spec`, apart from a
// new output layer.
std::vector<float> decode_safetensors(const ModelSpec& spec, ByteView file,
                                      OutputLayer output_layer = OutputLayer::kFromFile);

// The contents of model.json: the PyTorch Geometric class, version and constructor arguments.
nlohmann::json describe_model(const ModelSpec& spec);

}  // namespace halograph
