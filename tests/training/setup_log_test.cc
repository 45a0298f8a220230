#include "training/setup_log.h"

#include <gmock/gmock.h>

#include <array>
#include <random>

#include "collective/block_router.h"
#include "net/memory_transport.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

// Returns all that the block receives. Each payload depends on the earlier ones, and the number of rounds on
// the placement.
std::vector<Bytes> run_setup(BlockCollective& collective) {
  const BlockId block = collective.get_block();
  const uint32_t block_count = collective.get_block_count();
  std::array sum{1.0 / (block + 1)};
  collective.sum_over_blocks(sum, TrafficClass::kSetup);
  std::vector<Bytes> payloads(block_count);
  for (BlockId receiver = 0; receiver < block_count; ++receiver) {
    payloads[receiver] = (block + receiver) % 3 == 0 ? "" : fmt::format("{} {} {}", sum[0], block, receiver);
  }
  std::vector<Bytes> received = collective.exchange_with_all(std::move(payloads), TrafficClass::kSetup);
  std::vector<BlockId> neighbors = {(block + 1) % block_count, (block + block_count - 1) % block_count};
  std::ranges::sort(neighbors);
  const uint64_t round_count =
      collective.connect_neighbors(neighbors, {.byte_count = 100, .max_worker_byte_count = 40});
  for (uint64_t round = 0; round < round_count; ++round) {
    collective.start_round(0, {fmt::format("{} {}", round, received[neighbors[1]]), received[neighbors[0]]},
                           TrafficClass::kSetup);
  }
  for (uint64_t round = 0; round < round_count; ++round) {
    std::ranges::move(collective.finish_round(0), std::back_inserter(received));
  }
  return received;
}

class SetupLogTest : public testing::TestWithParam<uint32_t> {
 protected:
  // Builds the blocks without a log.
  void start_generation(uint32_t partition_count, int64_t max_log_bytes = INT64_MAX) {
    std::vector<bool> is_missing;
    std::vector<PartitionId> block_partitions;
    for (BlockId block = 0; block < GetParam(); ++block) {
      is_missing.push_back(!logs_[block]);
      block_partitions.push_back(block % partition_count);
    }
    run_partitions_in_memory(partition_count, [&](Transport& transport) {
      BlockRouter router(transport, block_partitions);
      router.run_blocks([&](size_t index) {
        BlockCollective& collective = router.get_collective(index);
        const BlockId block = collective.get_block();
        if (is_missing[block]) {
          logs_[block] =
              SetupLog::record_setup(collective, is_missing, max_log_bytes,
                                     [&](BlockCollective& view) { results_[block] = run_setup(view); });
        } else {
          logs_[block].value().replay_setup(collective, is_missing);
        }
        // A surplus message of the set-up would be received here.
        EXPECT_THAT(
            collective.exchange_with_all(std::vector<Bytes>(GetParam(), "step"), TrafficClass::kSetup),
            testing::Each("step"));
      });
    });
  }

  void build_alone(BlockId block, bool is_cancelled = false) {
    std::vector<Bytes> payloads(GetParam());
    for (BlockId sender = 0; sender < GetParam(); ++sender) {
      logs_[sender].value().append_payloads(block, payloads[sender]);
    }
    payloads[block].clear();
    results_[block].clear();
    logs_[block] = logs_[random_() % GetParam()].value().copy_without_payloads().record_setup_alone(
        block, std::vector<ByteView>(payloads.begin(), payloads.end()), is_cancelled,
        [&](BlockCollective& view) { results_[block] = run_setup(view); });
  }

  std::vector<std::optional<SetupLog>> logs_{GetParam()};
  std::vector<std::vector<Bytes>> results_{GetParam()};
  std::mt19937 random_{GetParam()};
};

// The larger count relays payloads and sums in a tree.
INSTANTIATE_TEST_SUITE_P(BlockCounts, SetupLogTest, testing::Values(5, 131));

TEST_P(SetupLogTest, RebuiltBlocksReceiveWhatTheyDidAtFirst) {
  start_generation(GetParam());
  const std::vector<std::vector<Bytes>> expected_results = results_;
  const uint32_t signature = logs_[0].value().compute_signature();
  for (const uint32_t partition_count : {GetParam(), 2U, 1U, GetParam() - 1}) {
    for (int index = 0; index < 3; ++index) {
      build_alone(random_() % GetParam());
    }
    EXPECT_EQ(results_, expected_results);
    for (int index = 0; index < 3; ++index) {
      const BlockId block = index == 0 ? 0 : random_() % GetParam();
      logs_[block].reset();
      results_[block].clear();
    }
    start_generation(partition_count);
    EXPECT_EQ(results_, expected_results);
    EXPECT_EQ(logs_[0].value().compute_signature(), signature);
  }
}

TEST_P(SetupLogTest, LogsWithAnotherRoundCountHaveAnotherSignature) {
  start_generation(GetParam());
  const uint32_t signature = logs_[0].value().compute_signature();
  std::ranges::fill(logs_, std::nullopt);
  start_generation(1);
  EXPECT_NE(logs_[0].value().compute_signature(), signature);
}

TEST_P(SetupLogTest, LogsAboveTheLimitAreDiscarded) {
  start_generation(2, /*max_log_bytes=*/16);
  EXPECT_TRUE(std::ranges::none_of(logs_, &std::optional<SetupLog>::has_value));
}

TEST_P(SetupLogTest, CancelledSetupEnds) {
  start_generation(2);
  EXPECT_THAT([&] { build_alone(1, /*is_cancelled=*/true); }, throws_error(ErrorCode::kAborted, "block 1"));
}

}  // namespace
}  // namespace halograph
