// The work of a step that partitions are balanced by, in units of one edge.
#pragma once

#include <algorithm>
#include <cstdint>

namespace halograph {

// A node's share is its dense products and its loss; a halo row's is its coding, prediction and transform.
// The values follow a profile of a narrow model; see journal/partition-maps.md.
constexpr uint32_t kNodeLoad = 24;
constexpr uint32_t kHaloRowLoad = 24;

constexpr uint64_t compute_owned_load(uint64_t node_count, uint64_t edge_count) {
  return kNodeLoad * node_count + edge_count;
}

// The in-degree from which a node is split (journal/hubs.md): its halo alone would exceed a partition's load,
// and each partial mean replaces many rows. One split node adds two rounds to every step of the job, so in a
// small graph nothing is gained.
constexpr uint64_t get_min_hub_degree(uint64_t node_count, uint32_t partition_count) {
  constexpr uint64_t kMinDegree = 16'384;
  constexpr uint64_t kMinRowsPerMean = 64;
  // A node with its edges and its share of the halo has at least the load of this many halo rows.
  constexpr uint64_t kRowsPerNode = 2;
  return std::max(
      {kMinDegree, kMinRowsPerMean * partition_count, kRowsPerNode * node_count / partition_count});
}

}  // namespace halograph
