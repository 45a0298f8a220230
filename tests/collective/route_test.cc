// No payload depends on the route, and the route follows the network's costs.
#include <future>
#include <list>
#include <numeric>

#include "collective/all_to_all.h"
#include "collective/fast_relay_route.h"
#include "collective/reproducible_sum.h"
#include "common/random.h"
#include "net/forwarding_transport.h"
#include "net/memory_transport.h"
#include "net/peer_mesh.h"
#include "tests/net/disconnecting_network.h"
#include "tests/net/network_fixture.h"

namespace halograph {
namespace {

constexpr size_t kMaxPayloadBytes = 60;

RoutePlan draw_plan(uint64_t seed, uint32_t partition_count) {
  RoutePlan plan = {.hop_count = 1 + hash_keys(seed, 0) % kMaxHopCount,
                    .max_relayed_bytes = hash_keys(seed, 1) % (3 * kMaxPayloadBytes / 2)};
  for (PartitionId partition = 0; partition < partition_count && hash_keys(seed, 2) % 2 == 0; ++partition) {
    const uint64_t hash = hash_keys(seed, 3, partition);
    const bool is_gateway = partition == 0 || hash % 3 == 0;
    plan.gateways.push_back(is_gateway ? partition : plan.gateways[convert_to_index(hash, partition)]);
  }
  return plan;
}

// At most half of the partitions, and none for every third seed.
std::vector<PartitionId> draw_slow_partitions(uint64_t seed, uint32_t partition_count) {
  std::vector<PartitionId> partitions;
  for (PartitionId partition = 0; partition < partition_count; ++partition) {
    if (hash_keys(seed, 6, partition) % 4 < seed % 3 && 2 * partitions.size() + 2 <= partition_count) {
      partitions.push_back(partition);
    }
  }
  return partitions;
}

bool are_neighbors(uint64_t seed, PartitionId first, PartitionId second) {
  return first != second && hash_keys(seed, std::min(first, second), std::max(first, second)) % 8 != 0;
}

// Starts seven rounds of every kind before it finishes any, and compares what they deliver with what was
// sent.
void check_rounds(Transport& transport, uint64_t seed) {
  const PartitionId partition = transport.get_partition();
  std::vector<PartitionId> neighbors;
  for (PartitionId other = 0; other < transport.get_partition_count(); ++other) {
    if (are_neighbors(seed, partition, other)) {
      neighbors.push_back(other);
    }
  }
  const auto make_payloads = [&](int round, bool is_sender) {
    std::vector<Bytes> payloads;
    for (const PartitionId neighbor : neighbors) {
      const uint64_t hash =
          hash_keys(seed, round, is_sender ? partition : neighbor, is_sender ? neighbor : partition);
      payloads.emplace_back(hash % 4 == 0 ? 0 : convert_to_index(hash, kMaxPayloadBytes),
                            static_cast<char>(hash >> 8));
    }
    return payloads;
  };
  const auto get_tag = [&](int round) { return static_cast<uint8_t>(hash_keys(seed, round, 4) % 2); };
  const auto get_modulus = [&](int round) { return static_cast<uint32_t>(hash_keys(seed, round, 5) % 4); };

  const uint32_t partition_count = transport.get_partition_count();
  AllToAll all_to_all(transport, neighbors,
                      avoid_slow_relays(draw_plan(seed, partition_count), partition_count,
                                        draw_slow_partitions(seed, partition_count)));
  for (int round = 0; round < 6; ++round) {
    if (const uint32_t modulus = get_modulus(round); modulus == 0) {
      all_to_all.start_round(get_tag(round), make_payloads(round, /*is_sender=*/true),
                             TrafficClass::kBoundary);
    } else {
      all_to_all.start_sparse_round(get_tag(round), make_payloads(round, /*is_sender=*/true),
                                    TrafficClass::kBoundary, {modulus, round % modulus});
    }
  }
  // A missing or repeated term would change the sum of the hashes.
  const auto make_term = [&](PartitionId holder) {
    return static_cast<double>(hash_keys(seed, holder) >> 30);
  };
  std::array values = {make_term(partition)};
  ReproducibleSum<double> sum(transport.get_partition_count());
  sum.reset_sums(values.size());
  sum.add_terms(values);
  all_to_all.start_reducing_round(2, make_payloads(6, /*is_sender=*/true), TrafficClass::kBoundary,
                                  sum.make_round_reduction(values));
  for (int round = 0; round < 6; ++round) {
    const std::vector<Bytes> expected = make_payloads(round, /*is_sender=*/false);
    EXPECT_EQ(get_modulus(round) == 0
                  ? all_to_all.finish_round(get_tag(round))
                  : all_to_all.finish_sparse_round(get_tag(round),
                                                   [&](size_t index) { return !expected[index].empty(); }),
              expected)
        << "seed=" << seed << " round=" << round;
  }
  const std::vector<Bytes> expected = make_payloads(6, /*is_sender=*/false);
  EXPECT_EQ(all_to_all.finish_sparse_round(2, [&](size_t index) { return !expected[index].empty(); }),
            expected);
  double expected_sum = 0;
  for (PartitionId holder = 0; holder < transport.get_partition_count(); ++holder) {
    expected_sum += make_term(holder);
  }
  EXPECT_EQ(values[0], expected_sum) << "seed=" << seed;
}

TEST(RouteTest, EveryRouteDeliversTheSamePayloads) {
  for (uint64_t seed = 0; seed < 150; ++seed) {
    run_partitions_in_memory(3 + hash_keys(seed) % 40,
                             [&](Transport& transport) { check_rounds(transport, seed); });
  }
}

class MeshRouteTest : public NetworkFixture {
 protected:
  void open_meshes(uint32_t partition_count, int disconnect_period = INT_MAX) {
    std::vector<std::string> addresses;
    addresses.reserve(partition_count);
    for (PartitionId partition = 0; partition < partition_count; ++partition) {
      addresses.push_back(networks_.emplace_back(make_network(), disconnect_period).get_address());
    }
    for (DisconnectingNetwork& network : networks_) {
      const auto partition = static_cast<PartitionId>(meshes_.size());
      meshes_.push_back(make_peer_mesh(pools_.emplace_back(network), get_system_runtime(),
                                       {"job", 1, partition, addresses}));
    }
  }

