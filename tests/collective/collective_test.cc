#include <gmock/gmock.h>

#include <array>
#include <numeric>
#include <set>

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
      EXPECT_LE(transport.get_sent_byte_counts()[static_cast<size_t>(TrafficClass::kAllReduce)],
                3 * sizeof(float) * value_count + (64 << 10));
    };
    run_partitions_in_memory(GetParam(), reduce_values);
    EXPECT_THAT(results, testing::Each(results[0]));
    for (size_t index = 0; index < value_count; ++index) {
      double expected = 0;
      for (PartitionId partition = 0; partition < GetParam(); ++partition) {
        expected += get_term(partition, index);
      }
      ASSERT_NEAR(results[0][index], expected, 1e-4);
    }
  }
}

// Sums 64-bit integers, and keeps the upper half of each sum.
ReductionOperator make_narrowing_sum() {
  const auto add_terms = [](ByteView terms, std::span<char> partials) {
    for (size_t index = 0; index < terms.size() / sizeof(uint64_t); ++index) {
      reinterpret_cast<uint64_t*>(partials.data())[index] +=
          reinterpret_cast<const uint64_t*>(terms.data())[index];
    }
  };
  const auto narrow_sums = [](ByteView partials, std::span<char> results) {
    for (size_t index = 0; index < results.size() / sizeof(uint32_t); ++index) {
      reinterpret_cast<uint32_t*>(results.data())[index] =
          reinterpret_cast<const uint64_t*>(partials.data())[index] >> 32;
    }
  };
  return {sizeof(uint64_t), sizeof(uint32_t), add_terms, narrow_sums};
}

