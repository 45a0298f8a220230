// The table of layer types. Each is one file that defines an Architecture.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "kernels/activation.h"
#include "kernels/sparse_matrix.h"
#include "model/boundary.h"
#include "model/layer.h"
#include "model/model_spec.h"

namespace halograph {

// The initial values of the tensor are uniform in [initial_minimum, initial_maximum].
struct TensorSpec {
  std::string key;
  std::vector<int64_t> shape;
  float initial_minimum = 0;
  float initial_maximum = 0;
};

struct Architecture {
  std::string_view name;        // the value of JobConfig::model
  std::string_view class_name;  // in torch_geometric.nn.models
  std::vector<TensorSpec> (*list_tensors)(const ModelSpec& spec, int layer_index);
  // A collective call. Row i of `in_edges` has the sources of owned row i.
  std::unique_ptr<LayerFactory> (*make_factory)(const ModelContext& context, CsrMatrix in_edges,
                                                StaticExchange& exchange);
};

extern const Architecture kSageArchitecture;

// Throws kInvalidArgument if spec.config.model is not in the table.
const Architecture& get_architecture(const ModelSpec& spec);

uint32_t get_input_width(const ModelSpec& spec, int layer_index);
uint32_t get_output_width(const ModelSpec& spec, int layer_index);

// The dropout after hidden layer `layer_index`.
Dropout make_hidden_dropout(const ModelSpec& spec, Step step, int layer_index);

// "convs.<layer_index>.<name>"
std::string format_layer_key(int layer_index, std::string_view name);

// A weight or bias with the default initialization of torch.nn.Linear.
TensorSpec make_linear_tensor(std::string key, std::vector<int64_t> shape, uint32_t input_width);

}  // namespace halograph
