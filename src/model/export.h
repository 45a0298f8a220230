// Weights in the formats that PyTorch Geometric loads.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "model/architecture_settings.h"
#include "model/model_spec.h"

namespace halograph {

// The file's metadata has describe_architecture, describe_model and, unless it is empty, `input_description`.
Bytes encode_safetensors(const ModelSpec& spec, std::span<const float> weights,
                         const std::string& input_description = "");

struct WeightsHeader {
  // From the metadata. Each is empty if the file has none.
  std::string input_description;
  std::string architecture;
  TensorShapes shapes;
  // Whether the header has metadata and sorted keys, as every release writes it. The safetensors library
  // starts a tensor with "dtype" instead.
  bool is_native = false;
  // Where the tensors begin in the file.
  size_t data_offset = 0;
};

// Throws kInvalidArgument for an invalid header.
WeightsHeader decode_weights_header(ByteView file);

enum class OutputLayer : uint8_t {
  kFromFile,
  // The linear head, and the last graph layer unless both models have a head, get make_initial_weights.
  kNew,
};

// Throws kInvalidArgument, naming the key, unless `file` holds exactly the tensors of `spec`, apart from a
// new output layer. F16, BF16, F64 and I64 are converted.
std::vector<float> decode_safetensors(const ModelSpec& spec, ByteView file,
                                      OutputLayer output_layer = OutputLayer::kFromFile);

// The contents of model.json: the PyTorch Geometric class, version and constructor arguments.
nlohmann::json describe_model(const ModelSpec& spec);

}  // namespace halograph
