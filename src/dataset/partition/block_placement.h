// Assigns blocks to partitions. The results are functions of the arguments, and give each partition a block.
#pragma once

#include <span>
#include <vector>

#include "dataset/partition/partition_map.h"

namespace halograph {

// For equally fast workers. Each starts with consecutive blocks, which a block map tends to make adjacent.
// `block_loads` has at least `partition_count` elements.
std::vector<PartitionId> assign_blocks(std::span<const double> block_loads, uint32_t partition_count);

// One partition per target, with a load in proportion to its speed. A block leaves a surviving partition only
// for an empty one, or if it is the slowest and the receiver remains faster than it was by kMinBlockMoveGain.
std::vector<PartitionId> reassign_blocks(std::span<const double> block_loads,
                                         std::span<const PartitionId> previous_partitions,
                                         std::span<const PartitionTarget> targets);

constexpr double kMinBlockMoveGain = 0.02;

}  // namespace halograph
