#include "dataset/partition/block_placement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "dataset/partition/block_map.h"

namespace halograph {
namespace {

using testing::ElementsAre;

TEST(BlockPlacementTest, EqualBlocksAreConsecutive) {
  EXPECT_THAT(assign_blocks(std::vector<double>(7, 1), 3), ElementsAre(0, 0, 0, 1, 1, 2, 2));
}

TEST(BlockPlacementTest, OnlyTheBlocksOfALostPartitionMove) {
  EXPECT_THAT(reassign_blocks(std::vector<double>(6, 1), std::vector<PartitionId>{0, 0, 1, 1, 2, 2},
                              std::vector<PartitionTarget>{{0}, {2}}),
              ElementsAre(0, 0, 0, 1, 1, 1));
}

TEST(BlockPlacementTest, RandomPlacementsAreBalancedAndStable) {
  std::mt19937 random(61);
  const auto draw_number = [&](double low, double high) {
    return std::uniform_real_distribution(low, high)(random);
  };
  for (int round = 0; round < 500; ++round) {
    SCOPED_TRACE(round);
    std::vector<double> loads(1 + random() % 300);
    std::ranges::generate(loads, [&] { return random() % 8 == 0 ? 0 : draw_number(1, 1.1 + round % 5); });
    const uint32_t previous_count = 1 + random() % std::min<size_t>(loads.size(), 20);
    std::vector<PartitionTarget> targets(1 + random() % std::min<size_t>(loads.size(), 20));
    double total_speed = 0;
    for (int64_t index = 0; PartitionTarget & target : targets) {
      target = {index < previous_count && random() % 4 > 0 ? index : -1,
                round % 2 == 0 ? 1 : draw_number(0.3, 2)};
      total_speed += target.relative_speed;
      ++index;
    }
    const std::vector<PartitionId> partitions =
        reassign_blocks(loads, assign_blocks(loads, previous_count), targets);

    // A greedy assignment is within one block per partition of the ideal time.
    const double max_load = std::ranges::max(loads);
    const double time_bound = (std::reduce(loads.begin(), loads.end()) + targets.size() * max_load) /
                              total_speed / (1 - kMinBlockMoveGain);
    double max_time = 0;
    size_t slowest_block_count = 0;
    for (PartitionId partition = 0; partition < targets.size(); ++partition) {
      const size_t block_count = std::ranges::count(partitions, partition);
      ASSERT_GE(block_count, 1);
      double time = 0;
      for (BlockId block = 0; block < loads.size(); ++block) {
        time += partitions[block] == partition ? loads[block] / targets[partition].relative_speed : 0;
      }
      slowest_block_count = time > max_time ? block_count : slowest_block_count;
      max_time = std::max(max_time, time);
      targets[partition].previous_partition = partition;
    }
    EXPECT_TRUE(max_time <= time_bound || slowest_block_count == 1) << max_time << " > " << time_bound;
    EXPECT_EQ(reassign_blocks(loads, partitions, targets), partitions);
  }
}

TEST(BlockMapTest, PlacementKeepsTheBlockMap) {
  const PartitionMap block_map = {4, {3, 0, 1, 1, 3}};
  const PartitionMap map = place_blocks(block_map, {1, 0, 0, 1});
  EXPECT_EQ(map.partition_count, 2);
  EXPECT_THAT(map.shard_partitions, ElementsAre(1, 1, 0, 0, 1));
  EXPECT_THAT(get_partition_blocks(map, 0), ElementsAre(1, 2));
  EXPECT_EQ(get_block_map(map), block_map);
  EXPECT_EQ(place_blocks(block_map, get_block_partitions(block_map)), block_map);
}

}  // namespace
}  // namespace halograph
