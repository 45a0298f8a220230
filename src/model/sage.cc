// GraphSAGE with mean aggregation: lin_l(mean of the in-neighbors) + lin_r(own row).
#include "model/architecture.h"
#include "model/edges.h"
#include "model/layer_program.h"

namespace halograph {
namespace {

constexpr ConvolutionKeys kKeys = {
    .neighbor_weight = "lin_l.weight", .self_weight = "lin_r.weight", .bias = "lin_l.bias"};

std::vector<TensorSpec> list_tensors(const ModelSpec& spec, int layer_index) {
  const uint32_t input_width = get_input_width(spec, layer_index);
  const uint32_t output_width = get_output_width(spec, layer_index);
  const auto make_tensor = [&](std::string_view name, std::vector<int64_t> shape) {
    return make_linear_tensor(format_layer_key(layer_index, name), std::move(shape), input_width);
  };
  return {make_tensor(kKeys.neighbor_weight, {output_width, input_width}),
          make_tensor(kKeys.self_weight, {output_width, input_width}),
          make_tensor(kKeys.bias, {output_width})};
}

AggregationMatrix make_matrix(CsrMatrix in_edges, const HaloContext& /*halo*/) {
  LargeVector<float> row_scales;
  if (in_edges.weights.empty()) {
    row_scales = compute_inverse_degrees(in_edges);
  } else {
    normalize_edge_weights(in_edges);
  }
  return {std::move(in_edges), std::move(row_scales)};
}

program::Term build_layer(const LayerBuilder& layer, program::Term rows) {
  const program::Term magnitudes =
      apply_operator(program::Opcode::kLeakyRelu, {layer.read_edge_weights(program::Domain::kEdge)}, {-1});
  const auto average_sources = [&](program::Term sources) {
    const program::Term sums =
        sum_edges(layer.apply_edge_weights(gather_endpoint(sources, layer.get_edges(), program::kSource)));
    return scale_columns(sums, invert_nonzero_values(sum_edges(magnitudes)));
  };
  // The means of all relations into a node type are the terms of one product, and constant in a first layer.
  const program::Term means = layer.get_spec().schema.is_typed()
                                  ? layer.apply_weight("lin_l", average_sources(layer.get_source_rows(rows)))
                                  : average_sources(layer.apply_weight("lin_l", rows));
  const program::Term output = means + layer.read_tensor("lin_l.bias");
  return output + layer.apply_linear_map("lin_r", rows);
}

}  // namespace

const Architecture kSageArchitecture = {.name = "sage",
                                        .class_name = "GraphSAGE",
                                        .list_tensors = list_tensors,
                                        .make_matrix = make_matrix,
                                        .build_layer = build_layer,
                                        .keys = kKeys,
                                        .has_linear_aggregation = true,
                                        .source_map_names = {"lin_l"}};

}  // namespace halograph
