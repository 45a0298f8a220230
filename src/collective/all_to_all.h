// Exchange of one payload between each pair of neighboring partitions.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "collective/relay.h"
#include "collective/relay_route.h"
#include "collective/route_plan.h"
#include "net/transport.h"

namespace halograph {

// The tag on Lane::kRows of the direct messages of an AllToAll's `tag`. Those of its hops follow.
uint8_t get_transport_tag(uint8_t tag);

// A collective call. Returns the means of every partition's `payload_count` and `byte_count`.
RoundSize agree_on_round_size(Transport& transport, size_t payload_count, uint64_t byte_count,
                              bool is_single_use);

// A reduction over all partitions that a round performs besides, in its relayed messages if it has any. Its
// result must not depend on the order of the merges.
struct RoundReduction {
  ReductionOperator reduction;  // It may be called on the network's thread.
  Bytes partials;               // not empty
  std::span<char> results;      // written by the finish of the round
};

// Payloads go directly to their receivers when they are large or the partitions are few. Otherwise they are
// combined and relayed, which bounds connections and messages per partition. route_plan.h decides.
//
// A round is one start_round and one finish_round with the same tag, on every partition. Partitions make
// these calls in the same order, and rounds with the same tag finish in the order in which they started.
// Tags are below kTagCount.
class AllToAll {
 public:
  static constexpr uint8_t kTagCount = 31;

  // A collective call. The neighbor relation must be symmetric, and `neighbors` ascending without this
  // partition. All partitions pass the same `round_size`, that of a typical round. The route depends on it,
  // and on a measurement of the network. `transport` must outlive every call and every unfinished round.
  AllToAll(Transport& transport, std::vector<PartitionId> neighbors, RoundSize round_size);
  // The same with a given route, and without communication.
  AllToAll(Transport& transport, std::vector<PartitionId> neighbors, RoutePlan plan);

  std::span<const PartitionId> get_neighbors() const { return neighbors_; }
  Transport& get_transport() const { return transport_; }
  const RoutePlan& get_route_plan() const { return plan_; }

  // Whether rounds may relay payloads. They then cost several network latencies, so callers with slack should
  // combine their payloads into few rounds.
  bool is_relayed() const { return plan_.is_relayed(); }

  // Sends payloads[i] to get_neighbors()[i] without waiting. A payload may be empty.
  void start_round(uint8_t tag, std::vector<Bytes> payloads, TrafficClass traffic);

  // Waits for the oldest unfinished round of `tag`. Element i is the payload of get_neighbors()[i].
  std::vector<Bytes> finish_round(uint8_t tag);

  // The same for a round whose receivers know which payloads are empty, so that those cost no message.
  // has_payload(i) tells whether get_neighbors()[i] sent this partition any bytes. Only payloads between the
  // pairs of `pairing` are relayed, with fewer messages the larger its modulus is; each other one is a
  // message. The start waits for an unfinished round that has the same tag and another pairing.
  void start_sparse_round(uint8_t tag, std::vector<Bytes> payloads, TrafficClass traffic,
                          Pairing pairing = {});
  // The same with all pairs, and with a reduction.
  void start_reducing_round(uint8_t tag, std::vector<Bytes> payloads, TrafficClass traffic,
                            RoundReduction reduction);
  std::vector<Bytes> finish_sparse_round(uint8_t tag, const std::function<bool(size_t)>& has_payload);

 private:
  struct Round {
    Pairing pairing;
    TrafficClass traffic;
    std::unique_ptr<RelayRound> relay;  // null if every payload is sent directly
    std::optional<RoundReduction> reduction;
  };

  Round& add_round(uint8_t tag, TrafficClass traffic, Pairing pairing);
  void send_payloads(const Round& round, uint8_t tag, std::vector<Bytes> payloads, TrafficClass traffic,
                     bool is_sparse);
  // Fills the elements `indices` of `payloads`.
  void receive_directly(uint8_t tag, const std::vector<size_t>& indices, std::vector<Bytes>& payloads);
  // Null for direct messages.
  std::shared_ptr<const Route> get_route(Pairing pairing);
  bool is_relayed_to(const Round& round, size_t neighbor_index) const;
  size_t find_neighbor_index(PartitionId partition) const;

  Transport& transport_;
  std::vector<PartitionId> neighbors_;
  RoutePlan plan_;
  std::map<Pairing, std::shared_ptr<const Route>> routes_;
  std::map<uint8_t, std::deque<Round>> unfinished_rounds_;  // by tag
};

// One round between all partitions, for set-up, where the neighbors are not known yet. `payloads` and the
// result are indexed by partition; the caller's own element is passed through.
std::vector<Bytes> exchange_with_all(Transport& transport, std::vector<Bytes> payloads, TrafficClass traffic);

}  // namespace halograph
