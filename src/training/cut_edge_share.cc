#include "training/cut_edge_share.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace halograph {
namespace {

// The share of halo rows in the absolute weights of the in-edges of `row`.
double compute_cut_weight_share(const LocalGraph& graph, LocalRowId row) {
  double weight_sum = 0;
  double cut_weight_sum = 0;
  for (EdgeIndex edge = graph.edge_offsets[row]; edge < graph.edge_offsets[row + 1]; ++edge) {
    const double weight = graph.edge_weights.empty() ? 1 : std::abs(graph.edge_weights[edge]);
    weight_sum += weight;
    cut_weight_sum += graph.edge_sources[edge] >= graph.owned_count ? weight : 0;
  }
  return weight_sum > 0 ? cut_weight_sum / weight_sum : 0;
}

}  // namespace

double measure_cut_edge_share(const LocalGraph& graph, BlockCollective& collective) {
  std::array<double, 4> sums = {};
  auto& [edge_count, cut_edge_count, training_count, training_cut_share_sum] = sums;
  edge_count = static_cast<double>(graph.edge_sources.size());
  cut_edge_count = static_cast<double>(std::ranges::count_if(
      graph.edge_sources, [&](LocalRowId source) { return source >= graph.owned_count; }));
  for (LocalRowId row = 0; row < graph.owned_count; ++row) {
    if (graph.targets.splits[row] == Split::kTrain) {
      training_count += 1;
      training_cut_share_sum += compute_cut_weight_share(graph, row);
    }
  }
  collective.sum_over_blocks(sums, TrafficClass::kSetup);
  return std::max(cut_edge_count / std::max(edge_count, 1.0),
                  training_cut_share_sum / std::max(training_count, 1.0));
}

}  // namespace halograph
