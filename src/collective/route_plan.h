// The choice of a round's route by its cost. See journal/relays.md.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "collective/network_costs.h"

namespace halograph {

// The mean over the partitions of what one sends in a round.
struct RoundSize {
  double payload_count = 0;
  double byte_count = 0;
  // Whether the route serves so few rounds that opening its connections costs more than its messages.
  bool is_single_use = false;
};

// Equal on all partitions. No result depends on it.
struct RoutePlan {
  // Between gateways, if there are any.
  size_t hop_count = 1;
  // A larger payload is a message of its own.
  uint64_t max_relayed_bytes = 0;
  // As for GatewayRoute, or empty.
  std::vector<PartitionId> gateways;
  // As for FastRelayRoute, or empty. A plan with gateways has none.
  std::vector<PartitionId> slow_partitions;

  bool is_relayed() const { return hop_count > 1 || !gateways.empty(); }
};

// The cheapest route without gateways.
RoutePlan plan_route(uint32_t partition_count, const RoundSize& size, const NetworkCosts& costs = {});

// A collective call. It measures the network, with messages of `tag`, unless every network gives the same
// route. A single-use route depends on `size` alone, because a set-up must be able to repeat its messages.
RoutePlan measure_and_plan_route(Transport& transport, const RoundSize& size, uint8_t tag);

// The same route, in which no partition of the ascending `slow_partitions` relays for another. If `plan`
// has gateways, a slow one is replaced by another partition of its host.
RoutePlan avoid_slow_relays(RoutePlan plan, uint32_t partition_count,
                            std::span<const PartitionId> slow_partitions);

// The hop count of `plan` for a round whose Pairing has `modulus`: the lowest that adds no message to a hop.
size_t get_paired_hop_count(uint32_t partition_count, const RoutePlan& plan, uint32_t modulus);

// The mean number of messages that carry a payload of `payload_bytes` in a round whose Pairing has `modulus`;
// 1 without relaying. These estimates assume the default costs.
double estimate_hops_per_payload(uint32_t partition_count, const RoundSize& size, uint32_t modulus,
                                 double payload_bytes);

// About how many partitions exchange messages with one partition in a job that has exchange_with_all, rounds
// without a Pairing, and rounds with every residue of `modulus`.
// The mean `size` chooses the route, and a direct one leads to each of the worker's own `neighbor_count`.
// So do the large payloads of its largest round, which has `max_round_bytes`.
double estimate_peer_count(uint32_t partition_count, const RoundSize& size, uint32_t modulus,
                           double neighbor_count, double max_round_bytes);

// The size of a round of exchange_with_all.
inline RoundSize get_setup_round_size(uint32_t partition_count) {
  return {.payload_count = partition_count - 1.0, .is_single_use = true};
}

}  // namespace halograph
