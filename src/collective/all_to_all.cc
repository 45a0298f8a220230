#include "collective/all_to_all.h"

#include <algorithm>
#include <array>
#include <utility>

#include "collective/all_reduce.h"
#include "collective/fast_relay_route.h"
#include "collective/gateway_route.h"

namespace halograph {
namespace {

constexpr uint8_t kSetupTag = AllToAll::kTagCount;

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

AllToAll::AllToAll(Transport& transport, std::vector<PartitionId> neighbors, RoundSize round_size)
    : AllToAll(transport, std::move(neighbors),
               measure_and_plan_route(transport, round_size, get_transport_tag(kSetupTag))) {}

AllToAll::AllToAll(Transport& transport, std::vector<PartitionId> neighbors, RoutePlan plan)
    : transport_(transport), neighbors_(std::move(neighbors)), plan_(std::move(plan)) {}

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

void AllToAll::start_reducing_round(uint8_t tag, std::vector<Bytes> payloads, TrafficClass traffic,
                                    RoundReduction reduction) {
  Round& round = add_round(tag, traffic, {});
  if (round.relay) {
    round.relay->add_reduction(reduction.reduction, std::exchange(reduction.partials, {}));
  }
  round.reduction = std::move(reduction);
  send_payloads(round, tag, std::move(payloads), traffic, /*is_sparse=*/true);
}

AllToAll::Round& AllToAll::add_round(uint8_t tag, TrafficClass traffic, Pairing pairing) {
  std::deque<Round>& rounds = unfinished_rounds_[tag];
  for (const Round& earlier : rounds) {
    if (earlier.relay && earlier.pairing != pairing) {
      earlier.relay->wait_for_deliveries();
    }
  }
  Round& round = rounds.emplace_back(Round{pairing, traffic});
  if (std::shared_ptr<const Route> route = get_route(pairing)) {
    round.relay =
        std::make_unique<RelayRound>(transport_, std::move(route), get_transport_tag(tag) + 1, traffic);
  }
  return round;
}

void AllToAll::send_payloads(const Round& round, uint8_t tag, std::vector<Bytes> payloads,
                             TrafficClass traffic, bool is_sparse) {
  check_invariant(payloads.size() == neighbors_.size(), "one payload per neighbor");
  const auto is_direct = [&](size_t index) {
    return !is_relayed_to(round, index) || payloads[index].size() > plan_.max_relayed_bytes;
  };
  if (round.relay) {
    for (size_t index = 0; index < neighbors_.size(); ++index) {
      // A relayed payload without bytes announces a direct message.
      if (!payloads[index].empty() && is_relayed_to(round, index)) {
        round.relay->add_payload(neighbors_[index], is_direct(index) ? ByteView() : payloads[index]);
      }
    }
    round.relay->start_relay();
  }
  // Starts after this partition, so that the partitions do not all send to the same one first.
  const size_t first_index = find_neighbor_index(transport_.get_partition());
  for (size_t offset = 0; offset < neighbors_.size(); ++offset) {
    const size_t index = (first_index + offset) % neighbors_.size();
    if (is_direct(index) && !(is_sparse && payloads[index].empty())) {
      transport_.send_message(neighbors_[index], Lane::kRows, get_transport_tag(tag),
                              std::move(payloads[index]), traffic);
    }
  }
}

void AllToAll::receive_directly(uint8_t tag, const std::vector<size_t>& indices,
                                std::vector<Bytes>& payloads) {
  std::vector<PartitionId> senders(indices.size());
  std::ranges::transform(indices, senders.begin(), [&](size_t index) { return neighbors_[index]; });
  std::vector<Bytes> messages = transport_.receive_messages(senders, Lane::kRows, get_transport_tag(tag));
  for (size_t sender_index = 0; sender_index < senders.size(); ++sender_index) {
    payloads[indices[sender_index]] = std::move(messages[sender_index]);
  }
}

std::vector<Bytes> AllToAll::finish_sparse_round(uint8_t tag,
                                                 const std::function<bool(size_t)>& has_payload) {
  std::deque<Round>& rounds = unfinished_rounds_[tag];
  check_invariant(!rounds.empty(), "finish_round follows start_round");
  Round round = std::move(rounds.front());
  rounds.pop_front();

  std::vector<Bytes> payloads(neighbors_.size());
  std::vector<size_t> direct_indices;
  for (size_t index = 0; index < neighbors_.size(); ++index) {
    if (!is_relayed_to(round, index) && has_payload(index)) {
      direct_indices.push_back(index);
    }
  }
  if (round.relay) {
    for (auto& [source, payload] : round.relay->wait_for_deliveries()) {
      const size_t index = find_neighbor_index(source);
      if (index == neighbors_.size() || neighbors_[index] != source) {
        throw_error(ErrorCode::kCorruption, "received a payload from partition {}, which is no neighbor",
                    source);
      }
      if (payload.empty()) {
        direct_indices.push_back(index);
      }
      payloads[index] = std::move(payload);
    }
  }
  if (round.reduction && round.relay) {
    round.relay->finish_reduction(round.reduction->results);
  } else if (round.reduction) {
    all_reduce(transport_, round.reduction->reduction, round.reduction->partials, round.reduction->results,
               round.traffic);
  }
  receive_directly(tag, direct_indices, payloads);
  return payloads;
}

std::shared_ptr<const Route> AllToAll::get_route(Pairing pairing) {
  const auto [entry, is_new] = routes_.try_emplace(pairing);
  if (is_new) {
    const PartitionId partition = transport_.get_partition();
    const uint32_t partition_count = transport_.get_partition_count();
    if (!plan_.gateways.empty()) {
      entry->second = std::make_shared<GatewayRoute>(partition, plan_.gateways, plan_.hop_count);
    } else if (!plan_.slow_partitions.empty()) {
      entry->second = std::make_shared<FastRelayRoute>(partition, partition_count, plan_.slow_partitions,
                                                       plan_.hop_count);
    } else if (const size_t hop_count = get_paired_hop_count(partition_count, plan_, pairing.modulus);
               hop_count > 1) {
      entry->second = std::make_shared<RelayRoute>(partition, partition_count, pairing, hop_count);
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
