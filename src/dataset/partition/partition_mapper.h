// Assigns shards to partitions, for prepare and for a job's leader.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "dataset/partition/partition_map.h"
#include "dataset/partition/shard_graph.h"

namespace halograph {

// Limits in units of work, not of time, so that a map does not depend on the machine.
struct MappingEffort {
  // For each refinement.
  uint64_t max_edge_visit_count = 0;
  // A large shard graph is cut into more partitions than this only along the shard order.
  uint32_t max_metis_partition_count = 0;
};

// Whether each shard is a hub that partial means can relieve of its halo. A node of that load is a shard by
// itself.
std::vector<bool> find_hub_shards(std::span<const ShardEntry> shard_table, uint32_t partition_count);

// Thread-safe. `shard_table` and `shard_graph` must outlive the mapper.
class PartitionMapper {
 public:
  PartitionMapper(std::span<const ShardEntry> shard_table, const ShardGraph& shard_graph,
                  MappingEffort effort, bool splits_hubs = false)
      : shard_table_(shard_table),
        shard_graph_(shard_graph),
        graph_(shard_graph.graph),
        effort_(effort),
        splits_hubs_(splits_hubs) {}

  // Starts from the regions if there is one per partition, and otherwise from the better of a split of the
  // shard order and METIS. The user's regions are returned unchanged.
  PartitionMap compute_map(uint32_t partition_count) const;

  // Balances the loads, halo rows included, in proportion to `speeds`. An entry of `parts` equal to
  // speeds.size() means no partition. `may_refine` allows moves that only reduce the cut.
  PartitionMap balance_loads(std::vector<uint32_t> parts, const std::vector<double>& speeds,
                             bool may_refine) const;

  std::vector<PartitionSize> estimate_sizes(const PartitionMap& map) const;

 private:
  bool uses_metis(uint32_t partition_count) const;
  // Cuts the shard order into ranges of about equal weight.
  std::vector<uint32_t> split_order(uint32_t partition_count) const;
  // Runs METIS on subtrees of the bisection and refines the result. Empty if there are too few subtrees.
  std::vector<uint32_t> partition_groups(uint32_t partition_count) const;
  std::vector<uint32_t> refine_parts(std::vector<uint32_t> parts, uint32_t partition_count) const;
  // Divides the load of each halo row among the shards that read it, by their edges from it.
  std::vector<uint64_t> estimate_shard_loads(const std::vector<uint32_t>& parts,
                                             uint32_t partition_count) const;

  std::span<const ShardEntry> shard_table_;
  const ShardGraph& shard_graph_;
  const WeightedGraph& graph_;
  MappingEffort effort_;
  bool splits_hubs_;
};

}  // namespace halograph
