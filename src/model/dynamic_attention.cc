// PyTorch Geometric's GATv2Conv and TransformerConv, whose attention is a joint function of both endpoints.
#include <cmath>

#include "model/architecture.h"
#include "model/dense_layer.h"
#include "model/layer_program.h"

namespace halograph {
namespace {

using program::Domain;
using program::kDestination;
using program::kSource;
using program::Opcode;
using program::Term;

// A hidden layer concatenates its heads, and an output layer averages them.
uint32_t get_message_width(const ModelSpec& spec, int layer_index) {
  return is_hidden_layer(spec, layer_index) ? spec.config.hidden : spec.config.heads * spec.output_count;
}

// One column per head.
Term sum_within_heads(const LayerBuilder& layer, Term rows) {
  const auto head_count = static_cast<uint32_t>(layer.get_spec().config.heads);
  return add_term(*rows.graph, {Opcode::kSumColumns,
                                rows->domain,
                                head_count,
                                {rows.id},
                                {0, 1.0 * head_count, 1, 1.0 * rows->width / head_count, 0}});
}

Term combine_heads(const LayerBuilder& layer, Term rows) {
  const uint32_t width = get_output_width(layer.get_spec(), layer.get_layer_index());
  if (rows->width == width) {
    return rows;
  }
  const auto head_count = static_cast<double>(layer.get_spec().config.heads);
  const Term sum =
      add_term(*rows.graph,
               {Opcode::kSumColumns, Domain::kNode, width, {rows.id}, {0, head_count, 0, 1.0 * width, 1}});
  return sum / make_constant_like(sum, head_count);
}

struct Messages {
  Term logits;  // one column per head
  Term rows;
};

// The softmax-weighted sum of each node's messages from `edges` and, if it is present, from its own `loop`.
Term attend_to_messages(const LayerBuilder& layer, const Messages& edges, const Messages& loop = {}) {
  Term maximum = change_domain(Opcode::kMaxEdges, edges.logits, Domain::kNode, {kDestination});
  maximum = loop.logits ? apply_operator(Opcode::kMaximum, {maximum, loop.logits}) : maximum;
  maximum = apply_operator(Opcode::kStopGradient, {maximum});
  const Term weights = apply_operator(
      Opcode::kExp, {edges.logits - gather_endpoint(maximum, edges.rows->domain, kDestination)});
  Term total = sum_edges(weights);
  Term sum =
      sum_edges(scale_columns(edges.rows, layer.apply_dropout(weights, LayerBuilder::Mask::kEdgeAttention)));
  const Term one = make_constant_like(total, 1);
  if (loop.logits) {
    const Term weight = apply_operator(Opcode::kExp, {loop.logits - maximum});
    total = total + weight;
    sum = sum + scale_columns(loop.rows, layer.apply_dropout(weight, LayerBuilder::Mask::kLoopAttention));
  } else {
    total = apply_operator(Opcode::kSelect, {total, total, one});
  }
  return combine_heads(layer, scale_columns(sum, one / total));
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

// Each node has exactly one self-loop, whose features are the mean of those of its other in-edges.
Term build_gatv2_layer(const LayerBuilder& layer, Term rows) {
  const Term left = layer.apply_linear_map("lin_l", rows);
  const Term right = layer.apply_linear_map("lin_r", rows);
  const Term sources = gather_endpoint(left, Domain::kNonLoop, kSource);
  Term edge_sums = sources + gather_endpoint(right, Domain::kNonLoop, kDestination);
  Term loop_sums = left + right;
  if (uses_edge_features(layer.get_spec())) {
    const Term features = layer.read_edge_features(Domain::kNonLoop);
    const Term inverse_degree = invert_nonzero_values(sum_edges(make_ones(*rows.graph, Domain::kNonLoop)));
    edge_sums = edge_sums + layer.apply_linear_map("lin_edge", features);
    loop_sums =
        loop_sums + layer.apply_linear_map("lin_edge", scale_columns(sum_edges(features), inverse_degree));
  }
  const Term attention = layer.read_tensor("att");
  const auto compute_logits = [&](Term sums) {
    constexpr double kNegativeSlope = 0.2;
    return sum_within_heads(layer, apply_operator(Opcode::kLeakyRelu, {sums}, {kNegativeSlope}) * attention);
  };
  const Messages edges = {compute_logits(edge_sums), sources};
  const Term output = attend_to_messages(layer, edges, {compute_logits(loop_sums), left});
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
      gather_endpoint(layer.apply_linear_map("lin_query", rows), Domain::kEdge, kDestination);
  Term keys = gather_endpoint(layer.apply_linear_map("lin_key", rows), Domain::kEdge, kSource);
  Term values = gather_endpoint(layer.apply_linear_map("lin_value", rows), Domain::kEdge, kSource);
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
                                         .has_own_dropout = true};

const Architecture kTransformerArchitecture = {
    .name = "transformer",
    .class_name = "Transformer",
    .list_tensors = list_transformer_tensors,
    .build_layer = build_transformer_layer,
    .keys = {.neighbor_weight = "lin_value.weight", .bias = "lin_skip.bias"},
    .edge_weights = EdgeWeightSupport::kNone,
    .edge_features = EdgeFeatureUse::kAttention,
    .has_own_dropout = true};

}  // namespace halograph
