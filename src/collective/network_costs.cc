#include "collective/network_costs.h"

#include <algorithm>
#include <array>
#include <vector>

#include "collective/all_reduce.h"
#include "collective/radix.h"

namespace halograph {
namespace {

// The median is used, so that neither new connections nor a pause of one machine count.
constexpr size_t kRepetitionCount = 7;
constexpr size_t kPeerCount = kMinMeasuredMemberCount - 1;
// The repetitions together exceed the burst that a rate limiter usually admits.
constexpr size_t kLargeMessageBytes = size_t{24} << 10;

// Noise can make a difference of two times negative. No network is faster than these.
constexpr double kMinMessageSeconds = 2e-6;
constexpr double kMinByteSeconds = 0.1e-9;

// The members at even distances on both sides of `own_index`, nearest first. Adjacent ones often share a
// host.
std::vector<PartitionId> select_peers(std::span<const PartitionId> members, size_t own_index) {
  const size_t stride = std::min(compute_radix(members.size(), 2), members.size() / kMinMeasuredMemberCount);
  std::vector<PartitionId> peers;
  for (size_t distance = stride; peers.size() < kPeerCount; distance += stride) {
    peers.push_back(members[(own_index + distance) % members.size()]);
    peers.push_back(members[(own_index + members.size() - distance) % members.size()]);
  }
  return peers;
}

double time_round(Transport& transport, std::span<const PartitionId> peers, size_t message_bytes,
                  uint8_t tag) {
  std::array<Duration, kRepetitionCount> times{};
  for (Duration& time : times) {
    const Instant start_time = transport.get_time();
    for (const PartitionId peer : peers) {
      transport.send_message(peer, Lane::kRows, tag, Bytes(message_bytes, 0), TrafficClass::kSetup);
    }
    transport.receive_messages(peers, Lane::kRows, tag);
    time = transport.get_time() - start_time;
  }
  std::ranges::sort(times);
  return convert_to_seconds(times[kRepetitionCount / 2]);
}

}  // namespace

NetworkCosts measure_network_costs(Transport& transport, std::span<const PartitionId> members, uint8_t tag) {
  check_invariant(members.size() >= kMinMeasuredMemberCount, "at least kMinMeasuredMemberCount members");
  if (transport.get_time() == Instant{}) {
    return {};
  }
  constexpr size_t kFewPeerCount = 2;
  std::array<double, 3> totals{};
  auto& [many_small, few_small, many_large] = totals;
  if (const auto own_entry = std::ranges::find(members, transport.get_partition());
      own_entry != members.end()) {
    const std::vector<PartitionId> peers = select_peers(members, own_entry - members.begin());
    many_small = time_round(transport, peers, 0, tag);
    few_small = time_round(transport, std::span(peers).first(kFewPeerCount), 0, tag);
    many_large = time_round(transport, peers, kLargeMessageBytes, tag);
  }
  all_reduce(transport, totals, TrafficClass::kSetup);
  for (double& total : totals) {
    total /= static_cast<double>(members.size());
  }
  const double message_seconds =
      std::max((many_small - few_small) / (kPeerCount - kFewPeerCount), kMinMessageSeconds);
  return {.hop_seconds = std::max(few_small - kFewPeerCount * message_seconds, 0.0),
          .message_seconds = message_seconds,
          .byte_seconds =
              std::max((many_large - many_small) / (kPeerCount * kLargeMessageBytes), kMinByteSeconds)};
}

}  // namespace halograph
