#include "training/setup_log.h"

#include <gmock/gmock.h>

#include <array>
#include <numeric>
#include <random>
#include <set>

#include "collective/block_router.h"
#include "net/memory_transport.h"
#include "net/subset_transport.h"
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
  void build_all_blocks(uint32_t partition_count, int64_t max_log_bytes = INT64_MAX) {
    run_blocks(GetParam(), partition_count, [&](BlockCollective& collective) {
      const BlockId block = collective.get_block();
      logs_[block] = SetupLog::record_setup(
          collective, max_log_bytes, [&](BlockCollective& view) { results_[block] = run_setup(view); });
    });
  }

  // The builders are all partitions but the first.
  void run_blocks(uint32_t block_count, uint32_t builder_count,
                  const std::function<void(BlockCollective&)>& body) {
    std::vector<PartitionId> block_builders;
    for (BlockId block = 0; block < block_count; ++block) {
      block_builders.push_back(block % builder_count);
    }
    std::vector<PartitionId> members(builder_count);
    std::iota(members.begin(), members.end(), 1);
    run_partitions_in_memory(builder_count + 1, [&](Transport& transport) {
      if (transport.get_partition() > 0) {
        SubsetTransport builders(transport, members);
        BlockRouter router(builders, block_builders);
        router.run_blocks([&](size_t index) { body(router.get_collective(index)); });
      }
      // A surplus message of the set-up would be received here.
      EXPECT_THAT(
          exchange_with_all(transport, std::vector<Bytes>(builder_count + 1, "step"), TrafficClass::kSetup),
          testing::Each("step"));
    });
  }

  void rebuild_blocks(const std::vector<BlockId>& blocks, uint32_t builder_count, bool is_cancelled = false) {
    const SetupLog calls = SetupLog::parse_calls(logs_[random_() % GetParam()].value().serialize_calls());
    std::vector payloads(blocks.size(), std::vector<Bytes>(GetParam()));
    for (const BlockId block : blocks) {
      logs_[block].reset();
      results_[block].clear();
    }
    for (BlockId sender = 0; sender < GetParam(); ++sender) {
      for (size_t index = 0; logs_[sender] && index < blocks.size(); ++index) {
        logs_[sender].value().append_payloads(blocks[index], payloads[index][sender]);
      }
    }
    run_blocks(blocks.size(), builder_count, [&](BlockCollective& builders) {
      const std::vector<Bytes>& own_payloads = payloads[builders.get_block()];
      const BlockId block = blocks[builders.get_block()];
      logs_[block] = calls.repeat_setup(
          builders, blocks, std::vector<ByteView>(own_payloads.begin(), own_payloads.end()), is_cancelled,
          [&](BlockCollective& view) { results_[block] = run_setup(view); });
    });
  }

  std::vector<std::optional<SetupLog>> logs_{GetParam()};
  std::vector<std::vector<Bytes>> results_{GetParam()};
  std::mt19937 random_{GetParam()};
};

// The larger count relays payloads and sums in a tree.
INSTANTIATE_TEST_SUITE_P(BlockCounts, SetupLogTest, testing::Values(5, 131));

TEST_P(SetupLogTest, RebuiltBlocksReceiveWhatTheyDidAtFirst) {
  build_all_blocks(GetParam());
  const std::vector<std::vector<Bytes>> expected_results = results_;
  const uint32_t signature = logs_[0].value().compute_signature();
  for (const uint32_t missing_count : {1U, 2U, 3U, GetParam() / 2, GetParam() - 1, 1U}) {
    std::set<BlockId> blocks;
    while (blocks.size() < missing_count) {
      blocks.insert(random_() % GetParam());
    }
    rebuild_blocks({blocks.begin(), blocks.end()}, /*builder_count=*/1 + random_() % missing_count);
    EXPECT_EQ(results_, expected_results);
    EXPECT_EQ(logs_[0].value().compute_signature(), signature);
  }
}

TEST_P(SetupLogTest, LogsWithAnotherRoundCountHaveAnotherSignature) {
  build_all_blocks(GetParam());
  const uint32_t signature = logs_[0].value().compute_signature();
  std::ranges::fill(logs_, std::nullopt);
  build_all_blocks(1);
  EXPECT_NE(logs_[0].value().compute_signature(), signature);
}

TEST_P(SetupLogTest, LogsAboveTheLimitAreDiscarded) {
  build_all_blocks(2, /*max_log_bytes=*/16);
  EXPECT_TRUE(std::ranges::none_of(logs_, &std::optional<SetupLog>::has_value));
}

TEST_P(SetupLogTest, CancelledSetupEnds) {
  build_all_blocks(2);
  EXPECT_THAT([&] { rebuild_blocks({1}, 1, /*is_cancelled=*/true); },
              throws_error(ErrorCode::kAborted, "block 1"));
}

}  // namespace
}  // namespace halograph
