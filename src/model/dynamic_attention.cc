// PyTorch Geometric's GATv2Conv and TransformerConv, whose attention is a joint function of both endpoints.
#include <cmath>

#include "model/architecture.h"
#include "model/attention_program.h"
#include "model/dense_layer.h"

namespace halograph {
namespace {

using program::Domain;
using program::kDestination;
using program::kSource;
using program::Opcode;
using program::Term;

// A hidden layer concatenates its heads, and an output layer averages them.
uint32_t get_message_width(const ModelSpec& spec, int layer_index) {
  return is_hidden_layer(spec, layer_index) ? spec.config.hidden
                                            : spec.config.heads * get_node_output_width(spec);
}

std::vector<TensorSpec> list_gatv2_tensors(const ModelSpec& spec, int layer_index) {
  const auto format_key = [&](std::string_view name) { return format_layer_key(layer_index, name); };
  const uint32_t inputs = get_input_width(spec, layer_index);
  const uint32_t width = get_message_width(spec, layer_index);
  std::vector<TensorSpec> tensors = {
      make_glorot_tensor(format_key("att"), {1, spec.config.heads, width / spec.config.heads}),
      {format_key("bias"), {get_output_width(spec, layer_index)}}};
  for (const std::string name : {"lin_l", "lin_r"}) {
    tensors.push_back(make_glorot_tensor(format_key(name + ".weight"), {width, inputs}));
    tensors.push_back(make_linear_tensor(format_key(name + ".bias"), {width}, inputs));
  }
  if (uses_edge_features(spec)) {
    tensors.push_back(make_glorot_tensor(format_key("lin_edge.weight"), {width, spec.edge_feature_count}));
  }
  return tensors;
}

// Each node has exactly one self-loop, unless the graph is typed.
Term build_gatv2_layer(const LayerBuilder& layer, Term rows) {
  const Term left = layer.apply_linear_map("lin_l", layer.get_source_rows(rows));
  const Term right = layer.apply_linear_map("lin_r", rows);
  const bool adds_loops = !layer.get_spec().schema.is_typed();
  const program::RowSet edge_rows = layer.get_edges(adds_loops ? Domain::kNonLoop : Domain::kEdge);
  const Term sources = gather_endpoint(left, edge_rows, kSource);
  Term edge_sums = sources + gather_endpoint(right, edge_rows, kDestination);
  Term loop_sums = adds_loops ? left + right : Term();
  if (uses_edge_features(layer.get_spec())) {
    const Term features = layer.read_edge_features(Domain::kNonLoop);
    edge_sums = edge_sums + layer.apply_linear_map("lin_edge", features);
    loop_sums = loop_sums + layer.apply_linear_map("lin_edge", compute_loop_features(layer));
  }
  const Term attention = layer.read_tensor("att");
  const auto compute_logits = [&](Term sums) {
    return sum_within_heads(
        layer, apply_operator(Opcode::kLeakyRelu, {sums}, {kAttentionNegativeSlope}) * attention);
  };
  const Messages edges = {compute_logits(edge_sums), sources};
  const Term output =
      attend_to_messages(layer, edges, adds_loops ? Messages{compute_logits(loop_sums), left} : Messages());
  return output + layer.read_tensor("bias");
}

std::vector<TensorSpec> list_transformer_tensors(const ModelSpec& spec, int layer_index) {
  const auto format_key = [&](std::string_view name) { return format_layer_key(layer_index, name); };
  const uint32_t inputs = get_input_width(spec, layer_index);
  const uint32_t width = get_message_width(spec, layer_index);
  std::vector<TensorSpec> tensors;
  for (const std::string_view name : {"lin_key", "lin_query", "lin_value"}) {
    append_dense_tensors(format_key(name), inputs, width, tensors);
  }
  append_dense_tensors(format_key("lin_skip"), inputs, get_output_width(spec, layer_index), tensors);
  if (uses_edge_features(spec)) {
    tensors.push_back(make_linear_tensor(format_key("lin_edge.weight"), {width, spec.edge_feature_count},
                                         spec.edge_feature_count));
  }
  return tensors;
}

Term build_transformer_layer(const LayerBuilder& layer, Term rows) {
  const Term queries =
      gather_endpoint(layer.apply_linear_map("lin_query", rows), layer.get_edges(), kDestination);
  Term keys = gather_endpoint(layer.apply_linear_map("lin_key", layer.get_source_rows(rows)),
                              layer.get_edges(), kSource);
  Term values = gather_endpoint(layer.apply_linear_map("lin_value", layer.get_source_rows(rows)),
                                layer.get_edges(), kSource);
  if (uses_edge_features(layer.get_spec())) {
    const Term edge_rows = layer.apply_linear_map("lin_edge", layer.read_edge_features(Domain::kEdge));
    keys = keys + edge_rows;
    values = values + edge_rows;
  }
  const Term products = sum_within_heads(layer, queries * keys);
  const Term logits = products * make_constant_like(products, std::sqrt(1.0 * products->width / keys->width));
  const Term output = attend_to_messages(layer, {logits, values});
  return output + layer.apply_linear_map("lin_skip", rows);
}

}  // namespace

const Architecture kGatv2Architecture = {.name = "gatv2",
                                         .class_name = "GATv2",
                                         .list_tensors = list_gatv2_tensors,
                                         .build_layer = build_gatv2_layer,
                                         .keys = {.neighbor_weight = "lin_l.weight", .bias = "bias"},
                                         .edge_weights = EdgeWeightSupport::kNone,
                                         .edge_features = EdgeFeatureUse::kAttention,
                                         .has_own_dropout = true,
                                         .source_map_names = {"lin_l"}};

const Architecture kTransformerArchitecture = {
    .name = "transformer",
    .class_name = "Transformer",
    .list_tensors = list_transformer_tensors,
    .build_layer = build_transformer_layer,
    .keys = {.neighbor_weight = "lin_value.weight", .bias = "lin_skip.bias"},
    .edge_weights = EdgeWeightSupport::kNone,
    .edge_features = EdgeFeatureUse::kAttention,
    .has_own_dropout = true,
    .source_map_names = {"lin_key", "lin_value"}};

}  // namespace halograph
