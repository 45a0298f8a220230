#include "model/typed_layers.h"

#include <algorithm>

#include "common/error.h"
#include "model/dense_layer.h"
#include "model/forecast_spec.h"
#include "model/input_projection.h"
#include "model/layer_norm.h"

namespace halograph {
namespace {

// That of the untyped model with this many inputs.
ModelSpec make_untyped_spec(const ModelSpec& spec, uint32_t input_count) {
  ModelSpec untyped = {.config = spec.config,
                       .feature_count = input_count,
                       .output_count = spec.output_count,
                       .pairs = spec.pairs};
  untyped.feature_count -= count_model_inputs(untyped) - input_count;
  return untyped;
}

void append_relation_tensors(const ModelSpec& spec, int layer_index, RelationId relation,
                             std::vector<TensorSpec>& tensors) {
  const Architecture& architecture = get_architecture(spec);
  const size_t prefix_length = format_layer_key(layer_index, "").size();
  for (const bool is_source : {true, false}) {
    const NodeTypeId type = spec.schema.relations[relation].endpoint_types[is_source ? 0 : 1];
    for (TensorSpec& tensor :
         architecture.list_tensors(make_untyped_spec(spec, count_type_inputs(spec, type)), layer_index)) {
      const std::string name = tensor.key.substr(prefix_length);
      if ((std::ranges::count(architecture.source_map_names, name.substr(0, name.find('.'))) > 0) ==
          is_source) {
        tensor.key = format_relation_prefix(spec, layer_index, relation) + name;
        tensors.push_back(std::move(tensor));
      }
    }
  }
}

}  // namespace

uint32_t count_type_inputs(const ModelSpec& spec, NodeTypeId type) {
  // Only the target type has a window, and its mask.
  const uint32_t window_count = type == spec.schema.target_type ? 0 : 2 * count_window_values(spec);
  return std::max(count_model_inputs(spec) - spec.feature_count + spec.schema.node_types[type].feature_count -
                      window_count,
                  1U);
}

void validate_typed_layers(const ModelSpec& spec) {
  const GraphSchema& schema = spec.schema;
  if (get_architecture(spec).source_map_names[0].empty() || spec.config.linear_residual) {
    throw_error(ErrorCode::kInvalidArgument,
                "a typed graph does not support {}; use model sage, gatv2 or transformer, or export a "
                "PyTorch module with export_model",
                spec.config.linear_residual ? "linear_residual" : "model " + spec.config.model);
  }
  for (size_t type = 0; type < schema.node_types.size(); ++type) {
    if (std::ranges::none_of(schema.relations,
                             [&](const Relation& relation) { return relation.endpoint_types[1] == type; })) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "no relation leads to the node type {}, so a layer has no output for it; prepare the dataset "
          "with --undirected",
          schema.node_types[type].name);
    }
  }
}

std::vector<TensorSpec> list_typed_tensors(const ModelSpec& spec) {
  const GraphSchema& schema = spec.schema;
  const JobConfig& config = spec.config;
  std::vector<TensorSpec> tensors;
  for (int index = 0; index < config.layers; ++index) {
    for (size_t relation = 0; relation < schema.relations.size(); ++relation) {
      append_relation_tensors(spec, index, relation, tensors);
    }
    for (size_t type = 0; type < schema.node_types.size() && has_layer_norm(spec, index); ++type) {
      append_layer_norm_tensors(format_module_name(spec, format_norm_name(index), type), config.hidden,
                                tensors);
    }
  }
  for (size_t type = 0; type < schema.node_types.size(); ++type) {
    if (config.input_projection) {
      append_dense_tensors(format_module_name(spec, kInputProjectionName, type),
                           count_type_inputs(spec, type), config.hidden, tensors);
    }
    if (has_linear_head(spec)) {
      append_dense_tensors(format_module_name(spec, kHeadName, type), config.hidden,
                           get_node_output_width(spec), tensors);
    }
  }
  std::ranges::sort(tensors, {}, &TensorSpec::key);
  return tensors;
}

std::string format_module_name(const ModelSpec& spec, std::string_view name, NodeTypeId type) {
  return spec.schema.is_typed() ? fmt::format("{}.{}", name, spec.schema.node_types[type].name)
                                : std::string(name);
}

std::string format_relation_prefix(const ModelSpec& spec, int layer_index, RelationId relation) {
  return format_layer_key(layer_index, spec.schema.format_relation_key(relation) + '.');
}

}  // namespace halograph