TEST_P(CollectiveTest, AllReduceMergesEveryTermOnceAndFinishesCompleteSumsInEveryShape) {
  for (const size_t value_count : {0, 3, 5'301}) {
    std::vector<uint32_t> expected(value_count);
    for (size_t index = 0; index < value_count; ++index) {
      uint64_t sum = 0;
      for (PartitionId partition = 0; partition < GetParam(); ++partition) {
        sum += hash_keys(2, partition, index);
      }
      expected[index] = sum >> 32;
    }
    std::vector<PartitionId> slow_partitions;
    for (PartitionId partition = 0; partition < GetParam(); ++partition) {
      if (hash_keys(value_count, partition) % 3 == 0) {
        slow_partitions.push_back(partition);
      }
    }
    run_partitions_in_memory(GetParam(), [&](Transport& transport) {
      for (const ReductionShape shape :
           {ReductionShape{}, {2, 1}, {7, 100'000}, {3, 1, slow_partitions}, {16, 1, slow_partitions}}) {
        Bytes partials;
        for (size_t index = 0; index < value_count; ++index) {
          ByteWriter(partials).write_value<uint64_t>(hash_keys(2, transport.get_partition(), index));
        }
        Bytes results(value_count * sizeof(uint32_t), 0);
        all_reduce(transport, make_narrowing_sum(), partials, results, TrafficClass::kAllReduce, shape);
        EXPECT_TRUE(results == view_bytes(expected));
      }
    });
  }
}

// The bytes that each partition sends in one all-reduce, ascending, in units of the vector's size.
std::vector<double> measure_sent_vectors(uint32_t partition_count, size_t value_count) {
  std::vector<double> sent_vectors(partition_count);
  run_partitions_in_memory(partition_count, [&](Transport& transport) {
    std::vector<float> values(value_count);
    all_reduce(transport, values, TrafficClass::kAllReduce);
    sent_vectors[transport.get_partition()] =
        static_cast<double>(transport.get_sent_byte_counts()[static_cast<size_t>(TrafficClass::kAllReduce)]) /
        static_cast<double>(view_bytes(values).size());
  });
  std::ranges::sort(sent_vectors);
  return sent_vectors;
}

TEST(AllReduceTest, SpreadsALargeVectorOverAllLinksAndSendsASmallOneAlongATree) {
  for (const uint32_t partition_count : {3, 16, 17, 64, 131}) {
    EXPECT_LE(measure_sent_vectors(partition_count, 100'000).back(), 3);
  }
  const std::vector<double> tree = measure_sent_vectors(64, 3'000);
  EXPECT_EQ(std::ranges::count(tree, 1.0), 60);
  EXPECT_EQ(tree.back(), 18);
}

TEST(AllReduceTest, ASlowPartitionSendsOnlyItsOwnTerms) {
  const std::vector<PartitionId> slow_partitions = {0, 1, 5, 16, 40, 63};
  for (const size_t value_count : {3'000, 100'000}) {
    run_partitions_in_memory(64, [&](Transport& transport) {
      Bytes partials(value_count * sizeof(uint64_t), 0);
      Bytes results(value_count * sizeof(uint32_t), 0);
      all_reduce(transport, make_narrowing_sum(), partials, results, TrafficClass::kAllReduce,
                 {.slow_partitions = slow_partitions});
      if (std::ranges::binary_search(slow_partitions, transport.get_partition())) {
        EXPECT_EQ(transport.get_sent_byte_counts()[static_cast<size_t>(TrafficClass::kAllReduce)],
                  partials.size());
      }
    });
  }
}

Bytes make_round_payload(PartitionId source, PartitionId destination, int round) {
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
    AllToAll all_to_all(transport, neighbors,
                        agree_on_round_size(transport, neighbors.size(), 1000, /*is_single_use=*/false));
    EXPECT_EQ(all_to_all.is_relayed(), GetParam() > 32);
    constexpr std::array<uint8_t, 3> kTags = {1, 2, 1};
    for (const int round : {0, 1, 2}) {
      std::vector<Bytes> payloads(neighbors.size());
      std::ranges::transform(neighbors, payloads.begin(), [&](PartitionId neighbor) {
        return make_round_payload(partition, neighbor, round);
      });
      all_to_all.start_round(kTags[round], payloads, TrafficClass::kBoundary);
    }
    for (const int round : {1, 0, 2}) {
      const std::vector<Bytes> payloads = all_to_all.finish_round(kTags[round]);
      for (size_t index = 0; index < neighbors.size(); ++index) {
        EXPECT_EQ(payloads.at(index), make_round_payload(neighbors[index], partition, round));
      }
    }
  });
}

std::vector<PartitionId> list_other_partitions(const Transport& transport) {
  std::vector<PartitionId> others(transport.get_partition_count());
  std::iota(others.begin(), others.end(), 0);
  others.erase(others.begin() + transport.get_partition());
  return others;
}

TEST_P(CollectiveTest, PairedRoundsDeliverPayloadsInsideAndOutsideThePairing) {
  const auto make_sparse_payload = [](Pairing pairing, PartitionId source, PartitionId destination) {
    const bool is_sent =
        pairing.contains_pair(source, destination) || hash_keys(source, destination) % 30 == 0;
    return is_sent ? make_round_payload(source, destination, static_cast<int>(pairing.residue)) : "";
  };
  const std::vector<Pairing> pairings = {{8, 0}, {8, 3}, {1, 0}, {5, 4}, {5, 4}, {300, 7}};
  run_partitions_in_memory(GetParam(), [&](Transport& transport) {
    const PartitionId partition = transport.get_partition();
    const std::vector<PartitionId> others = list_other_partitions(transport);
    AllToAll all_to_all(transport, others, RoundSize{static_cast<double>(others.size()), 1000});
    for (const Pairing pairing : pairings) {
      std::vector<Bytes> payloads(others.size());
      std::ranges::transform(others, payloads.begin(), [&](PartitionId other) {
        return make_sparse_payload(pairing, partition, other);
      });
      all_to_all.start_sparse_round(2, payloads, TrafficClass::kBoundary, pairing);
    }
    for (const Pairing pairing : pairings) {
      std::vector<Bytes> expected(others.size());
      std::ranges::transform(others, expected.begin(), [&](PartitionId other) {
        return make_sparse_payload(pairing, other, partition);
      });
      EXPECT_EQ(all_to_all.finish_sparse_round(2, [&](size_t index) { return !expected[index].empty(); }),
                expected);
    }
  });
}

// Partition 0 can finish only if all others forward its payloads while they wait in the all-reduce.
TEST(AllToAllTest, RelaysWhileWaitingInAnAllReduce) {
  run_partitions_in_memory(131, [&](Transport& transport) {
    const std::vector<PartitionId> others = list_other_partitions(transport);
    AllToAll all_to_all(transport, others, RoundSize{static_cast<double>(others.size()), 1000});
    ASSERT_TRUE(all_to_all.is_relayed());
    const std::vector<Bytes> payloads(others.size(), "rows");
    std::vector<float> values(1);
    all_to_all.start_round(0, payloads, TrafficClass::kBoundary);
    if (transport.get_partition() != 0) {
      all_reduce(transport, values, TrafficClass::kAllReduce);
    }
    EXPECT_EQ(all_to_all.finish_round(0), payloads);
    if (transport.get_partition() == 0) {
      all_reduce(transport, values, TrafficClass::kAllReduce);
    }
  });
}

void check_routes(uint32_t partition_count, Pairing pairing, size_t hop_count) {
  std::vector<RelayRoute> routes;
  routes.reserve(partition_count);
  for (PartitionId partition = 0; partition < partition_count; ++partition) {
    routes.emplace_back(partition, partition_count, pairing, hop_count);
  }
  for (size_t hop_index = 0; hop_index < hop_count; ++hop_index) {
    std::set<std::pair<PartitionId, PartitionId>> sent_messages;
    std::set<std::pair<PartitionId, PartitionId>> expected_messages;
    for (PartitionId partition = 0; partition < partition_count; ++partition) {
      for (const PartitionId receiver : routes[partition].get_hops()[hop_index].receivers) {
        sent_messages.emplace(partition, receiver);
      }
      for (const PartitionId sender : routes[partition].get_hops()[hop_index].senders) {
        expected_messages.emplace(sender, partition);
      }
    }
    ASSERT_EQ(sent_messages, expected_messages);
  }
  for (uint32_t pair = 0; pair < partition_count * partition_count; ++pair) {
    const PartitionId source = pair / partition_count;
    const PartitionId destination = pair % partition_count;
    PartitionId holder = source;
    for (size_t hop_index = 0; hop_index < hop_count && pairing.contains_pair(source, destination);
         ++hop_index) {
      const PartitionId next_holder = routes[holder].find_next_holder(hop_index, source, destination);
      ASSERT_TRUE(next_holder == holder ||
                  std::ranges::count(routes[holder].get_hops()[hop_index].receivers, next_holder) == 1);
      holder = next_holder;
    }
    ASSERT_EQ(holder, pairing.contains_pair(source, destination) ? destination : source);
  }
}

TEST(RelayRouteTest, EveryPathEndsAtItsDestinationAndEveryMessageIsExpected) {
  for (uint32_t partition_count = 8; partition_count < 70; ++partition_count) {
    for (const Pairing pairing : {Pairing{1, 0}, {3, 1}, {8, 0}, {8, 5}}) {
      check_routes(partition_count, pairing, 2);
      check_routes(partition_count, pairing, 3);
    }
  }
  check_routes(998, {8, 3}, 3);
}

TEST(RelayRouteTest, APairingHalvesTheMessagesOfAThousandPartitions) {
  const auto count_messages = [](Pairing pairing) {
    const RelayRoute route(17, 1000, pairing, 3);
    size_t message_count = 0;
    for (const RelayRoute::Hop& hop : route.get_hops()) {
      message_count += hop.receivers.size();
    }
    return message_count;
  };
  EXPECT_EQ(count_messages({}), 27);
  EXPECT_EQ(count_messages({8, 3}), 13);
}

TEST(AllToAllTest, SparseRoundsSendNoMessageForAnEmptyPayload) {
  run_partitions_in_memory(2, [&](Transport& transport) {
    AllToAll all_to_all(transport, {1 - transport.get_partition()}, RoundSize{1, 10});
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
      payloads.push_back(make_round_payload(transport.get_partition(), other, 0));
      expected.push_back(make_round_payload(other, transport.get_partition(), 0));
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
