#include "training/move_policy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <ranges>
#include <set>

namespace halograph {
namespace {

// Runs a job's steps on workers whose times are given, and applies the policy's moves at each keyframe.
class MoveReplay {
 public:
  static constexpr int kKeyframeInterval = 8;

  MoveReplay(uint32_t worker_count, uint32_t blocks_per_worker, uint32_t max_block_count, double noise,
             uint64_t seed = 0)
      : worker_count_(worker_count),
        blocks_per_worker_(blocks_per_worker),
        max_block_count_(max_block_count),
        policy_(std::vector<double>(size_t{worker_count} * blocks_per_worker, 1),
                std::vector(worker_count, max_block_count)),
        random_(seed),
        noise_(0, noise) {
    for (BlockId block = 0; block < worker_count * blocks_per_worker; ++block) {
      placement_.push_back(block / blocks_per_worker);
      loaded_blocks_.emplace(block, placement_.back());
    }
  }

  // Returns the mean step time, in units of that of equal workers without noise.
  double run_steps(int step_count, const std::function<double(PartitionId)>& get_slowdown) {
    constexpr double kFixedShare = 0.1;
    double total_seconds = 0;
    for (int index = 0; index < step_count; ++index) {
      std::vector<float> seconds;
      for (PartitionId partition = 0; partition < worker_count_; ++partition) {
        const double share = kFixedShare + (1 - kFixedShare) * count_blocks(partition) / blocks_per_worker_;
        seconds.push_back(static_cast<float>(share * get_slowdown(partition) * noise_(random_)));
      }
      total_seconds += std::ranges::max(seconds);
      policy_.add_step(placement_, seconds);
      if (++step_ % kKeyframeInterval == 0) {
        move_blocks();
      }
    }
    return total_seconds / step_count;
  }

  uint32_t count_blocks(PartitionId partition) const { return std::ranges::count(placement_, partition); }
  int get_move_count() const { return move_count_; }
  int count_loads() const { return static_cast<int>(loaded_blocks_.size() - placement_.size()); }
  const MovePolicy& get_policy() const { return policy_; }

 private:
  void move_blocks() {
    const auto is_loaded = [&](BlockId block, PartitionId partition) {
      return loaded_blocks_.contains({block, partition});
    };
    const std::vector<PartitionId> free_placement =
        policy_.choose_placement(placement_, is_loaded, /*allows_loading=*/false);
    const std::vector<PartitionId> placement = policy_.choose_placement(placement_, is_loaded);
    std::vector<uint32_t> held_counts(worker_count_);
    for (BlockId block = 0; block < placement.size(); ++block) {
      EXPECT_TRUE(is_loaded(block, free_placement[block]));
      ++held_counts[placement_[block]];
      if (placement[block] != placement_[block]) {
        ++held_counts[placement[block]];
        ++move_count_;
        loaded_blocks_.emplace(block, placement[block]);
      }
    }
    placement_ = placement;
    for (PartitionId partition = 0; partition < worker_count_; ++partition) {
      EXPECT_GE(count_blocks(partition), 1);
      EXPECT_LE(held_counts[partition], max_block_count_);
    }
  }

