// Small graphs that tests divide into partitions without a prepared dataset.
#pragma once

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include "common/random.h"
#include "dataset/partition/block_map.h"

namespace halograph {

// Every kShardNodes consecutive nodes are a shard.
struct MemoryGraph {
  static constexpr uint32_t kShardNodes = 10;
  static constexpr uint32_t kFeatureCount = 12;
  static constexpr uint32_t kClassCount = 5;

  std::vector<std::vector<GlobalNodeId>> sources;  // by destination
  std::vector<Split> splits;
  std::vector<int32_t> classes;
  std::vector<float> features;
  bool has_edge_weights = false;  // min_edge_weight plus 0, 0.5, 1 or 1.5, by a hash of both nodes
  float min_edge_weight = 0;
  uint32_t edge_feature_count = 0;
  // By destination. Unless it is empty, the targets are these pairs, with class 1 within a class of nodes.
  std::vector<std::vector<GlobalNodeId>> pair_sources;

  uint32_t get_node_count() const { return sources.size(); }

  // Differs from the GlobalNodeId, so that a test notices a confusion of the two.
  InputNodeId get_input_node_id(GlobalNodeId node) const { return get_node_count() - 1 - node; }

  DatasetInfo get_info() const {
    DatasetInfo info = {
        .node_count = get_node_count(),
        .feature_count = kFeatureCount,
        .output_count = kClassCount,
        .train_count = static_cast<uint64_t>(std::ranges::count(splits, Split::kTrain)),
        .validation_count = static_cast<uint64_t>(std::ranges::count(splits, Split::kValidation))};
    info.edge_feature_count = edge_feature_count;
    info.has_edge_weights = has_edge_weights;
    for (GlobalNodeId node = 0; node < get_node_count(); node += kShardNodes) {
      info.shard_offsets.push_back(node);
    }
    info.shard_offsets.push_back(get_node_count());
    if (!pair_sources.empty()) {
      const std::vector<Split> pair_splits = read_partition(make_partition_map(1), 0).pairs.targets.splits;
      info.output_count = 2;
      info.pair_count = pair_splits.size();
      info.train_count = std::ranges::count(pair_splits, Split::kTrain);
      info.validation_count = info.pair_count - info.train_count;
    }
    return info;
  }

  // Assigns the shards round-robin.
  PartitionMap make_partition_map(uint32_t partition_count) const {
    PartitionMap map = {.partition_count = partition_count};
    for (GlobalNodeId node = 0; node < get_node_count(); node += kShardNodes) {
      map.shard_partitions.push_back(node / kShardNodes % partition_count);
    }
    return map;
  }

  ShardData read_partition(const PartitionMap& map, PartitionId partition) const {
    ShardData data = {.edge_offsets = {0}};
    for (GlobalNodeId node = 0; node < get_node_count(); ++node) {
      if (map.shard_partitions[node / kShardNodes] != partition) {
        continue;
      }
      if (node % kShardNodes == 0) {
        data.shards.push_back(node / kShardNodes);
      }
      data.input_node_ids.push_back(get_input_node_id(node));
      data.edge_sources.insert(data.edge_sources.end(), sources[node].begin(), sources[node].end());
      std::sort(data.edge_sources.end() - std::ssize(sources[node]), data.edge_sources.end());
      while (has_edge_weights && data.edge_weights.size() < data.edge_sources.size()) {
        data.edge_weights.push_back(
            min_edge_weight +
            0.5F * static_cast<float>(hash_keys(5, node, data.edge_sources[data.edge_weights.size()]) % 4));
      }
      for (size_t index = data.edge_features.size(); index < data.edge_sources.size() * edge_feature_count;
           ++index) {
        data.edge_features.push_back(convert_to_unit_interval(
            hash_keys(6, node, data.edge_sources[index / edge_feature_count], index % edge_feature_count)));
      }
      data.edge_offsets.push_back(data.edge_sources.size());
      data.features.insert(data.features.end(), &features[node * kFeatureCount],
                           &features[node * kFeatureCount] + kFeatureCount);
      append_targets(node, data);
    }
    return data;
  }

  std::vector<ShardData> read_blocks(const PartitionMap& map, PartitionId partition) const {
    std::vector<ShardData> block_shards;
    for (const BlockId block : get_partition_blocks(map, partition)) {
      block_shards.push_back(read_partition(get_block_map(map), block));
    }
    return block_shards;
  }

  void append_targets(GlobalNodeId node, ShardData& data) const {
    if (pair_sources.empty()) {
      data.targets.splits.push_back(splits[node]);
      data.targets.classes.push_back(classes[node]);
      return;
    }
    data.targets.splits.push_back(Split::kNone);
    for (InputPairId pair_id = InputPairId{node} << 16; const GlobalNodeId source : pair_sources[node]) {
      data.pairs.input_pair_ids.push_back(pair_id++);
      data.pairs.sources.push_back(source);
      data.pairs.destinations.push_back(node);
      data.pairs.targets.splits.push_back(splits[source]);
      data.pairs.targets.classes.push_back(classes[source] == classes[node] ? 1 : 0);
    }
  }
};

// A directed graph with noisy class features, where most sources have their destination's class. It has
// nodes without in-edges, duplicate edges and self-loops.
inline MemoryGraph make_memory_graph(uint32_t node_count, uint32_t max_degree = 8) {
  constexpr uint32_t kClassCount = MemoryGraph::kClassCount;
  MemoryGraph graph;
  for (GlobalNodeId node = 0; node < node_count; ++node) {
    graph.classes.push_back(static_cast<int32_t>(node % kClassCount));
    graph.splits.push_back(hash_keys(1, node) % 2 == 0 ? Split::kTrain : Split::kValidation);
    for (uint32_t column = 0; column < MemoryGraph::kFeatureCount; ++column) {
      graph.features.push_back(2 * convert_to_unit_interval(hash_keys(2, node, column)) - 1 +
                               (column == node % kClassCount ? 0.7F : 0));
    }
    std::vector<GlobalNodeId>& sources = graph.sources.emplace_back();
    for (uint32_t edge = 0; edge < hash_keys(3, node) % (max_degree + 1); ++edge) {
      const GlobalNodeId source = convert_to_index(hash_keys(4, node, edge), node_count - kClassCount);
      sources.push_back(edge % 4 == 3 ? source : source - source % kClassCount + node % kClassCount);
    }
    if (node % 7 == 0 && !sources.empty()) {
      sources.insert(sources.end(), {sources.front(), node});
    }
  }
  return graph;
}

}  // namespace halograph
