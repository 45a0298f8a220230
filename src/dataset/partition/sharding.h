// The streaming multilevel partitioner, which splits a graph into shards.
//
// It first splits the graph into 64 regions: it coarsens by label propagation, runs METIS on the coarsest
// level, and refines on every level on the way back. It then coarsens again within the regions, and the nodes
// of that coarsest level are the shards. So the borders between regions are optimized node by node, although
// a job assigns only whole shards.
#pragma once

#include <cstdint>
#include <vector>

#include "common/ids.h"
#include "dataset/partition/shard_graph.h"
#include "dataset/partition/streamed_graph.h"

namespace halograph {

// About this many entries of the shard graph's adjacency are kept.
constexpr uint64_t kMaxShardGraphEdgeCount = 2'000'000;

struct Sharding {
  // By input node. The nodes of a cluster of any level are consecutive.
  LargeVector<GlobalNodeId> global_ids;
  std::vector<GlobalNodeId> shard_offsets;
  // An upper bound on each shard's in-edges.
  std::vector<uint64_t> max_edge_counts;
  // An upper bound on the edges between shards.
  uint64_t cut_edge_count = 0;
  // Without its halo sample.
  ShardGraph shard_graph;
};

// `assignment` is the user's region of each node, or empty. The result is a function of the arguments.
Sharding compute_sharding(const StreamedGraph& graph, LargeVector<uint32_t> assignment, uint64_t seed,
                          Workspace& workspace);

}  // namespace halograph
