// The METIS library, which has 32-bit weights and global state.
#pragma once

#include <cstdint>
#include <vector>

#include "dataset/partition/weighted_graph.h"

namespace halograph {

// METIS needs this many nodes per part to give every part one.
constexpr uint32_t kMinMetisNodesPerPart = 4;

// Returns each node's part. Parts have about equal weight. `part_count` is 2, or is larger and at most
// node_count / kMinMetisNodesPerPart. Calls are serialized, so the result is a function of the arguments.
// METIS handles SIGTERM during a call, so a process that may receive it must block it in every thread.
std::vector<uint32_t> partition_with_metis(const WeightedGraph& graph, uint32_t part_count, uint64_t seed);

}  // namespace halograph
