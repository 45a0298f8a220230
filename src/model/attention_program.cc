#include "model/attention_program.h"

#include "model/architecture.h"

namespace halograph {
namespace {

using program::Domain;
using program::kDestination;
using program::Opcode;
using program::Term;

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

}  // namespace

Term sum_within_heads(const LayerBuilder& layer, Term rows) {
  const auto head_count = static_cast<uint32_t>(layer.get_spec().config.heads);
  return add_term(*rows.graph, {Opcode::kSumColumns,
                                rows->domain,
                                head_count,
                                {rows.id},
                                {0, 1.0 * head_count, 1, 1.0 * rows->width / head_count, 0}});
}

Term compute_loop_features(const LayerBuilder& layer) {
  const Term features = layer.read_edge_features(Domain::kNonLoop);
  const Term inverse_degree = invert_nonzero_values(sum_edges(make_ones(*features.graph, Domain::kNonLoop)));
  return scale_columns(sum_edges(features), inverse_degree);
}

Term attend_to_messages(const LayerBuilder& layer, const Messages& edges, const Messages& loop) {
  Term maximum = change_domain(Opcode::kMaxEdges, edges.logits, Domain::kNode, {kDestination});
  maximum = loop.logits ? apply_operator(Opcode::kMaximum, {maximum, loop.logits}) : maximum;
  maximum = apply_operator(Opcode::kStopGradient, {maximum});
  const Term weights = apply_operator(
      Opcode::kExp, {edges.logits - gather_endpoint(maximum, edges.rows->get_row_set(), kDestination)});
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

}  // namespace halograph
