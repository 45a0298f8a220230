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
  // ReverseEdges::kMatchedByValue gave other edges than kMatchedByCount would.
  bool differs_from_count = false;
  std::vector<uint64_t> relation_edge_counts;
};

// Added reverses give each direction of a pair of nodes as many edges as the more frequent one has. Among
// parallel edges, their weights and features tell which ones lack a reverse.
enum class ReverseEdges { kNone, kMatchedByValue, kMatchedByCount };

// Writes edges.bin and fills the edge members of `shard_table`. `features` is null, or has one row per edge.
// The edges of a typed `schema` have kEdgeRelationsInputName beside them. A reverse is then an edge of the
// reverse relation.
WrittenEdges write_edge_blocks(const std::filesystem::path& directory, const EdgeInput& input,
                               const FeatureInput* features, const GraphSchema& schema,
                               ReverseEdges reverse_edges, const Sharding& sharding,
                               std::span<ShardEntry> shard_table, Workspace& workspace);

}  // namespace halograph
