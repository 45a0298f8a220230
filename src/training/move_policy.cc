#include "training/move_policy.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>

#include "common/error.h"
#include "common/median.h"

namespace halograph {
namespace {

// journal/move-policy.md has the replays that chose these.
// A worker's messages take about this share of the mean worker's load, however few blocks it has.
constexpr double kFixedLoadShare = 0.2;
// A move must gain even if its source is this many standard errors faster and its target as many slower.
constexpr double kMarginStandardErrors = 3;
// Moves must shorten the predicted step by this share, or by the second if no target has to load a block.
constexpr double kMinLoadingGain = 0.08;
constexpr double kMinFreeGain = 0.015;
// A target that has to load the block counts as this much slower.
constexpr double kLoadingPenalty = 0.07;
// The loading thread takes at most half of the cores.
constexpr double kMaxLoadingSlowdown = 2;
// A partition is slow from the first slowdown on, until it falls below the second.
constexpr double kSlowPartitionSlowdown = 1.3;
constexpr double kRecoveredPartitionSlowdown = 1.15;

bool is_certainly_slow(const SlowdownEstimate& estimate) {
  return estimate.value > kSlowPartitionSlowdown * (1 + kMarginStandardErrors * estimate.error);
}

// The longest of several noisy times is about their p-norm, with a higher p the lower the noise is. Here p is
// 2^squaring_count, which needs only exactly rounded operations.
double predict_step_time(std::span<const double> times, double noise) {
  const int squaring_count = std::clamp(std::ilogb(2 / noise), 2, 6);
  const double max_time = std::ranges::max(times);
  double sum = 0;
  for (const double time : times) {
    double power = time / max_time;
    for (int index = 0; index < squaring_count; ++index) {
      power *= power;
    }
    sum += power;
  }
  for (int index = 0; index < squaring_count; ++index) {
    sum = std::sqrt(sum);
  }
  return max_time * sum;
}

// Improves a placement, one block at a time.
class MovePlanner {
 public:
  struct Inputs {
    std::span<const double> block_loads;
    std::span<const uint32_t> max_block_counts;
    std::span<const SlowdownEstimate> estimates;
    const LoadedBlockPredicate& is_loaded;
  };

  MovePlanner(const Inputs& inputs, std::span<const PartitionId> block_partitions, std::vector<double> loads)
      : inputs_(inputs),
        placement_(block_partitions.begin(), block_partitions.end()),
        loads_(std::move(loads)),
        movable_blocks_(loads_.size()),
        block_counts_(loads_.size()) {
    for (BlockId block = 0; block < placement_.size(); ++block) {
      movable_blocks_[placement_[block]].push_back(block);
      ++block_counts_[placement_[block]];
    }
    held_counts_ = block_counts_;
  }

  // Unloads the partitions, the slowest first.
  void make_moves(bool allows_loading) {
    std::vector<bool> is_settled(loads_.size());
    while (const std::optional<PartitionId> source = find_source(is_settled)) {
      if (const std::optional<Move> move = find_move(*source, allows_loading)) {
        apply_move(*source, *move);
      } else if (allows_loading) {
        return;  // Loading for a faster partition would not shorten the step.
      } else {
        is_settled[*source] = true;
      }
    }
  }

  const std::vector<PartitionId>& get_placement() const { return placement_; }

  double predict_time(double noise) const {
    std::vector<double> times(loads_.size());
    for (PartitionId partition = 0; partition < times.size(); ++partition) {
      times[partition] = get_time(partition);
    }
    return predict_step_time(times, noise);
  }

 private:
  struct Move {
    BlockId block = 0;
    PartitionId target = 0;
  };

  void apply_move(PartitionId source, Move move) {
    std::erase(movable_blocks_[source], move.block);
    placement_[move.block] = move.target;
    loads_[source] -= inputs_.block_loads[move.block];
    loads_[move.target] += inputs_.block_loads[move.block];
    --block_counts_[source];
    ++block_counts_[move.target];
    ++held_counts_[move.target];
  }

  double get_time(PartitionId partition) const {
    return loads_[partition] * inputs_.estimates[partition].value;
  }
  double get_margin(PartitionId partition) const {
    return 1 + kMarginStandardErrors * inputs_.estimates[partition].error;
  }
  // In case of doubt, a partition keeps its blocks unless it is certainly slow. One block too many then
  // delays all workers, and one too few costs little.
  double get_source_time(PartitionId partition) const {
    const double margin = get_margin(partition);
    return get_time(partition) * (is_certainly_slow(inputs_.estimates[partition]) ? margin : 1 / margin);
  }
  double get_target_time(PartitionId partition, double added_load) const {
    return (loads_[partition] + added_load) * inputs_.estimates[partition].value * get_margin(partition);
  }

  std::optional<PartitionId> find_source(const std::vector<bool>& is_settled) const {
    std::optional<PartitionId> source;
    for (PartitionId partition = 0; partition < loads_.size(); ++partition) {
      if (!is_settled[partition] && inputs_.estimates[partition].error > 0 && block_counts_[partition] > 1 &&
          !movable_blocks_[partition].empty() &&
          (!source || get_source_time(partition) > get_source_time(*source))) {
        source = partition;
      }
    }
    return source;
  }

