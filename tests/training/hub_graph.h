#pragma once

#include <array>

#include "dataset/partition/load_model.h"
#include "tests/support/memory_graph.h"

namespace halograph {

// Three hubs in two partitions read each other and the nodes of one class each. Every node reads a hub.
inline MemoryGraph make_hub_graph(uint32_t max_degree, bool has_edge_weights = false) {
  constexpr uint32_t kNodeCount = 600;
  constexpr uint64_t kHubDegree = get_min_hub_degree(kNodeCount, /*partition_count=*/4);
  constexpr std::array<GlobalNodeId, 3> kHubs = {0, 1, 12};
  MemoryGraph graph = make_memory_graph(kNodeCount, max_degree);
  graph.has_edge_weights = has_edge_weights;
  for (GlobalNodeId node = 0; node < kNodeCount; ++node) {
    graph.sources[node].push_back(kHubs[(node + 1) % kHubs.size()]);
  }
  for (const GlobalNodeId hub : kHubs) {
    for (uint32_t edge = 0; edge < kHubDegree; ++edge) {
      graph.sources[hub].push_back((hub + edge * MemoryGraph::kClassCount) % kNodeCount);
    }
  }
  return graph;
}

}  // namespace halograph
