// GCN: lin(sum over the in-neighbors j and the node i itself of w_ji * x_j / sqrt(d_i * d_j)) + bias, where d
// is the weighted in-degree with the self-loop.
#include <algorithm>
#include <cmath>

#include "common/error.h"
#include "model/architecture.h"
#include "model/edges.h"
#include "model/layer_program.h"

namespace halograph {
namespace {

constexpr ConvolutionKeys kKeys = {.neighbor_weight = "lin.weight", .bias = "bias"};

std::vector<TensorSpec> list_tensors(const ModelSpec& spec, int layer_index) {
  const uint32_t output_width = get_output_width(spec, layer_index);
  return {make_glorot_tensor(format_layer_key(layer_index, kKeys.neighbor_weight),
                             {output_width, get_input_width(spec, layer_index)}),
          {format_layer_key(layer_index, kKeys.bias), {output_width}}};
}

// 1 / sqrt(d) for the owned rows, or 0 where d is 0.
LargeVector<float> compute_degree_scales(const CsrMatrix& edges) {
  LargeVector<float> scales(edges.get_row_count());
  for (LocalRowId row = 0; row < scales.size(); ++row) {
    const double degree = compute_weighted_degree(edges, row);
    scales[row] = degree > 0 ? static_cast<float>(1 / std::sqrt(degree)) : 0;
  }
  return scales;
}

LargeVector<float> compute_source_scales(CsrMatrix in_edges) {
  return compute_degree_scales(add_self_loops(std::move(in_edges), ExistingSelfLoops::kReplace));
}

// The same for the owned and halo rows.
LargeVector<float> fetch_degree_scales(const CsrMatrix& edges, const HaloContext& halo) {
  LargeVector<float> scales = compute_degree_scales(edges);
  LargeVector<float> sent_scales = scales;
  std::ranges::copy(halo.mean_source_scales, std::back_inserter(sent_scales));
  scales.resize(scales.size() + halo.halo_count);
  halo.exchange.fetch_halo_rows(std::as_bytes(std::span(sent_scales)),
                                std::as_writable_bytes(std::span(scales).last(halo.halo_count)),
                                sizeof(float));
  return scales;
}

AggregationMatrix make_matrix(CsrMatrix in_edges, const HaloContext& halo) {
  check_invariant(std::ranges::none_of(in_edges.weights, [](float weight) { return weight < 0; }),
                  "job admission refuses negative edge weights for gcn");
  CsrMatrix edges = add_self_loops(std::move(in_edges), ExistingSelfLoops::kReplace);
  const LargeVector<float> scales = fetch_degree_scales(edges, halo);
  edges.weights.resize(edges.columns.size(), 1);
  for (LocalRowId row = 0; row < edges.get_row_count(); ++row) {
    for (EdgeIndex entry = edges.offsets[row]; entry < edges.offsets[row + 1]; ++entry) {
      const double scale = double{scales[row]} * scales[edges.columns[entry]];
      edges.weights[entry] = static_cast<float>(edges.weights[entry] * scale);
    }
  }
  return {std::move(edges)};
}

program::Term build_layer(const LayerBuilder& layer, program::Term rows) {
  using program::Domain, program::Opcode, program::Term;
  const Term loop_count = sum_edges(make_ones(*rows.graph, Domain::kLoop));
  const Term given_weight = change_domain(Opcode::kSingleLoop, layer.read_edge_weights(Domain::kLoop),
                                          Domain::kNode, {program::kDestination});
  const Term loop_weight =
      apply_operator(Opcode::kSelect, {loop_count, given_weight, make_constant_like(loop_count, 1)});
  const Term degree = sum_edges(layer.read_edge_weights(Domain::kNonLoop)) + loop_weight;
  const Term scale = invert_nonzero_values(apply_operator(Opcode::kSqrt, {degree}));
  const Term messages = scale_columns(layer.apply_linear_map("lin", rows), scale);
  const Term sums =
      sum_edges(layer.apply_edge_weights(gather_endpoint(messages, Domain::kNonLoop, program::kSource)));
  const Term output = scale_columns(sums + scale_columns(messages, loop_weight), scale);
  return output + layer.read_tensor("bias");
}

}  // namespace

const Architecture kGcnArchitecture = {.name = "gcn",
                                       .class_name = "GCN",
                                       .list_tensors = list_tensors,
                                       .make_matrix = make_matrix,
                                       .build_layer = build_layer,
                                       .keys = kKeys,
                                       .edge_weights = EdgeWeightSupport::kNative,
                                       .has_linear_aggregation = true,
                                       .compute_source_scales = compute_source_scales};

}  // namespace halograph