  void run_partitions(const std::function<void(Transport&)>& body) {
    std::vector<std::future<void>> results;
    results.reserve(meshes_.size());
    for (const std::unique_ptr<PeerMesh>& mesh : meshes_) {
      results.push_back(std::async(std::launch::async, body, std::ref(*mesh)));
    }
    for (std::future<void>& result : results) {
      result.get();
    }
  }

  std::list<DisconnectingNetwork> networks_;
  std::list<ConnectionPool> pools_;
  std::vector<std::unique_ptr<PeerMesh>> meshes_;
};

TEST_F(MeshRouteTest, EveryRouteDeliversTheSamePayloadsAcrossDisconnects) {
  open_meshes(10, /*disconnect_period=*/211);
  run_partitions([](Transport& transport) {
    for (uint64_t seed = 0; seed < 40; ++seed) {
      check_rounds(transport, seed);
    }
  });
  EXPECT_GT(networks_.front().get_disconnect_count(), 0);
}

// One thread acts for all partitions, so none but the finishing one is in a wait.
TEST_F(MeshRouteTest, PartitionsRelayWithoutWaiting) {
  constexpr uint32_t kPartitionCount = 9;
  open_meshes(kPartitionCount);
  const std::vector<Bytes> payloads(kPartitionCount - 1, "rows");
  std::list<AllToAll> all_to_alls;
  for (const std::unique_ptr<PeerMesh>& mesh : meshes_) {
    std::vector<PartitionId> neighbors(kPartitionCount);
    std::iota(neighbors.begin(), neighbors.end(), 0);
    std::erase(neighbors, mesh->get_partition());
    all_to_alls.emplace_back(*mesh, neighbors, RoutePlan{2, UINT64_MAX})
        .start_round(0, payloads, TrafficClass::kBoundary);
  }
  for (AllToAll& all_to_all : all_to_alls) {
    EXPECT_EQ(all_to_all.finish_round(0), payloads);
  }
}

// Its clock advances by the costs of the messages that it sends. If they are shared, each partition of a host
// pays for all of them, unless only the first of each host sends.
class ModeledTransport final : public ForwardingTransport {
 public:
  ModeledTransport(Transport& base, NetworkCosts costs, uint32_t partitions_per_host = 1,
                   bool has_shared_costs = false)
      : ForwardingTransport(base),
        costs_(costs),
        partitions_per_host_(partitions_per_host),
        has_shared_costs_(has_shared_costs) {}

  Instant get_time() const override { return Instant(convert_to_duration(seconds_)); }
  PartitionId get_first_on_host(PartitionId partition) const override {
    return partition - partition % partitions_per_host_;
  }

  void send_message(PartitionId peer, Lane lane, uint8_t tag, Bytes message, TrafficClass traffic) override {
    // A measurement ends with large messages and an all-reduce, and the first one is that of all partitions.
    has_measured_ |= lane == Lane::kReduction && has_sent_rows_;
    has_sent_rows_ |= lane == Lane::kRows && !message.empty();
    seconds_ += (has_shared_costs_ && !has_measured_ ? partitions_per_host_ : 1) *
                (costs_.message_seconds + static_cast<double>(message.size()) * costs_.byte_seconds);
    is_sending_ = true;
    ForwardingTransport::send_message(peer, lane, tag, std::move(message), traffic);
  }

  void wait_for_receives(QueueId queue, const std::function<bool()>& is_done) override {
    seconds_ += std::exchange(is_sending_, false) ? costs_.hop_seconds : 0;
    ForwardingTransport::wait_for_receives(queue, is_done);
  }

