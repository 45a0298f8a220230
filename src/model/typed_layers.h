// The tensors of a built-in model on a typed graph. They are those of PyTorch Geometric's to_hetero: each
// relation has a copy of every graph layer, and each node type one of every other module.
#pragma once

#include <string>
#include <vector>

#include "model/architecture.h"

namespace halograph {

// The columns of the model's input for a node type. A type without any has the constant 1.
uint32_t count_type_inputs(const ModelSpec& spec, NodeTypeId type);

// Throws kInvalidArgument if the layers or their options do not apply to the typed graph.
void validate_typed_layers(const ModelSpec& spec);

// Sorted by key.
std::vector<TensorSpec> list_typed_tensors(const ModelSpec& spec);

// The name of the module's copy for a node type, or `name` itself in an untyped graph.
std::string format_module_name(const ModelSpec& spec, std::string_view name, NodeTypeId type);

// The prefix of the keys of a relation's graph layer.
std::string format_relation_prefix(const ModelSpec& spec, int layer_index, RelationId relation);

}  // namespace halograph
