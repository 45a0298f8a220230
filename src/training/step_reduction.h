// The values that the blocks sum in a step.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "collective/reproducible_sum.h"
#include "common/bytes.h"
#include "exchange/staleness_effects.h"
#include "training/trainer.h"

namespace halograph {

// One block's share before the reduction, without requests, and the whole job's values after it.
struct StepTotals {
  double loss = 0;
  int64_t max_staleness = 0;
  StepRequests requests;
  StalenessEffects effects;
};

// `block_index` counts the blocks of this partition.
class StepReduction {
 public:
  StepReduction(size_t weight_count, const JobConfig& config, uint32_t block_count);

  // Holds the block's share until add_share. That of the first holds the sum after reduce_shares.
  std::span<float> get_gradient(size_t block_index = 0) {
    return std::span(shares_[block_index]).first(weight_count_);
  }

  // Precedes the passes of each step, and invalidates earlier spans. `statistic_count` is the optimizer's.
  void start_step(size_t local_block_count, size_t statistic_count, const StepRequests& requests,
                  const Transport& transport);
  // As get_gradient.
  std::span<float> get_statistics(size_t block_index = 0) {
    return std::span(shares_[block_index]).subspan(statistics_offset_, statistic_count_);
  }

  // Follows the pass of each block. `weights_digest` is that of the weights that produced the gradient.
  void add_share(size_t block_index, const StepTotals& share, ByteView weights_digest);

  // A collective call. Throws kInternal unless every block had this `weights_digest`.
  StepTotals reduce_shares(ByteView weights_digest, Transport& transport,
                           std::span<const PartitionId> slow_partitions);

 private:
  std::span<float> get_fields(size_t block_index) {
    return std::span(shares_[block_index]).first(statistics_offset_).subspan(weight_count_);
  }
  std::span<float> get_partition_values(size_t block_index) {
    return std::span(shares_[block_index]).subspan(statistics_offset_ + statistic_count_);
  }
  StepTotals decode_totals(ByteView weights_digest);

  size_t weight_count_;
  size_t point_count_;
  size_t statistics_offset_;
  size_t statistic_count_ = 0;
  uint32_t block_count_;
  StepRequests requests_;
  PartitionId partition_ = 0;
  std::vector<std::vector<float>> shares_;
  ReproducibleSum<float> sum_;
};

}  // namespace halograph
