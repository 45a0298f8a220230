// A small partition with the degrees, locality and halo of a large one, on which a step can be timed.
#pragma once

#include "dataset/partition/partition_map.h"

namespace halograph {

// Sources below get_node_count() are its own nodes, and the next halo_row_count are its halo rows.
struct SamplePartition {
  ShardData data;
  uint32_t halo_row_count = 0;
  uint32_t channel_count = 0;  // of the series, if the dataset has one
  uint64_t cut_edge_count = 0;

  uint32_t get_node_count() const { return data.edge_offsets.size() - 1; }
  PartitionSize get_size() const;
};

// Takes `node_count` nodes, or all if there are fewer, from the middle of `partition`. An edge from its other
// nodes gets a random source among those taken.
SamplePartition read_sample_partition(const Dataset& dataset, const PartitionMap& map, PartitionId partition,
                                      uint32_t node_count);

// `node_count` nodes, with the edges, cut edges and halo rows per node of `size`.
PartitionSize scale_partition_size(const PartitionSize& size, uint64_t node_count);

// Has the proportions of `size`, and edges as local as a road network's.
SamplePartition generate_sample_partition(const DatasetInfo& info, const PartitionSize& size,
                                          uint32_t node_count);

// Partition `partition` of a graph of `partition_count` copies of `sample`, one per shard, in which each
// copy's halo rows are spread over the others. A single copy has no halo.
ShardData make_partition_copy(const SamplePartition& sample, PartitionId partition, uint32_t partition_count);

}  // namespace halograph
