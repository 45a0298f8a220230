#include "dataset/partition/block_placement.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "common/error.h"

namespace halograph {
namespace {

constexpr PartitionId kNoPartition = UINT32_MAX;

class BlockBalancer {
 public:
  BlockBalancer(std::span<const double> block_loads, std::vector<double> speeds)
      : block_loads_(block_loads),
        speeds_(std::move(speeds)),
        block_partitions_(block_loads.size(), kNoPartition),
        loads_(speeds_.size()),
        block_counts_(speeds_.size()) {
    check_invariant(!speeds_.empty() && speeds_.size() <= block_loads.size(),
                    "1 <= partition_count <= block_count");
  }

  void move_block(BlockId block, PartitionId partition) {
    if (const PartitionId source = block_partitions_[block]; source != kNoPartition) {
      loads_[source] -= block_loads_[block];
      --block_counts_[source];
    }
    block_partitions_[block] = partition;
    loads_[partition] += block_loads_[block];
    ++block_counts_[partition];
  }

  std::vector<PartitionId> balance_blocks() && {
    assign_remaining_blocks();
    fill_empty_partitions();
    while (unload_slowest_partition()) {
    }
    return std::move(block_partitions_);
  }

 private:
  auto list_blocks() const { return std::views::iota(BlockId{0}, static_cast<BlockId>(block_loads_.size())); }
  auto list_partitions() const {
    return std::views::iota(PartitionId{0}, static_cast<PartitionId>(speeds_.size()));
  }

  double get_time(PartitionId partition, double added_load = 0) const {
    return (loads_[partition] + added_load) / speeds_[partition];
  }

  // The partition that would finish first with `block`.
  PartitionId find_receiver(BlockId block) const {
    return std::ranges::min(list_partitions(), {},
                            [&](PartitionId partition) { return get_time(partition, block_loads_[block]); });
  }

  // The largest come first.
  void assign_remaining_blocks() {
    std::vector<BlockId> blocks;
    std::ranges::copy_if(list_blocks(), std::back_inserter(blocks),
                         [&](BlockId block) { return block_partitions_[block] == kNoPartition; });
    std::ranges::stable_sort(blocks, std::greater(), [&](BlockId block) { return block_loads_[block]; });
    for (const BlockId block : blocks) {
      move_block(block, find_receiver(block));
    }
  }

  // Each takes the smallest block of the slowest partition that has several.
  void fill_empty_partitions() {
    for (const PartitionId partition : list_partitions()) {
      if (block_counts_[partition] == 0) {
        move_block(std::ranges::max(list_blocks(), {},
                                    [&](BlockId block) {
                                      const PartitionId source = block_partitions_[block];
                                      return std::tuple(block_counts_[source] > 1, get_time(source),
                                                        -block_loads_[block]);
                                    }),
                   partition);
      }
    }
  }

  // Makes the move after which its two partitions finish first. Returns false if none gains enough.
  bool unload_slowest_partition() {
    const PartitionId source =
        std::ranges::max(list_partitions(), {}, [&](PartitionId partition) { return get_time(partition); });
    double best_time = get_time(source) * (1 - kMinBlockMoveGain);
    std::optional<BlockId> best_block;
    for (const BlockId block : list_blocks()) {
      if (block_partitions_[block] != source || block_counts_[source] == 1) {
        continue;
      }
      // With many small blocks, no single move would lower the source's time by the minimum.
      const double time = std::max(get_time(source, -block_loads_[block]) * (1 - kMinBlockMoveGain),
                                   get_time(find_receiver(block), block_loads_[block]));
      if (time < best_time) {
        best_time = time;
        best_block = block;
      }
    }
    if (best_block) {
      move_block(*best_block, find_receiver(*best_block));
    }
    return best_block.has_value();
  }

  std::span<const double> block_loads_;
  std::vector<double> speeds_;
  std::vector<PartitionId> block_partitions_;
  std::vector<double> loads_;  // by partition
  std::vector<uint32_t> block_counts_;
};

}  // namespace

std::vector<PartitionId> assign_blocks(std::span<const double> block_loads, uint32_t partition_count) {
  BlockBalancer balancer(block_loads, std::vector<double>(partition_count, 1));
  for (BlockId block = 0; block < block_loads.size(); ++block) {
    balancer.move_block(block, uint64_t{block} * partition_count / block_loads.size());
  }
  return std::move(balancer).balance_blocks();
}

std::vector<PartitionId> reassign_blocks(std::span<const double> block_loads,
                                         std::span<const PartitionId> previous_partitions,
                                         std::span<const PartitionTarget> targets) {
  std::vector<double> speeds;
  std::ranges::transform(targets, std::back_inserter(speeds), &PartitionTarget::relative_speed);
  BlockBalancer balancer(block_loads, std::move(speeds));
  for (BlockId block = 0; block < block_loads.size(); ++block) {
    if (const auto target = std::ranges::find(targets, int64_t{previous_partitions[block]},
                                              &PartitionTarget::previous_partition);
        target != targets.end()) {
      balancer.move_block(block, target - targets.begin());
    }
  }
  return std::move(balancer).balance_blocks();
}

}  // namespace halograph
