// The file shard_graph.bin: all that a job needs to assign shards to partitions.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "dataset/dataset.h"
#include "dataset/format.h"
#include "dataset/partition/weighted_graph.h"

namespace halograph {

// A random sample of the nodes that other shards read. It estimates the halo of any partition map.
struct HaloSample {
  // The probability of a node to be in the sample.
  double sample_rate = 1;
  std::vector<ShardId> owner_shards;           // per sampled node
  std::vector<uint32_t> reader_offsets = {0};  // [sampled node count + 1]
  // Another shard with edges from the sampled node, and their number.
  std::vector<WeightedEdge> readers;

  std::span<const WeightedEdge> get_readers(size_t node) const {
    return {readers.data() + reader_offsets[node], readers.data() + reader_offsets[node + 1]};
  }
};

struct ShardGraph {
  // A node is a shard with its load. An edge's weight counts the dataset's edges between two shards.
  WeightedGraph graph;
  // BisectionOrder::split_shares. Shards are numbered in that order.
  std::vector<float> split_shares;
  // A partition that no shard straddles: the user's, or one refined node by node. Small graphs have one
  // region.
  std::vector<uint32_t> regions;
  bool has_user_regions = false;
  HaloSample halo_sample;
};

// The node weights of the shard graph.
std::vector<uint64_t> compute_shard_loads(std::span<const ShardEntry> shard_table);

// Leaves out the node weights.
Bytes serialize_shard_graph(const ShardGraph& shard_graph);

// Throws kCorruption for an index that is out of range.
ShardGraph read_shard_graph(const Dataset& dataset, std::span<const ShardEntry> shard_table);

}  // namespace halograph
