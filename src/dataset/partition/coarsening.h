// Repeated clustering and contraction of a streamed graph.
#pragma once

#include <cstdint>
#include <vector>

#include "dataset/partition/streamed_graph.h"

namespace halograph {

struct CoarseLevel {
  // The node of `graph` that each node of the next finer level belongs to.
  LargeVector<uint32_t> clusters;
  StreamedGraph graph;
};

struct GraphHierarchy {
  // Finest first. There is at least one level.
  std::vector<CoarseLevel> levels;
  // Of the coarsest level's nodes.
  LargeVector<uint32_t> regions;
};

// No cluster spans two `regions`, which has one entry per node or is empty for a single region, and only a
// single node weighs more than `max_cluster_weight`. The coarsest level has at most
// 2 * total_weight / max_cluster_weight + region_count nodes.
GraphHierarchy coarsen_graph(const StreamedGraph& graph, LargeVector<uint32_t> regions,
                             uint64_t max_cluster_weight, uint64_t seed, Workspace& workspace);

uint64_t compute_total_weight(const StreamedGraph& graph);

}  // namespace halograph
