#include <gmock/gmock.h>

#include <array>

#include "collective/all_reduce.h"
#include "collective/all_to_all.h"
#include "common/random.h"
#include "net/memory_transport.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

class CollectiveTest : public testing::TestWithParam<uint32_t> {};

INSTANTIATE_TEST_SUITE_P(PartitionCounts, CollectiveTest, testing::Values(1, 2, 3, 16, 17, 37, 64, 131, 263));

TEST_P(CollectiveTest, AllReduceGivesEveryPartitionTheSameAccurateSums) {
  const auto get_term = [](PartitionId partition, size_t index) {
    return convert_to_unit_interval(hash_keys(1, partition, index)) - 0.5F;
  };
  for (const size_t value_count : {0, 1, 7, 20'011}) {
    std::vector<std::vector<float>> results(GetParam(), std::vector<float>(value_count));
    const auto reduce_values = [&](Transport& transport) {
      std::vector<float>& values = results[transport.get_partition()];
      for (size_t index = 0; index < value_count; ++index) {
        values[index] = get_term(transport.get_partition(), index);
      }
      all_reduce(transport, values, TrafficClass::kAllReduce);
      if (!transport.is_single_host()) {
        EXPECT_LE(transport.get_sent_byte_counts()[static_cast<size_t>(TrafficClass::kAllReduce)],
                  3 * sizeof(float) * value_count + (64 << 10));
      }
    };
    run_partitions_in_memory(GetParam(), reduce_values, /*is_single_host=*/false);
    const std::vector<float> network_result = results[0];
    EXPECT_THAT(results, testing::Each(network_result));
    run_partitions_in_memory(GetParam(), reduce_values, /*is_single_host=*/true);
    EXPECT_THAT(results, testing::Each(network_result));
    for (size_t index = 0; index < value_count; ++index) {
      double expected = 0;
      for (PartitionId partition = 0; partition < GetParam(); ++partition) {
        expected += get_term(partition, index);
      }
      ASSERT_NEAR(results[0][index], expected, 1e-4);
    }
  }
}

Bytes make_payload(PartitionId source, PartitionId destination, int round) {
  return hash_keys(round, source, destination) % 5 == 0 ? ""
                                                        : fmt::format("{}>{}#{}", source, destination, round);
}

TEST_P(CollectiveTest, OverlappingRoundsDeliverEachPayloadToItsNeighbor) {
  run_partitions_in_memory(GetParam(), [&](Transport& transport) {
    const PartitionId partition = transport.get_partition();
    std::vector<PartitionId> neighbors;
    for (PartitionId other = 0; other < GetParam(); ++other) {
      if (other != partition && (other + partition) % 11 != 0) {
        neighbors.push_back(other);
      }
    }
    AllToAll all_to_all(transport, neighbors, 1000);
    EXPECT_EQ(all_to_all.is_relayed(), GetParam() > 128);
    constexpr std::array<uint8_t, 3> kTags = {1, 2, 1};
    for (const int round : {0, 1, 2}) {
      std::vector<Bytes> payloads(neighbors.size());
      std::ranges::transform(neighbors, payloads.begin(),
                             [&](PartitionId neighbor) { return make_payload(partition, neighbor, round); });
      all_to_all.start_round(kTags[round], payloads, TrafficClass::kBoundary);
    }
    for (const int round : {1, 0, 2}) {
      const std::vector<Bytes> payloads = all_to_all.finish_round(kTags[round]);
      for (size_t index = 0; index < neighbors.size(); ++index) {
        EXPECT_EQ(payloads.at(index), make_payload(neighbors[index], partition, round));
      }
    }
  });
}

TEST(AllToAllTest, SparseRoundsSendNoMessageForAnEmptyPayload) {
  run_partitions_in_memory(2, [&](Transport& transport) {
    AllToAll all_to_all(transport, {1 - transport.get_partition()}, 10);
    for (const Bytes payload : {"", "rows", ""}) {
      all_to_all.start_sparse_round(0, {payload}, TrafficClass::kBoundary);
    }
    for (const Bytes payload : {"", "rows", ""}) {
      EXPECT_THAT(all_to_all.finish_sparse_round(0, [&](size_t /*index*/) { return !payload.empty(); }),
                  testing::ElementsAre(payload));
    }
  });
}

TEST_P(CollectiveTest, ExchangeWithAllTransposesThePayloads) {
  run_partitions_in_memory(GetParam(), [&](Transport& transport) {
    std::vector<Bytes> payloads;
    std::vector<Bytes> expected;
    for (PartitionId other = 0; other < GetParam(); ++other) {
      payloads.push_back(make_payload(transport.get_partition(), other, 0));
      expected.push_back(make_payload(other, transport.get_partition(), 0));
    }
    EXPECT_EQ(exchange_with_all(transport, payloads, TrafficClass::kSetup), expected);
  });
}

TEST(AllReduceTest, RefusesVectorsOfDifferentLengths) {
  const auto reduce_values = [](Transport& transport) {
    std::vector<double> values(1 + transport.get_partition());
    all_reduce(transport, values, TrafficClass::kAllReduce);
  };
  EXPECT_THAT([&] { run_partitions_in_memory(2, reduce_values); },
              throws_error(ErrorCode::kCorruption, "bytes"));
}

}  // namespace
}  // namespace halograph
