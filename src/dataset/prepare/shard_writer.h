// Writes the blocks of edges.bin.
#pragma once

#include <filesystem>
#include <span>

#include "dataset/format.h"
#include "dataset/input/edge_input.h"
#include "dataset/input/feature_input.h"
#include "dataset/partition/sharding.h"

namespace halograph {

// The halo sample covers about this many of the edges between shards.
constexpr uint64_t kHaloSampleEdgeCount = 3'000'000;

struct WrittenEdges {
  HaloSample halo_sample;
  bool is_symmetric = false;
};

// Writes edges.bin and fills the edge members of `shard_table`. `adds_reverse_edges` gives each direction of
// a pair of nodes as many edges as the more frequent one has. `features` is null, or has one row per edge.
WrittenEdges write_edge_blocks(const std::filesystem::path& directory, const EdgeInput& input,
                               const FeatureInput* features, bool adds_reverse_edges,
                               const Sharding& sharding, std::span<ShardEntry> shard_table,
                               Workspace& workspace);

}  // namespace halograph
