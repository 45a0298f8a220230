// The two levels of a PartitionMap. Its block map assigns shards to blocks, and determines a job's results.
// Its placement assigns blocks to partitions, and affects only time and memory.
#pragma once

#include <vector>

#include "dataset/dataset.h"

namespace halograph {

uint32_t get_block_count(const PartitionMap& map);

// The map that has one partition for each block of `map`.
PartitionMap get_block_map(const PartitionMap& map);

// The partition of each block.
std::vector<PartitionId> get_block_partitions(const PartitionMap& map);

// The blocks of `partition`, in ascending order.
std::vector<BlockId> get_partition_blocks(const PartitionMap& map, PartitionId partition);

// The inverse of get_block_map and get_block_partitions. Every partition must have a block.
PartitionMap place_blocks(const PartitionMap& block_map, std::vector<PartitionId> block_partitions);

// Reads each of get_partition_blocks(map, partition).
std::vector<ShardData> read_partition_blocks(const Dataset& dataset, const PartitionMap& map,
                                             PartitionId partition, ThreadPool& pool);

}  // namespace halograph
