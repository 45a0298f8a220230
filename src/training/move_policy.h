// Decides from the workers' times which blocks to move (docs/design/blocks.md#the-policy-of-moves). It reads
// no clock and uses no library function that may round differently, so workers that make the same calls get
// the same results on any processor.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "common/ids.h"
#include "training/slowdown_estimator.h"

namespace halograph {

// Whether a partition holds the static data of a block, so that it can run the block without loading it.
using LoadedBlockPredicate = std::function<bool(BlockId block, PartitionId partition)>;

class MovePolicy {
 public:
  // `block_loads` are the blocks' estimated times, in any unit. `max_block_counts` has, for each partition,
  // the most blocks that its memory can hold.
  MovePolicy(std::vector<double> block_loads, std::vector<uint32_t> max_block_counts);

  // `busy_seconds` has each partition's wall time in one step on `block_partitions`, without its idle waits.
  // It is 0 for a partition without a measurement, and negated for one that was also loading blocks.
  void add_step(std::span<const PartitionId> block_partitions, std::span<const float> busy_seconds);

  void set_max_block_count(PartitionId partition, uint32_t count) { max_block_counts_.at(partition) = count; }

  // The partition of each block. It equals `block_partitions` unless moves would repay their cost. Each
  // partition keeps a block, and its present and new blocks together are within max_block_counts. Without
  // `allows_loading`, blocks move only to partitions that hold them. It is cheap enough for every step.
  std::vector<PartitionId> choose_placement(std::span<const PartitionId> block_partitions,
                                            const LoadedBlockPredicate& is_loaded,
                                            bool allows_loading = true) const;

  // The partitions that should neither own a slice of an all-reduce nor relay, ascending.
  const std::vector<PartitionId>& get_slow_partitions() const { return slow_partitions_; }

 private:
  // By partition, with the fixed part of a step.
  std::vector<double> compute_partition_loads(std::span<const PartitionId> block_partitions) const;
  void update_slow_partitions();

  std::vector<double> block_loads_;
  std::vector<uint32_t> max_block_counts_;
  std::vector<SlowdownEstimator> estimators_;  // by partition
  std::vector<SlowdownEstimate> estimates_;    // by partition
  double typical_noise_ = kMinNoise;
  std::vector<PartitionId> slow_partitions_;
};

}  // namespace halograph
