#include "collective/route_plan.h"

#include <algorithm>
#include <numeric>

#include "collective/gateway_route.h"
#include "collective/radix.h"
#include "common/arithmetic.h"

namespace halograph {
namespace {

// Up to this many neighbors, relaying saves too few messages to repay a measurement.
constexpr double kMaxAlwaysDirectNeighbors = 24;
// Up to this many, every worker has the memory for a connection to each, whatever the route.
constexpr double kMaxAffordableNeighbors = 100;
// Among more, a smaller payload is not worth the buffers of a connection, which are eight times as large.
constexpr uint64_t kMinBytesPerConnection = 16 << 10;
// The CPU time of the handshakes.
constexpr double kConnectionSeconds = 3e-3;

struct CostedPlan {
  RoutePlan plan;
  double seconds = 0;
};

// A payload stays where it is in each hop whose digit is zero.
double count_hops_per_payload(size_t member_count, size_t hop_count) {
  return 1 + static_cast<double>(hop_count - 1) * (1 - 1.0 / compute_radix(member_count, hop_count));
}

// For a round between `member_count` partitions, each of which sends `byte_count` bytes.
double estimate_relay_seconds(size_t member_count, size_t hop_count, double byte_count,
                              const NetworkCosts& costs) {
  const double radix = compute_radix(member_count, hop_count);
  return hop_count * (costs.hop_seconds +
                      (radix - 1) * (costs.message_seconds + byte_count / radix * costs.byte_seconds));
}

// The size at which the further hops of a payload cost as much as a message.
uint64_t compute_max_relayed_bytes(const RoundSize& size, double further_hop_count,
                                   const NetworkCosts& costs) {
  return std::max(static_cast<uint64_t>(costs.message_seconds / (further_hop_count * costs.byte_seconds)),
                  size.payload_count > kMaxAffordableNeighbors ? kMinBytesPerConnection : 0);
}

// Adds the costs of connections. Admission counts their memory by the default costs, so among many neighbors
// a measurement must not lead to more of them.
NetworkCosts add_connection_costs(const RoundSize& size, NetworkCosts costs) {
  if (size.is_single_use) {
    costs.message_seconds = kConnectionSeconds;
  } else if (constexpr NetworkCosts kDefaults; size.payload_count > kMaxAffordableNeighbors) {
    costs.byte_seconds = std::min(costs.byte_seconds,
                                  costs.message_seconds * kDefaults.byte_seconds / kDefaults.message_seconds);
    costs.hop_seconds = std::min(costs.hop_seconds,
                                 costs.message_seconds * kDefaults.hop_seconds / kDefaults.message_seconds);
  }
  return costs;
}

CostedPlan plan_without_gateways(uint32_t partition_count, const RoundSize& size, const NetworkCosts& costs) {
  CostedPlan best = {.seconds = costs.hop_seconds + size.payload_count * costs.message_seconds +
                                size.byte_count * costs.byte_seconds};
  for (size_t hop_count = 2; hop_count <= kMaxHopCount && size.payload_count > kMaxAlwaysDirectNeighbors;
       ++hop_count) {
    if (const double seconds = estimate_relay_seconds(partition_count, hop_count, size.byte_count, costs);
        seconds < best.seconds) {
      best = {{hop_count, compute_max_relayed_bytes(
                              size, count_hops_per_payload(partition_count, hop_count) - 1, costs)},
              seconds};
    }
  }
  return best;
}

// `gateway_costs` holds while only the gateways send. It is an upper bound for the hops within a host.
CostedPlan plan_with_gateways(const std::vector<PartitionId>& gateways, size_t hop_count,
                              const RoundSize& size, const NetworkCosts& costs,
                              const NetworkCosts& gateway_costs) {
  std::vector<double> partition_counts(gateways.size());
  for (const PartitionId gateway : gateways) {
    ++partition_counts[gateway];
  }
  const double partitions_per_gateway = std::ranges::max(partition_counts);
  const size_t gateway_count = gateways.size() - std::ranges::count(partition_counts, 0);
  const double local_seconds = gateway_costs.hop_seconds +
                               (partitions_per_gateway - 1) * (gateway_costs.message_seconds +
                                                               size.byte_count * gateway_costs.byte_seconds);
  return {
      {hop_count, compute_max_relayed_bytes(size, count_hops_per_payload(gateway_count, hop_count), costs),
       gateways},
      2 * local_seconds + estimate_relay_seconds(gateway_count, hop_count,
                                                 partitions_per_gateway * size.byte_count, gateway_costs)};
}

// The first hops of the residues lead into different classes, and the other hops have the same peers.
double count_route_peers(uint32_t partition_count, const RoundSize& size, uint32_t modulus,
                         double neighbor_count) {
  const size_t hop_count = get_paired_hop_count(partition_count, plan_route(partition_count, size), modulus);
  const size_t radix = compute_radix(divide_rounding_up(partition_count, modulus), hop_count);
  return hop_count == 1 || size.payload_count <= kMaxAffordableNeighbors
             ? neighbor_count
             : static_cast<double>((modulus + hop_count - 1) * (radix - 1));
}

}  // namespace

RoutePlan plan_route(uint32_t partition_count, const RoundSize& size, const NetworkCosts& costs) {
  return plan_without_gateways(partition_count, size, add_connection_costs(size, costs)).plan;
}

RoutePlan measure_and_plan_route(Transport& transport, const RoundSize& size, uint8_t tag) {
  const uint32_t partition_count = transport.get_partition_count();
  if (size.is_single_use || size.payload_count <= kMaxAlwaysDirectNeighbors) {
    return plan_route(partition_count, size);
  }
  std::vector<PartitionId> partitions(partition_count);
  std::iota(partitions.begin(), partitions.end(), 0);
  const NetworkCosts costs = add_connection_costs(size, measure_network_costs(transport, partitions, tag));
  CostedPlan best = plan_without_gateways(partition_count, size, costs);

  std::vector<PartitionId> gateways(partition_count);
  std::ranges::transform(partitions, gateways.begin(),
                         [&](PartitionId partition) { return transport.get_first_on_host(partition); });
  if (const std::vector<PartitionId> members = list_distinct_gateways(gateways);
      members.size() >= kMinMeasuredMemberCount && 2 * members.size() <= partition_count) {
    const NetworkCosts gateway_costs = measure_network_costs(transport, members, tag);
    for (size_t hop_count = members.size() > kMaxAffordableNeighbors ? 2 : 1; hop_count <= kMaxHopCount;
         ++hop_count) {
      if (CostedPlan other = plan_with_gateways(gateways, hop_count, size, costs, gateway_costs);
          other.seconds < best.seconds) {
        best = std::move(other);
      }
    }
  }
  return best.plan;
}

RoutePlan avoid_slow_relays(RoutePlan plan, uint32_t partition_count,
                            std::span<const PartitionId> slow_partitions) {
  if (!plan.is_relayed() || slow_partitions.empty() || 2 * slow_partitions.size() > partition_count) {
    return plan;
  }
  const auto is_slow = [&](PartitionId partition) {
    return std::ranges::binary_search(slow_partitions, partition);
  };
  std::vector<PartitionId>& gateways = plan.gateways;
  if (gateways.empty()) {
    plan.slow_partitions.assign(slow_partitions.begin(), slow_partitions.end());
  }
  for (PartitionId partition = 0; partition < gateways.size(); ++partition) {
    if (const PartitionId gateway = gateways[partition]; is_slow(gateway) && !is_slow(partition)) {
      std::ranges::replace(gateways, gateway, partition);
    }
  }
  return plan;
}

size_t get_paired_hop_count(uint32_t partition_count, const RoutePlan& plan, uint32_t modulus) {
  size_t hop_count = 1;
  while (compute_radix(divide_rounding_up(partition_count, modulus), hop_count) >
         compute_radix(partition_count, plan.hop_count)) {
    ++hop_count;
  }
  return modulus == 1 ? plan.hop_count : hop_count;
}

double estimate_hops_per_payload(uint32_t partition_count, const RoundSize& size, uint32_t modulus,
                                 double payload_bytes) {
  const RoutePlan plan = plan_route(partition_count, size);
  return payload_bytes > static_cast<double>(plan.max_relayed_bytes)
             ? 1
             : count_hops_per_payload(divide_rounding_up(partition_count, modulus),
                                      get_paired_hop_count(partition_count, plan, modulus));
}

double estimate_peer_count(uint32_t partition_count, const RoundSize& size, uint32_t modulus,
                           double neighbor_count, double max_round_bytes) {
  const RoundSize setup_size = get_setup_round_size(partition_count);
  const RoutePlan plan = plan_route(partition_count, size);
  const double large_payload_count =
      plan.is_relayed()
          ? std::min(neighbor_count, max_round_bytes / static_cast<double>(plan.max_relayed_bytes))
          : 0;
  return std::min(partition_count - 1.0,
                  count_route_peers(partition_count, setup_size, 1, setup_size.payload_count) +
                      count_route_peers(partition_count, size, 1, neighbor_count) + large_payload_count +
                      (modulus > 1 ? count_route_peers(partition_count, size, modulus, neighbor_count) : 0));
}

}  // namespace halograph
