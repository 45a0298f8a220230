#include "training/job_map.h"

#include <algorithm>
#include <utility>

#include "common/error.h"
#include "dataset/partition/block_placement.h"
#include "model/architecture.h"

namespace halograph {

std::vector<double> estimate_block_loads(const Dataset& dataset, const JobConfig& config,
                                         const PartitionMap& block_map) {
  std::vector<double> loads;
  std::ranges::transform(estimate_partition_sizes(dataset, block_map, is_linear_in_neighbors(config)),
                         std::back_inserter(loads), &PartitionSize::load);
  return loads;
}

PartitionMap decode_partition_map(const proto::PartitionMap& message) {
  return {message.partition_count(),
          {message.shard_partitions().begin(), message.shard_partitions().end()},
          {message.shard_blocks().begin(), message.shard_blocks().end()},
          {message.block_partitions().begin(), message.block_partitions().end()}};
}

proto::PartitionMap encode_partition_map(const PartitionMap& map) {
  proto::PartitionMap message;
  message.set_partition_count(map.partition_count);
  message.mutable_shard_partitions()->Add(map.shard_partitions.begin(), map.shard_partitions.end());
  message.mutable_shard_blocks()->Add(map.shard_blocks.begin(), map.shard_blocks.end());
  message.mutable_block_partitions()->Add(map.block_partitions.begin(), map.block_partitions.end());
  return message;
}

bool is_same_block_map(const proto::PartitionMap& left, const proto::PartitionMap& right) {
  return get_block_map(decode_partition_map(left)) == get_block_map(decode_partition_map(right));
}

uint32_t choose_block_count(const JobConfig& config, size_t worker_count) {
  return std::max<size_t>(config.blocks, worker_count);
}

bool keeps_block_map(const JobConfig& config, const proto::PartitionMap& map, size_t worker_count) {
  return std::cmp_less_equal(worker_count, config.blocks) &&
         get_block_count(decode_partition_map(map)) == config.blocks;
}

void require_block_per_worker(const JobConfig& config, size_t worker_count) {
  if (config.blocks > 0 && std::cmp_less(config.blocks, worker_count)) {
    throw_error(ErrorCode::kInvalidArgument, "blocks is {}, expected auto or at least workers={}",
                config.blocks, worker_count);
  }
}

PartitionMap place_block_map(const Dataset& dataset, const JobConfig& config, const PartitionMap& block_map,
                             uint32_t worker_count) {
  return worker_count == block_map.partition_count
             ? block_map
             : place_blocks(block_map,
                            assign_blocks(estimate_block_loads(dataset, config, block_map), worker_count));
}

PartitionMap compute_job_map(const Dataset& dataset, const JobConfig& config, uint32_t worker_count,
                             const proto::PartitionMap& previous) {
  const bool keeps_blocks =
      keeps_block_map(config, previous, worker_count) &&
      std::cmp_equal(previous.shard_partitions_size() + 1, dataset.get_info().shard_offsets.size());
  return place_block_map(dataset, config,
                         keeps_blocks
                             ? get_block_map(decode_partition_map(previous))
                             : compute_partition_map(dataset, choose_block_count(config, worker_count),
                                                     is_linear_in_neighbors(config)),
                         worker_count);
}

PartitionMap move_blocks(const Dataset& dataset, const JobConfig& config, const PartitionMap& previous,
                         std::span<const PartitionTarget> targets) {
  const PartitionMap block_map = get_block_map(previous);
  return place_blocks(block_map, reassign_blocks(estimate_block_loads(dataset, config, block_map),
                                                 get_block_partitions(previous), targets));
}

}  // namespace halograph
