// GIN with eps = 0: lins.1(ReLU(lins.0(own row + sum of the in-neighbors))). With layer_norm, PyTorch
// Geometric also normalizes before that ReLU. GINE differs only in the terms of the sum.
#include "common/error.h"
#include "model/architecture.h"
#include "model/dense_layer.h"
#include "model/edge_convolution.h"
#include "model/edges.h"
#include "model/layer_decorator.h"
#include "model/layer_norm.h"
#include "model/layer_program.h"

namespace halograph {
namespace {

constexpr ConvolutionKeys kKeys = {.neighbor_weight = "nn.lins.0.weight", .bias = "nn.lins.0.bias"};
constexpr EdgeConvolutionKeys kEdgeKeys = {.edge_linear = "lin", .output_linear = "nn.lins.0"};
constexpr std::string_view kNormName = "nn.norms.0";
constexpr std::string_view kSecondLinearName = "nn.lins.1";

std::vector<TensorSpec> list_tensors(const ModelSpec& spec, int layer_index) {
  const uint32_t width = get_output_width(spec, layer_index);
  std::vector<TensorSpec> tensors = {
      {.key = format_layer_key(layer_index, "eps"), .shape = {1}, .is_constant_zero = true}};
  append_dense_tensors(format_layer_key(layer_index, "nn.lins.0"), get_input_width(spec, layer_index), width,
                       tensors);
  append_dense_tensors(format_layer_key(layer_index, kSecondLinearName), width, width, tensors);
  if (spec.config.layer_norm) {
    append_layer_norm_tensors(format_layer_key(layer_index, kNormName), width, tensors);
  }
  return tensors;
}

std::unique_ptr<Layer> add_second_linear(const ModelContext& context, const LayerOptions& options,
                                         std::unique_ptr<Layer> layer) {
  if (context.spec.config.layer_norm) {
    LayerOptions norm_options = options;
    norm_options.normalized_output = nullptr;
    layer =
        add_layer_norm(context, norm_options, std::move(layer), format_layer_key(options.index, kNormName));
  }
  return add_dense_layer(context, options, std::move(layer),
                         format_layer_key(options.index, kSecondLinearName),
                         /*is_head=*/false);
}

AggregationMatrix make_matrix(CsrMatrix in_edges, const HaloContext& /*halo*/) {
  return {add_self_loops(std::move(in_edges), ExistingSelfLoops::kKeep)};
}

std::vector<TensorSpec> list_gine_tensors(const ModelSpec& spec, int layer_index) {
  std::vector<TensorSpec> tensors = list_tensors(spec, layer_index);
  append_dense_tensors(format_layer_key(layer_index, kEdgeKeys.edge_linear), spec.edge_feature_count,
                       get_input_width(spec, layer_index), tensors);
  return tensors;
}

std::unique_ptr<LayerFactory> make_gine_factory(const ModelContext& context, CsrMatrix in_edges,
                                                StaticExchange& /*exchange*/) {
  return decorate_layers(context, make_edge_convolution_factory(context, kEdgeKeys, std::move(in_edges)),
                         add_second_linear);
}

// `rows` are the outputs of the first linear map.
program::Term build_second_linear(const LayerBuilder& layer, program::Term rows) {
  rows = layer.get_spec().config.layer_norm ? layer.apply_layer_norm(kNormName, rows) : rows;
  return layer.apply_linear_map(kSecondLinearName, apply_operator(program::Opcode::kLeakyRelu, {rows}, {0}));
}

program::Term build_layer(const LayerBuilder& layer, program::Term rows) {
  const program::Term messages = layer.apply_weight(kEdgeKeys.output_linear, rows);
  const program::Term sums = messages + sum_edges(layer.apply_edge_weights(gather_endpoint(
                                            messages, program::Domain::kEdge, program::kSource)));
  return build_second_linear(layer, sums + layer.read_tensor(kKeys.bias));
}

program::Term build_gine_layer(const LayerBuilder& layer, program::Term rows) {
  const program::Term sources = gather_endpoint(rows, program::Domain::kEdge, program::kSource);
  const program::Term messages =
      sources +
      layer.apply_linear_map(kEdgeKeys.edge_linear, layer.read_edge_features(program::Domain::kEdge));
  const program::Term sums = rows + sum_edges(apply_operator(program::Opcode::kLeakyRelu, {messages}, {0}));
  return build_second_linear(layer, layer.apply_linear_map(kEdgeKeys.output_linear, sums));
}

void validate_spec(const ModelSpec& spec) {
  if (get_node_output_width(spec) == 1 && !has_linear_head(spec)) {
    throw_error(ErrorCode::kInvalidArgument,
                "with 1 output and linear_head off, the last layer of model {} has a single ReLU unit and "
                "usually learns a constant; pass --linear-head on",
                spec.config.model);
  }
}

}  // namespace

const Architecture kGinArchitecture = {.name = "gin",
                                       .class_name = "GIN",
                                       .list_tensors = list_tensors,
                                       .make_matrix = make_matrix,
                                       .build_layer = build_layer,
                                       .keys = kKeys,
                                       .dense_name = kSecondLinearName,
                                       .inner_norm_name = kNormName,
                                       .prefers_linear_head = true,
                                       .validate_spec = validate_spec,
                                       .has_linear_aggregation = true};

const Architecture kGineArchitecture = {.name = "gine",
                                        .class_name = "GINE",
                                        .list_tensors = list_gine_tensors,
                                        .make_factory = make_gine_factory,
                                        .build_layer = build_gine_layer,
                                        .keys = kKeys,
                                        .dense_name = kSecondLinearName,
                                        .edge_weights = EdgeWeightSupport::kNone,
                                        .edge_features = EdgeFeatureUse::kMessages,
                                        .prefers_linear_head = true,
                                        .validate_spec = validate_spec};

}  // namespace halograph
