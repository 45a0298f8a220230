#include "collective/block_router.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <numeric>
#include <random>

#include "common/arithmetic.h"
#include "common/random.h"
#include "common/scope_exit.h"
#include "net/memory_transport.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

constexpr TrafficClass kTraffic = TrafficClass::kBoundary;

std::vector<PartitionId> draw_placement(uint32_t block_count, uint32_t partition_count, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<PartitionId> block_partitions;
  block_partitions.reserve(block_count);
  for (BlockId block = 0; block < block_count; ++block) {
    block_partitions.push_back(block < partition_count ? block : random() % partition_count);
  }
  std::ranges::shuffle(block_partitions, random);
  return block_partitions;
}

void run_blocks(const std::vector<PartitionId>& block_partitions,
                const std::function<void(BlockCollective&)>& body) {
  run_partitions_in_memory(std::ranges::max(block_partitions) + 1, [&](Transport& transport) {
    BlockRouter router(transport, block_partitions);
    router.run_blocks([&](size_t index) { body(router.get_collective(index)); });
  });
}

// Two thirds are empty.
Bytes make_payload(uint64_t round, BlockId source, BlockId destination) {
  const uint64_t hash = hash_keys(round, source, destination);
  return hash % 3 > 0 ? Bytes() : fmt::format("{} {} {}{:>{}}", round, source, destination, "", hash % 200);
}

std::vector<Bytes> make_payloads(uint64_t round, BlockId block, std::span<const BlockId> others,
                                 bool is_sender) {
  std::vector<Bytes> payloads;
  for (const BlockId other : others) {
    payloads.push_back(is_sender ? make_payload(round, block, other) : make_payload(round, other, block));
  }
  return payloads;
}

void exchange_rounds(BlockCollective& collective, uint64_t seed) {
  const BlockId block = collective.get_block();
  std::vector<BlockId> blocks(collective.get_block_count());
  std::iota(blocks.begin(), blocks.end(), 0);
  EXPECT_EQ(collective.exchange_with_all(make_payloads(0, block, blocks, true), kTraffic),
            make_payloads(0, block, blocks, false));
  std::erase_if(blocks, [&](BlockId other) {
    return other == block || hash_keys(seed, std::min(block, other), std::max(block, other)) % 4 < seed % 4;
  });
  collective.connect_neighbors(blocks, {.byte_count = 100});
  const auto finish_sparse_round = [&](uint8_t tag, uint64_t round) {
    const std::vector<Bytes> expected = make_payloads(round, block, blocks, false);
    EXPECT_EQ(collective.finish_sparse_round(tag, [&](size_t index) { return !expected[index].empty(); }),
              expected);
  };
  collective.start_sparse_round(1, make_payloads(1, block, blocks, true), kTraffic);
  collective.start_round(2, make_payloads(2, block, blocks, true), kTraffic);
  collective.start_sparse_round(1, make_payloads(3, block, blocks, true), kTraffic, {3, 1});
  std::array<double, 2> sums = {1, static_cast<double>(block)};
  collective.sum_over_blocks(sums, kTraffic);
  EXPECT_EQ(sums[0], collective.get_block_count());
  EXPECT_EQ(sums[1], sums[0] * (sums[0] - 1) / 2);
  // Each block's bit is in one of the values.
  constexpr uint32_t kBitsPerValue = 16;
  std::vector<float> bits(divide_rounding_up(collective.get_block_count(), kBitsPerValue));
  std::vector<float> all_bits = bits;
  for (BlockId other = 0; other < collective.get_block_count(); ++other) {
    all_bits[other / kBitsPerValue] += static_cast<float>(1U << other % kBitsPerValue);
  }
  bits[block / kBitsPerValue] = static_cast<float>(1U << block % kBitsPerValue);
  collective.start_summing_round(3, make_payloads(4, block, blocks, true), bits, kTraffic);
  EXPECT_EQ(collective.finish_round(2), make_payloads(2, block, blocks, false));
  finish_sparse_round(1, 1);
  finish_sparse_round(1, 3);
  finish_sparse_round(3, 4);
  EXPECT_EQ(bits, all_bits);
}

TEST(BlockRouterTest, OverlappingRoundsArriveUnderAnyPlacement) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    const uint32_t block_count = 1 + hash_keys(seed, 1) % 24;
    const uint32_t partition_count = 1 + hash_keys(seed, 2) % block_count;
    run_blocks(draw_placement(block_count, partition_count, seed),
               [&](BlockCollective& collective) { exchange_rounds(collective, seed); });
  }
}

