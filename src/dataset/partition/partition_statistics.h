// Exact facts about a partition map, which take one pass over the dataset.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "dataset/partition/partition_map.h"

namespace halograph {

struct PartitionStatistics {
  std::vector<PartitionSize> partitions;
  // Nodes that at least one other partition reads.
  uint64_t boundary_node_count = 0;
};

// Streams the edges. Needs 5 bytes per node, and one bit per node and thread.
PartitionStatistics measure_partitions(const Dataset& dataset, const PartitionMap& map, ThreadPool& pool,
                                       bool splits_hubs = false);

// Writes partition.npy, each input node's partition, and order.npy, the input nodes in the dataset's order.
void write_assignment_files(const Dataset& dataset, const PartitionMap& map,
                            const std::filesystem::path& output_directory, ThreadPool& pool);

}  // namespace halograph
