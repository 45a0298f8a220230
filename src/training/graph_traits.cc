#include "training/graph_traits.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "collective/all_reduce.h"

namespace halograph {

ExchangeTraits measure_graph_traits(const LocalGraph& graph, Transport& transport) {
  std::array<double, 4> sums = {};
  auto& [node_count, edge_count, cut_edge_count, feature_norm_sum] = sums;
  node_count = graph.owned_count;
  edge_count = static_cast<double>(graph.edge_sources.size());
  cut_edge_count = static_cast<double>(std::ranges::count_if(
      graph.edge_sources, [&](LocalRowId source) { return source >= graph.owned_count; }));
  for (const float value : graph.features) {
    feature_norm_sum += std::abs(value);
  }
  all_reduce(transport, sums, TrafficClass::kSetup);
  return {.cut_edge_share = cut_edge_count / std::max(edge_count, 1.0),
          .mean_feature_norm = feature_norm_sum / std::max(node_count, 1.0)};
}

}  // namespace halograph