TEST(BlockRouterTest, RelayedRoundsArrive) {
  run_blocks(draw_placement(170, 120, 1), [&](BlockCollective& collective) {
    exchange_rounds(collective, 0);
    EXPECT_TRUE(collective.is_relayed());
  });
}

TEST(BlockRouterTest, RoundsArriveWhileTheSlowPartitionsChange) {
  constexpr uint32_t kPartitionCount = 20;
  const std::vector<PartitionId> block_partitions = draw_placement(50, kPartitionCount, 1);
  run_partitions_in_memory(kPartitionCount, [&](Transport& transport) {
    BlockRouter router(transport, block_partitions, RoutePlan{.hop_count = 2, .max_relayed_bytes = 500});
    for (uint64_t seed = 0; seed < 8; ++seed) {
      std::vector<PartitionId> slow_partitions(kPartitionCount);
      std::iota(slow_partitions.begin(), slow_partitions.end(), 0);
      std::erase_if(slow_partitions,
                    [&](PartitionId partition) { return hash_keys(seed, partition) % 4 > 0; });
      router.set_slow_partitions(slow_partitions);
      router.run_blocks([&](size_t index) { exchange_rounds(router.get_collective(index), seed); });
      EXPECT_TRUE(router.get_route_plan().gateways.empty());
    }
  });
}

TEST(BlockRouterTest, AMultipleOfAnAgreedLoadNeedsNoMessage) {
  run_partitions_in_memory(2, [&](Transport& transport) {
    BlockRouter router(transport);
    const std::array<BlockId, 1> neighbors = {1 - transport.get_partition()};
    BlockCollective& collective = router.get_collective();
    const uint64_t byte_count = transport.get_partition() == 0 ? 100 : 300;
    EXPECT_EQ(
        collective.connect_neighbors(neighbors, {.byte_count = byte_count, .max_worker_byte_count = 100}), 2);
    const TrafficCounts sent_counts = transport.get_sent_byte_counts();
    for (const double factor : {4.0, 0.5}) {
      EXPECT_EQ(collective.connect_neighbors(neighbors,
                                             {.max_worker_byte_count = 100, .byte_count_factor = factor}),
                2 * factor);
    }
    EXPECT_EQ(transport.get_sent_byte_counts(), sent_counts);
  });
}

TEST(BlockRouterTest, PayloadsWithinAWorkerAreNotSent) {
  run_partitions_in_memory(2, [](Transport& transport) {
    BlockRouter router(transport, {0, 0, 1, 1});
    router.run_blocks([&](size_t index) {
      BlockCollective& collective = router.get_collective(index);
      collective.connect_neighbors(std::array{collective.get_block() ^ 1U}, {});
      collective.start_round(0, {"rows"}, kTraffic);
      EXPECT_EQ(collective.finish_round(0), std::vector<Bytes>{"rows"});
    });
    EXPECT_EQ(transport.get_sent_byte_counts()[static_cast<size_t>(kTraffic)], 0);
  });
}

TEST(BlockRouterTest, ExceptionOfAnyBlockUnwindsTheOthers) {
  const std::vector<PartitionId> block_partitions = {0, 0, 0, 1, 1};
  for (BlockId failing_block = 0; failing_block < block_partitions.size(); ++failing_block) {
    for (int failing_call = 0; failing_call <= 2; ++failing_call) {
      std::atomic<int> active_count = 0;
      const auto body = [&](BlockCollective& collective) {
        ++active_count;
        const ScopeExit end_block([&] { --active_count; });
        for (int call = 0; call < 2 || (call == failing_call && collective.get_block() == failing_block);
             ++call) {
          if (call == failing_call && collective.get_block() == failing_block) {
            throw_error(ErrorCode::kCorruption, "injected error");
          }
          std::array<double, 1> values = {1};
          collective.sum_over_blocks(values, kTraffic);
        }
      };
      EXPECT_THAT([&] { run_blocks(block_partitions, body); },
                  throws_error(ErrorCode::kCorruption, "injected error"));
      EXPECT_EQ(active_count, 0);
    }
  }
}

TEST(BlockRouterTest, RefusesBlocksThatMakeDifferentCalls) {
  for (const BlockId calling_block : {0, 1}) {
    const auto body = [&](BlockCollective& collective) {
      if (collective.get_block() == calling_block) {
        collective.connect_neighbors({}, {});
      }
    };
    EXPECT_THAT([&] { run_blocks({0, 0}, body); },
                throws_error(ErrorCode::kInternal, "same collective calls"));
  }
}

}  // namespace
}  // namespace halograph
