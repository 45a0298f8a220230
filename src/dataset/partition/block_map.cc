#include "dataset/partition/block_map.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "common/error.h"

namespace halograph {

uint32_t get_block_count(const PartitionMap& map) {
  return map.block_partitions.empty() ? map.partition_count : map.block_partitions.size();
}

PartitionMap get_block_map(const PartitionMap& map) {
  return {get_block_count(map), map.block_partitions.empty() ? map.shard_partitions : map.shard_blocks};
}

std::vector<PartitionId> get_block_partitions(const PartitionMap& map) {
  std::vector<PartitionId> block_partitions = map.block_partitions;
  if (block_partitions.empty()) {
    block_partitions.resize(map.partition_count);
    std::iota(block_partitions.begin(), block_partitions.end(), 0);
  }
  return block_partitions;
}

std::vector<BlockId> get_partition_blocks(const PartitionMap& map, PartitionId partition) {
  std::vector<BlockId> blocks;
  for (BlockId block = 0; const PartitionId block_partition : get_block_partitions(map)) {
    if (block_partition == partition) {
      blocks.push_back(block);
    }
    ++block;
  }
  return blocks;
}

PartitionMap place_blocks(const PartitionMap& block_map, std::vector<PartitionId> block_partitions) {
  const std::set<PartitionId> partitions(block_partitions.begin(), block_partitions.end());
  check_invariant(block_partitions.size() == block_map.partition_count && !partitions.empty() &&
                      *partitions.rbegin() + 1 == partitions.size(),
                  "every block has a partition, and every partition a block");
  PartitionMap map = {.partition_count = static_cast<uint32_t>(partitions.size())};
  for (const BlockId block : block_map.shard_partitions) {
    map.shard_partitions.push_back(block_partitions.at(block));
  }
  if (!std::ranges::equal(block_partitions, partitions)) {
    map.shard_blocks = block_map.shard_partitions;
    map.block_partitions = std::move(block_partitions);
  }
  return map;
}

std::vector<ShardData> read_partition_blocks(const Dataset& dataset, const PartitionMap& map,
                                             PartitionId partition, ThreadPool& pool) {
  const PartitionMap block_map = get_block_map(map);
  std::vector<ShardData> block_shards;
  for (const BlockId block : get_partition_blocks(map, partition)) {
    block_shards.push_back(dataset.read_shards(get_partition_shards(block_map, block), pool));
  }
  return block_shards;
}

}  // namespace halograph