  uint32_t worker_count_;
  uint32_t blocks_per_worker_;
  uint32_t max_block_count_;
  MovePolicy policy_;
  std::mt19937_64 random_;
  std::lognormal_distribution<double> noise_;
  std::vector<PartitionId> placement_;
  std::set<std::pair<BlockId, PartitionId>> loaded_blocks_;
  int step_ = 0;
  int move_count_ = 0;
};

double get_equal_slowdown(PartitionId /*partition*/) { return 1; }

TEST(MovePolicyTest, MovesNothingBetweenEqualWorkers) {
  for (const uint32_t worker_count : {2, 3, 16, 64}) {
    for (const uint32_t blocks_per_worker : {2, 4, 8}) {
      for (const double noise : {1e-9, 0.05, 0.2}) {
        MoveReplay replay(worker_count, blocks_per_worker, 2 * blocks_per_worker, noise, worker_count);
        replay.run_steps(1000, get_equal_slowdown);
        EXPECT_EQ(replay.get_move_count(), 0) << worker_count << " " << blocks_per_worker << " " << noise;
      }
    }
  }
}

TEST(MovePolicyTest, IgnoresSinglePause) {
  for (int pause_step = 0; pause_step < 20; ++pause_step) {
    MoveReplay replay(16, 8, 12, 0.05);
    replay.run_steps(pause_step + 1, get_equal_slowdown);
    replay.run_steps(1, [](PartitionId partition) { return partition == 5 ? 50 : 1; });
    replay.run_steps(100, get_equal_slowdown);
    EXPECT_EQ(replay.get_move_count(), 0) << pause_step;
  }
}

TEST(MovePolicyTest, UnloadsSlowWorkerAtNextKeyframeAndReturnsItsBlocksWithoutLoading) {
  const auto get_slowdown = [](PartitionId partition) { return partition == 5 ? 3 : 1; };
  MoveReplay replay(16, 8, 12, 0.03);
  const double equal_seconds = replay.run_steps(100, get_equal_slowdown);
  replay.run_steps(4, get_slowdown);
  EXPECT_GT(equal_seconds / replay.run_steps(104, get_slowdown), 0.85);
  EXPECT_EQ(replay.get_policy().get_slow_partitions(), std::vector<PartitionId>{5});
  const int load_count = replay.count_loads();

  replay.run_steps(200, get_equal_slowdown);
  EXPECT_GE(replay.count_blocks(5), 7);
  EXPECT_EQ(replay.count_loads(), load_count);
  EXPECT_TRUE(replay.get_policy().get_slow_partitions().empty());
}

TEST(MovePolicyTest, UnloadsWorkerThatStopsInSomeSteps) {
  std::mt19937_64 random(1);
  const auto get_slowdown = [&](PartitionId partition) {
    return partition == 9 && random() % 3 == 0 ? 4 : 1;
  };
  MoveReplay replay(16, 8, 12, 0.05);
  replay.run_steps(64, get_slowdown);
  EXPECT_LE(replay.count_blocks(9), 3);
  EXPECT_EQ(replay.get_policy().get_slow_partitions(), std::vector<PartitionId>{9});
}

TEST(MovePolicyTest, GivesNoBlockToWorkerWithoutMemoryForIt) {
  MoveReplay replay(4, 8, 8, 0.03);
  replay.run_steps(64, [](PartitionId partition) { return partition == 0 ? 5 : 1; });
  EXPECT_EQ(replay.get_move_count(), 0);
}

// The reference gives each block in turn to the worker that would finish first, which is optimal for equal
// blocks.
TEST(MovePolicyTest, ApproachesBestPlacementForRandomSpeeds) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    const uint32_t worker_count = 2 + random() % 30;
    const uint32_t blocks_per_worker = 2 + random() % 7;
    std::vector<double> slowdowns(worker_count);
    std::ranges::generate(slowdowns, [&] { return std::uniform_real_distribution(1.0, 3.0)(random); });
    std::vector<double> times = slowdowns;
    const double block_share = 0.9 / blocks_per_worker;
    std::ranges::transform(times, times.begin(), [&](double time) { return time * (0.1 + block_share); });
    for (uint32_t block = worker_count; block < worker_count * blocks_per_worker; ++block) {
      const size_t best = std::ranges::min(std::views::iota(size_t{0}, times.size()), {}, [&](size_t index) {
        return times[index] + block_share * slowdowns[index];
      });
      times[best] += block_share * slowdowns[best];
    }
    const auto get_slowdown = [&](PartitionId partition) { return slowdowns[partition]; };
    MoveReplay replay(worker_count, blocks_per_worker, 4 * blocks_per_worker, 1e-9, seed);
    replay.run_steps(200, get_slowdown);
    const int move_count = replay.get_move_count();
    EXPECT_LT(replay.run_steps(200, get_slowdown), 1.2 * std::ranges::max(times)) << seed;
    EXPECT_EQ(replay.get_move_count(), move_count) << seed;
  }
}

TEST(MovePolicyTest, AttributesUpToHalfOfTimeToLoading) {
  const std::vector<PartitionId> placement = {0, 0, 0, 1, 1, 1, 2, 2, 2};
  for (const float seconds : {0.0F, -2.0F, -8.0F}) {
    MovePolicy policy(std::vector<double>(placement.size(), 1), {6, 6, 6});
    for (int step = 0; step < 32; ++step) {
      policy.add_step(placement, std::vector<float>{1, 1, step < 16 ? 1 : seconds});
    }
    EXPECT_EQ(policy.choose_placement(placement, [](BlockId, PartitionId) { return false; }) != placement,
              seconds < -2);
  }
}

}  // namespace
}  // namespace halograph
