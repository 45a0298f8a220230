// Assignment of a dataset's shards to a job's partitions. Only the shard graph is read.
// `splits_hubs` says whether the job replaces the halo rows of hubs with partial means.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "dataset/dataset.h"

namespace halograph {

// Balances nodes and edges and keeps the cut small. The result is a function of the arguments. Thread-safe.
PartitionMap compute_partition_map(const Dataset& dataset, uint32_t partition_count,
                                   bool splits_hubs = false);

// One partition of a rebalanced map.
struct PartitionTarget {
  // The partition of the previous map whose shards this one keeps where it can, or -1 for a new one.
  int64_t previous_partition = -1;
  // Its load is proportional to this.
  double relative_speed = 1;
};

// Returns a map with one partition per target that moves as few shards from `previous` as balance allows.
PartitionMap rebalance_partition_map(const Dataset& dataset, const PartitionMap& previous,
                                     std::span<const PartitionTarget> targets, bool splits_hubs = false);

struct PartitionSize {
  uint64_t node_count = 0;
  uint64_t edge_count = 0;
  // estimate_partition_sizes takes these two from a sample of the nodes, which is complete for a small graph.
  uint64_t cut_edge_count = 0;
  uint64_t halo_row_count = 0;
  // The work of a step, in the unit that the maps balance.
  double load = 0;
  // The other partitions' halo rows that this one owns, which estimate_partition_sizes also samples. Only a
  // size that describes no dataset lacks it, and stands for a symmetric graph.
  std::optional<uint64_t> boundary_slot_count;
  // The partitions with which it exchanges rows. In a large graph, estimate_partition_sizes misses some of
  // those that share few edges with it.
  uint32_t neighbor_count = 0;
  // Only add_pair_counts sets these: the node pairs, those whose source is in another partition, and the rows
  // that other partitions' pairs read from this one.
  uint64_t pair_count = 0;
  uint64_t cut_pair_count = 0;
  uint64_t sent_endpoint_count = 0;
};

// The value of PartitionSize::load for the other members.
double compute_partition_load(const PartitionSize& size);

std::vector<PartitionSize> estimate_partition_sizes(const Dataset& dataset, const PartitionMap& map,
                                                    bool splits_hubs = false);

}  // namespace halograph
