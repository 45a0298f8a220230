#include "training/automatic_blocks.h"

#include <gtest/gtest.h>

#include <cmath>

namespace halograph {
namespace {

// The halo grows by `halo_growth` rows per node whenever the blocks double.
int64_t choose_blocks(uint64_t node_count, uint32_t worker_count, const JobConfig& config = {.threads = 1},
                      double halo_growth = 0, uint64_t pair_count = 0) {
  DatasetInfo dataset;
  dataset.node_count = node_count;
  dataset.edge_count = 18 * node_count;
  dataset.pair_count = pair_count;
  return choose_automatic_blocks(dataset, config, worker_count, [&](uint32_t block_count) {
    return (0.3 + halo_growth * std::log2(block_count)) * static_cast<double>(node_count);
  });
}

TEST(AutomaticBlocksTest, WideJobsGetFewerBlocksPerWorker) {
  EXPECT_EQ(choose_blocks(20'000'000, 16), 128);
  EXPECT_EQ(choose_blocks(20'000'000, 64), 256);
  EXPECT_EQ(choose_blocks(20'000'000, 254), 508);
  EXPECT_EQ(choose_blocks(1'000'000'000, 250), 1000);
  EXPECT_EQ(choose_blocks(1'000'000'000, 501), 0);
}

TEST(AutomaticBlocksTest, SmallJobsAndJobsWithoutMovesKeepOneBlockPerWorker) {
  EXPECT_EQ(choose_blocks(999'999, 2), 0);
  EXPECT_EQ(choose_blocks(1'000'000, 2), 16);
  EXPECT_EQ(choose_blocks(1'000'000, 32), 0);
  EXPECT_EQ(choose_blocks(1'000'000, 2, {.threads = 16}), 0);
  EXPECT_EQ(choose_blocks(20'000'000, 1), 0);
  EXPECT_EQ(choose_blocks(20'000'000, 16, {.steps = 0, .threads = 1}), 0);
  JobConfig background = {.threads = 1};
  background.exchange = "background";
  EXPECT_EQ(choose_blocks(20'000'000, 16, background), 0);
}

TEST(AutomaticBlocksTest, GrowingHaloAndPairsLimitTheBlocks) {
  EXPECT_EQ(choose_blocks(20'000'000, 16, {.threads = 1}, /*halo_growth=*/0.05), 64);
  EXPECT_EQ(choose_blocks(20'000'000, 16, {.threads = 1}, /*halo_growth=*/0.15), 32);
  EXPECT_EQ(choose_blocks(20'000'000, 16, {.threads = 1}, /*halo_growth=*/0.5), 0);
  EXPECT_EQ(choose_blocks(20'000'000, 16, {.threads = 1}, /*halo_growth=*/0, /*pair_count=*/1), 32);
}

}  // namespace
}  // namespace halograph