  // The one whose target finishes first, if that is before the source does now.
  std::optional<Move> find_move(PartitionId source, bool allows_loading) const {
    std::optional<Move> best_move;
    double best_time = get_source_time(source);
    for (PartitionId target = 0; target < loads_.size(); ++target) {
      if (target == source || inputs_.estimates[target].error == 0 ||
          held_counts_[target] >= inputs_.max_block_counts[target] ||
          get_target_time(target, 0) >= best_time) {
        continue;
      }
      for (const BlockId block : movable_blocks_[source]) {
        double time = get_target_time(target, inputs_.block_loads[block]);
        if (time < best_time && !inputs_.is_loaded(block, target)) {
          time = allows_loading ? time * (1 + kLoadingPenalty) : best_time;
        }
        if (time < best_time) {
          best_time = time;
          best_move = {block, target};
        }
      }
    }
    return best_move;
  }

  Inputs inputs_;
  std::vector<PartitionId> placement_;
  // By partition.
  std::vector<double> loads_;
  std::vector<std::vector<BlockId>> movable_blocks_;  // those that have not moved yet
  std::vector<uint32_t> block_counts_;
  std::vector<uint32_t> held_counts_;  // A source keeps its blocks until the switch.
};

}  // namespace

MovePolicy::MovePolicy(std::vector<double> block_loads, std::vector<uint32_t> max_block_counts)
    : block_loads_(std::move(block_loads)),
      max_block_counts_(std::move(max_block_counts)),
      estimators_(max_block_counts_.size()),
      estimates_(max_block_counts_.size()) {}

std::vector<double> MovePolicy::compute_partition_loads(std::span<const PartitionId> block_partitions) const {
  check_invariant(block_partitions.size() == block_loads_.size(), "one partition per block");
  const double mean_load = std::accumulate(block_loads_.begin(), block_loads_.end(), 0.0) /
                           static_cast<double>(estimators_.size());
  std::vector<double> loads(estimators_.size(), kFixedLoadShare * mean_load);
  for (BlockId block = 0; block < block_partitions.size(); ++block) {
    loads.at(block_partitions[block]) += block_loads_[block];
  }
  return loads;
}

void MovePolicy::add_step(std::span<const PartitionId> block_partitions,
                          std::span<const float> busy_seconds) {
  check_invariant(busy_seconds.size() == estimators_.size(), "one time per partition");
  const std::vector<double> loads = compute_partition_loads(block_partitions);
  std::vector<PartitionId> partitions;
  for (PartitionId partition = 0; partition < loads.size(); ++partition) {
    if (busy_seconds[partition] != 0 && std::isfinite(busy_seconds[partition] / loads[partition])) {
      partitions.push_back(partition);
    }
  }
  // The median of a few partitions would be no reference for the earlier steps.
  if (2 * partitions.size() <= loads.size()) {
    return;
  }
  const auto get_unit_seconds = [&](PartitionId partition) {
    return std::abs(busy_seconds[partition]) / loads[partition];
  };
  const double reference_seconds = compute_median_of(partitions, get_unit_seconds);
  for (const PartitionId partition : partitions) {
    const double slowdown = get_unit_seconds(partition) / reference_seconds;
    if (busy_seconds[partition] > 0) {
      estimators_[partition].add_sample(slowdown, typical_noise_);
    } else if (slowdown / kMaxLoadingSlowdown > estimates_[partition].value * (1 + typical_noise_)) {
      estimators_[partition].add_sample(slowdown / kMaxLoadingSlowdown, typical_noise_);
    }
  }
  typical_noise_ = compute_median_of(estimators_, &SlowdownEstimator::get_noise);
  std::ranges::transform(estimators_, estimates_.begin(), [&](const SlowdownEstimator& estimator) {
    return estimator.estimate_slowdown(typical_noise_);
  });
  update_slow_partitions();
}

void MovePolicy::update_slow_partitions() {
  std::vector<PartitionId> partitions;
  for (PartitionId partition = 0; partition < estimates_.size(); ++partition) {
    const SlowdownEstimate& estimate = estimates_[partition];
    if (std::ranges::binary_search(slow_partitions_, partition) ? estimate.value > kRecoveredPartitionSlowdown
                                                                : is_certainly_slow(estimate)) {
      partitions.push_back(partition);
    }
  }
  slow_partitions_ = std::move(partitions);
}

std::vector<PartitionId> MovePolicy::choose_placement(std::span<const PartitionId> block_partitions,
                                                      const LoadedBlockPredicate& is_loaded,
                                                      bool allows_loading) const {
  MovePlanner planner({block_loads_, max_block_counts_, estimates_, is_loaded}, block_partitions,
                      compute_partition_loads(block_partitions));
  std::vector<PartitionId> best_placement = planner.get_placement();
  double best_time = planner.predict_time(typical_noise_);
  const auto add_moves = [&](bool loads_blocks, double min_gain) {
    planner.make_moves(loads_blocks);
    if (const double time = planner.predict_time(typical_noise_); time < best_time * (1 - min_gain)) {
      best_placement = planner.get_placement();
      best_time = time;
    }
  };
  add_moves(/*loads_blocks=*/false, kMinFreeGain);
  if (allows_loading) {
    add_moves(/*loads_blocks=*/true, kMinLoadingGain);
  }
  return best_placement;
}

}  // namespace halograph
