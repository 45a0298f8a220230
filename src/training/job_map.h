// Chooses a job's partition map, and converts it to and from its message.
#pragma once

#include "checkpoint.pb.h"
#include "common/job_config.h"
#include "dataset/partition/block_map.h"
#include "dataset/partition/partition_map.h"

namespace halograph {

PartitionMap decode_partition_map(const proto::PartitionMap& message);
proto::PartitionMap encode_partition_map(const PartitionMap& map);

// Whether a job computes the same bits on both maps.
bool is_same_block_map(const proto::PartitionMap& left, const proto::PartitionMap& right);

// With more workers than config.blocks, which is 0 by default, each worker has one block.
uint32_t choose_block_count(const JobConfig& config, size_t worker_count);

// Whether a job that moves from `map` to `worker_count` workers only places the same blocks anew.
bool keeps_block_map(const JobConfig& config, const proto::PartitionMap& map, size_t worker_count);

// Throws kInvalidArgument if config.blocks is set and below `worker_count`.
void require_block_per_worker(const JobConfig& config, size_t worker_count);

// The PartitionSize::load of each partition of `block_map`.
std::vector<double> estimate_block_loads(const Dataset& dataset, const JobConfig& config,
                                         const PartitionMap& block_map);

// Places the partitions of `block_map`, as blocks, on `worker_count` equally fast workers.
PartitionMap place_block_map(const Dataset& dataset, const JobConfig& config, const PartitionMap& block_map,
                             uint32_t worker_count);

// The map for equally fast workers. If keeps_block_map allows, it has the blocks of `previous`, which may be
// empty or of another dataset. Its block map is otherwise a function of the dataset and the block count.
PartitionMap compute_job_map(const Dataset& dataset, const JobConfig& config, uint32_t worker_count,
                             const proto::PartitionMap& previous = {});

// Moves blocks of `previous` so that it has one partition per target. See reassign_blocks.
PartitionMap move_blocks(const Dataset& dataset, const JobConfig& config, const PartitionMap& previous,
                         std::span<const PartitionTarget> targets);

}  // namespace halograph