 private:
  NetworkCosts costs_;
  uint32_t partitions_per_host_;
  bool has_shared_costs_;
  double seconds_ = 1;
  bool is_sending_ = false;
  bool has_sent_rows_ = false;
  bool has_measured_ = false;
};

TEST(NetworkCostsTest, EveryPartitionLearnsTheMeanCostsOfTheMembers) {
  const std::vector<PartitionId> members = {1, 2, 3, 5, 6, 7, 9, 10, 11};
  run_partitions_in_memory(12, [&](Transport& base) {
    const double factor = base.get_partition() / 6.0;
    ModeledTransport transport(base, {3e-3 * factor, 70e-6 * factor, 5e-9 * factor});
    const NetworkCosts costs = measure_network_costs(transport, members, 0);
    EXPECT_NEAR(costs.hop_seconds, 3e-3, 1e-8);
    EXPECT_NEAR(costs.message_seconds, 70e-6, 1e-8);
    EXPECT_NEAR(costs.byte_seconds, 5e-9, 1e-12);
  });
}

RoutePlan plan_modeled_route(uint32_t partition_count, double payload_bytes, NetworkCosts costs,
                             uint32_t partitions_per_host = 1, bool has_shared_costs = false) {
  std::vector<RoutePlan> plans(partition_count);
  run_partitions_in_memory(partition_count, [&](Transport& base) {
    ModeledTransport transport(base, costs, partitions_per_host, has_shared_costs);
    plans[base.get_partition()] =
        measure_and_plan_route(transport, {partition_count - 1.0, (partition_count - 1) * payload_bytes}, 0);
  });
  EXPECT_THAT(plans, testing::Each(testing::FieldsAre(plans[0].hop_count, plans[0].max_relayed_bytes,
                                                      plans[0].gateways, plans[0].slow_partitions)));
  return plans[0];
}

TEST(RoutePlanTest, RelaysOnlyWhereMessagesCostMoreThanBytesAndHops) {
  EXPECT_EQ(plan_modeled_route(64, 4'000, {500e-6, 300e-6, 20e-9}).hop_count, 2);
  EXPECT_EQ(plan_modeled_route(64, 100, {500e-6, 300e-6, 20e-9}).hop_count, 3);
  EXPECT_FALSE(plan_modeled_route(64, 100'000, {500e-6, 300e-6, 20e-9}).is_relayed());
  EXPECT_FALSE(plan_modeled_route(64, 4'000, {500e-6, 20e-6, 20e-9}).is_relayed());
  EXPECT_FALSE(plan_modeled_route(64, 4'000, {40e-3, 300e-6, 20e-9}).is_relayed());
}

TEST(RoutePlanTest, ASlowPartitionRelaysOnlyForSlowOnes) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const uint32_t partition_count = 4 + hash_keys(seed) % 60;
    const std::vector<PartitionId> slow_partitions = draw_slow_partitions(seed, partition_count);
    const RoutePlan original = draw_plan(seed, partition_count);
    const RoutePlan plan = avoid_slow_relays(original, partition_count, slow_partitions);
    ASSERT_EQ(plan.is_relayed(), original.is_relayed());
    for (PartitionId partition = 0; partition < plan.gateways.size(); ++partition) {
      const PartitionId gateway = plan.gateways[partition];
      EXPECT_EQ(plan.gateways[gateway], gateway);
      // Only a host whose partitions are all slow keeps a slow gateway.
      EXPECT_TRUE(!std::ranges::binary_search(slow_partitions, gateway) ||
                  std::ranges::binary_search(slow_partitions, partition));
    }
    EXPECT_EQ(plan.gateways.empty(), original.gateways.empty());
    if (!original.is_relayed() || !original.gateways.empty()) {
      EXPECT_THAT(plan.slow_partitions, testing::IsEmpty());
      continue;
    }
    // It sends only before it has received anything, and within the hops of the plain route.
    for (const PartitionId partition : slow_partitions) {
      const FastRelayRoute route(partition, partition_count, plan.slow_partitions, plan.hop_count);
      ASSERT_EQ(route.get_hops().size(), original.hop_count);
      for (size_t index = 0; index < original.hop_count; ++index) {
        EXPECT_EQ(route.get_hops()[index].receivers.empty(), index > 0);
        EXPECT_EQ(route.get_hops()[index].senders.empty(), index + 1 < original.hop_count);
      }
    }
  }
}

TEST(RoutePlanTest, ASlowLinkDoesNotLeadToMoreConnectionsThanAdmissionCounts) {
  const RoundSize size = {.payload_count = 999, .byte_count = 999 * 2'000};
  const RoutePlan plan = plan_route(1000, size, {.message_seconds = 10e-6, .byte_seconds = 100e-9});
  EXPECT_TRUE(plan.is_relayed());
  EXPECT_GT(plan.max_relayed_bytes, 2'000);
}

TEST(RoutePlanTest, UsesOneGatewayPerHostOnlyIfItsPartitionsShareTheCosts) {
  const NetworkCosts costs = {500e-6, 300e-6, 20e-9};
  const RoutePlan plan = plan_modeled_route(128, 100, costs, 4, /*has_shared_costs=*/true);
  ASSERT_EQ(plan.gateways.size(), 128);
  EXPECT_EQ(plan.gateways[7], 4);
  EXPECT_THAT(plan_modeled_route(128, 100, costs, 4, /*has_shared_costs=*/false).gateways,
              testing::IsEmpty());
}

}  // namespace
}  // namespace halograph
