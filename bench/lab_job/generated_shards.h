// The blocks of a road-sensor dataset, computed when they are read. The graph is that of `generate
// road-sensor`. Its shards are runs of districts along a Morton curve, instead of the partitioner's.
#pragma once

#include <map>
#include <vector>

#include "dataset/format.h"
#include "dataset/road_sensor_graph.h"

namespace halograph {

// Thread-safe. Takes 12 bytes per district.
class GeneratedShards {
 public:
  // Throws kInvalidArgument unless options.node_count is a whole number of districts.
  explicit GeneratedShards(const RoadSensorOptions& options);

  // Without the checksum. The shard count is a power of two.
  const DatasetInfo& get_info() const { return info_; }
  ShardId find_shard(GlobalNodeId node) const;

  // The shard's block of edges.bin.
  std::vector<uint32_t> generate_edge_block(ShardId shard) const;

  // Appends the node's record of nodes.bin.
  void append_node_record(GlobalNodeId node, Bytes& output) const;
  // The input row, the split, the class and the features.
  uint64_t get_record_bytes() const { return (3 + info_.feature_count) * sizeof(uint32_t); }

 private:
  road_sensor::EdgeList collect_candidate_edges(ShardId shard) const;

  road_sensor::RoadSensorGraph graph_;
  DatasetInfo info_;
  std::vector<uint32_t> districts_;       // in the order of the global IDs
  std::vector<uint32_t> district_ranks_;  // the inverse
  // The districts whose hub is in a shard.
  std::map<ShardId, std::vector<uint32_t>> hub_clients_;
};

}  // namespace halograph
