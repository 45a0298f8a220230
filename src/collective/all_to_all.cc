#include "collective/all_to_all.h"

#include <algorithm>
#include <array>

#include "collective/all_reduce.h"
#include "collective/radix.h"
#include "common/arithmetic.h"

namespace halograph {
namespace {

// Up to this many neighbors, direct messages are cheap and overlap fully with computation.
constexpr double kMaxAlwaysDirectNeighbors = 100;
constexpr size_t kMaxHopCount = 3;
// Costs in the time of one byte on a 400 Mbit/s link. See journal/collectives.md.
constexpr double kMessageCost = 10'000;      // 0.2 ms of CPU time to send and receive
constexpr double kConnectionCost = 150'000;  // 3 ms of CPU time for the handshakes
constexpr double kHopCost = 37'500;          // 0.75 ms of latency

constexpr uint8_t kSetupTag = AllToAll::kTagCount;

// For payloads whose destinations are among `member_count` partitions.
size_t choose_hop_count(uint32_t member_count, const RoundSize& size) {
  const double message_cost = size.is_single_use ? kConnectionCost : kMessageCost;
  size_t best_hop_count = 1;
  double best_cost = size.payload_count * message_cost + size.byte_count + kHopCost;
  for (size_t hop_count = 2; hop_count <= kMaxHopCount; ++hop_count) {
    const double radix = compute_radix(member_count, hop_count);
    const double cost = hop_count * ((radix - 1) * (message_cost + size.byte_count / radix) + kHopCost);
    if (radix > 1 && cost < best_cost) {
      best_cost = cost;
      best_hop_count = hop_count;
    }
  }
  return best_hop_count;
}

bool should_relay(uint32_t partition_count, const RoundSize& size) {
  return size.payload_count > kMaxAlwaysDirectNeighbors && choose_hop_count(partition_count, size) > 1;
}

size_t choose_paired_hop_count(uint32_t partition_count, RoundSize size, uint32_t modulus) {
  size.payload_count /= modulus;
  return choose_hop_count(divide_rounding_up(partition_count, modulus), size);
}

// The first hops of the residues lead into different classes, and the other hops have the same peers.
double count_route_peers(uint32_t partition_count, const RoundSize& size, uint32_t modulus,
                         double neighbor_count) {
  const size_t hop_count =
      should_relay(partition_count, size) ? choose_paired_hop_count(partition_count, size, modulus) : 1;
  const size_t radix = compute_radix(divide_rounding_up(partition_count, modulus), hop_count);
  return hop_count == 1 ? neighbor_count : static_cast<double>((modulus + hop_count - 1) * (radix - 1));
}

RoundSize get_setup_round_size(uint32_t partition_count) {
  return {.payload_count = partition_count - 1.0, .is_single_use = true};
}

}  // namespace

uint8_t get_transport_tag(uint8_t tag) {
  static_assert((kSetupTag + 1) * (kMaxHopCount + 1) <= kTransportTagCount);
  check_invariant(tag <= kSetupTag, "tag < kTagCount");
  return tag * (kMaxHopCount + 1);
}

RoundSize agree_on_round_size(Transport& transport, size_t payload_count, uint64_t byte_count,
                              bool is_single_use) {
  std::array<double, 2> totals = {static_cast<double>(payload_count), static_cast<double>(byte_count)};
  all_reduce(transport, totals, TrafficClass::kSetup);
  const uint32_t partition_count = transport.get_partition_count();
  return {totals[0] / partition_count, totals[1] / partition_count, is_single_use};
}

// A payload stays where it is in each hop whose digit is zero.
double estimate_hops_per_payload(uint32_t partition_count, const RoundSize& size, uint32_t modulus) {
  if (!should_relay(partition_count, size)) {
    return 1;
  }
  const size_t hop_count = choose_paired_hop_count(partition_count, size, modulus);
  const double radix = compute_radix(divide_rounding_up(partition_count, modulus), hop_count);
  return 1 + static_cast<double>(hop_count - 1) * (1 - 1 / radix);
}

double estimate_peer_count(uint32_t partition_count, const RoundSize& size, uint32_t modulus,
                           double neighbor_count) {
  const RoundSize setup_size = get_setup_round_size(partition_count);
  return std::min(partition_count - 1.0,
                  count_route_peers(partition_count, setup_size, 1, setup_size.payload_count) +
                      count_route_peers(partition_count, size, 1, neighbor_count) +
                      (modulus > 1 ? count_route_peers(partition_count, size, modulus, neighbor_count) : 0));
}

AllToAll::AllToAll(Transport& transport, const std::vector<PartitionId>& neighbors, uint64_t round_byte_count,
                   bool is_single_use)
    : AllToAll(transport, neighbors,
               agree_on_round_size(transport, neighbors.size(), round_byte_count, is_single_use)) {}

AllToAll::AllToAll(Transport& transport, std::vector<PartitionId> neighbors, RoundSize round_size)
    : transport_(transport),
      neighbors_(std::move(neighbors)),
      round_size_(round_size),
      is_relayed_(should_relay(transport.get_partition_count(), round_size)) {}

void AllToAll::start_round(uint8_t tag, std::vector<Bytes> payloads, TrafficClass traffic) {
  send_payloads(add_round(tag, traffic, {}), tag, std::move(payloads), traffic, /*is_sparse=*/false);
}

std::vector<Bytes> AllToAll::finish_round(uint8_t tag) {
  return finish_sparse_round(tag, [](size_t /*index*/) { return true; });
}

void AllToAll::start_sparse_round(uint8_t tag, std::vector<Bytes> payloads, TrafficClass traffic,
                                  Pairing pairing) {
  send_payloads(add_round(tag, traffic, pairing), tag, std::move(payloads), traffic, /*is_sparse=*/true);
}

const AllToAll::Round& AllToAll::add_round(uint8_t tag, TrafficClass traffic, Pairing pairing) {
  std::deque<Round>& rounds = unfinished_rounds_[tag];
  for (const Round& earlier : rounds) {
    if (earlier.relay && earlier.pairing != pairing) {
      earlier.relay->wait_for_deliveries();
    }
  }
  Round& round = rounds.emplace_back(Round{pairing});
  if (std::shared_ptr<const RelayRoute> route = get_route(pairing)) {
    round.relay =
        std::make_shared<RelayRound>(transport_, std::move(route), get_transport_tag(tag) + 1, traffic);
  }
  return round;
}

void AllToAll::send_payloads(const Round& round, uint8_t tag, std::vector<Bytes> payloads,
                             TrafficClass traffic, bool is_sparse) {
  check_invariant(payloads.size() == neighbors_.size(), "one payload per neighbor");
  // Starts after this partition, so that the partitions do not all send to the same one first.
  const size_t first_index = find_neighbor_index(transport_.get_partition());
  for (size_t offset = 0; offset < neighbors_.size(); ++offset) {
    const size_t index = (first_index + offset) % neighbors_.size();
    Bytes payload = std::move(payloads[index]);
    if (payload.empty() && (is_sparse || round.relay)) {
      continue;
    }
    if (is_relayed_to(round, index)) {
      round.relay->add_payload(neighbors_[index], payload);
    } else {
      transport_.send_message(neighbors_[index], Lane::kRows, get_transport_tag(tag), std::move(payload),
                              traffic);
    }
  }
  if (round.relay) {
    round.relay->start_relay();
  }
}

std::vector<Bytes> AllToAll::receive_directly(uint8_t tag, const std::function<bool(size_t)>& has_payload) {
  std::vector<PartitionId> senders;
  for (size_t index = 0; index < neighbors_.size(); ++index) {
    if (has_payload(index)) {
      senders.push_back(neighbors_[index]);
    }
  }
  std::vector<Bytes> messages = transport_.receive_messages(senders, Lane::kRows, get_transport_tag(tag));
  std::vector<Bytes> payloads(neighbors_.size());
  for (size_t index = 0; index < senders.size(); ++index) {
    payloads[find_neighbor_index(senders[index])] = std::move(messages[index]);
  }
  return payloads;
}

std::vector<Bytes> AllToAll::finish_sparse_round(uint8_t tag,
                                                 const std::function<bool(size_t)>& has_payload) {
  std::deque<Round>& rounds = unfinished_rounds_[tag];
  check_invariant(!rounds.empty(), "finish_round follows start_round");
  const Round round = std::move(rounds.front());
  rounds.pop_front();

  std::vector<Bytes> payloads =
      receive_directly(tag, [&](size_t index) { return !is_relayed_to(round, index) && has_payload(index); });
  if (round.relay) {
    for (auto& [source, payload] : round.relay->wait_for_deliveries()) {
      const size_t index = find_neighbor_index(source);
      if (index == neighbors_.size() || neighbors_[index] != source) {
        throw_error(ErrorCode::kCorruption, "received a payload from partition {}, which is no neighbor",
                    source);
      }
      payloads[index] = std::move(payload);
    }
  }
  return payloads;
}

std::shared_ptr<const RelayRoute> AllToAll::get_route(Pairing pairing) {
  const auto [entry, is_new] = routes_.try_emplace(pairing);
  if (is_new && is_relayed_) {
    const uint32_t partition_count = transport_.get_partition_count();
    if (const size_t hop_count = choose_paired_hop_count(partition_count, round_size_, pairing.modulus);
        hop_count > 1) {
      entry->second =
          std::make_shared<RelayRoute>(transport_.get_partition(), partition_count, pairing, hop_count);
    }
  }
  return entry->second;
}

bool AllToAll::is_relayed_to(const Round& round, size_t neighbor_index) const {
  return round.relay && round.pairing.contains_pair(transport_.get_partition(), neighbors_[neighbor_index]);
}

size_t AllToAll::find_neighbor_index(PartitionId partition) const {
  return std::ranges::lower_bound(neighbors_, partition) - neighbors_.begin();
}

std::vector<Bytes> exchange_with_all(Transport& transport, std::vector<Bytes> payloads,
                                     TrafficClass traffic) {
  const PartitionId partition = transport.get_partition();
  const uint32_t partition_count = transport.get_partition_count();
  check_invariant(payloads.size() == partition_count, "one payload per partition");
  std::vector<PartitionId> others;
  for (PartitionId other = 0; other < partition_count; ++other) {
    if (other != partition) {
      others.push_back(other);
    }
  }
  Bytes own_payload = std::move(payloads[partition]);
  payloads.erase(payloads.begin() + partition);

  AllToAll all_to_all(transport, std::move(others), get_setup_round_size(partition_count));
  all_to_all.start_round(kSetupTag, std::move(payloads), traffic);
  std::vector<Bytes> received = all_to_all.finish_round(kSetupTag);
  received.insert(received.begin() + partition, std::move(own_payload));
  return received;
}

}  // namespace halograph
