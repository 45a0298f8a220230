// Exchange of one payload between each pair of neighboring partitions.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "net/transport.h"

namespace halograph {

// Payloads go directly to their receivers when they are large or the partitions are few. Otherwise they are
// combined and relayed along a grid of partitions, which bounds connections and messages per partition.
//
// A round is one start_round and one finish_round with the same tag, on every partition. Partitions make
// these calls in the same order, and rounds with the same tag finish in the order in which they started.
// Tag 255 belongs to exchange_with_all.
class AllToAll {
 public:
  // A collective call. The neighbor relation must be symmetric, and `neighbors` ascending without this
  // partition. `round_byte_count` is about what this partition sends in a typical round; the route depends
  // on its sum over the partitions. `transport` must outlive the object.
  AllToAll(Transport& transport, std::vector<PartitionId> neighbors, uint64_t round_byte_count);
  ~AllToAll();

  std::span<const PartitionId> get_neighbors() const;

  // Whether each round relays payloads. Rounds then cost several network latencies, so callers with slack
  // should combine their payloads into few rounds.
  bool is_relayed() const;

  // Sends payloads[i] to get_neighbors()[i] without waiting. A payload may be empty.
  void start_round(uint8_t tag, std::vector<Bytes> payloads, TrafficClass traffic);

  // Waits for the oldest unfinished round of `tag`. Element i is the payload of get_neighbors()[i].
  std::vector<Bytes> finish_round(uint8_t tag);

  // The same for a round whose receivers know which payloads are empty, so that those cost no message.
  // has_payload(i) tells whether get_neighbors()[i] sent this partition any bytes.
  void start_sparse_round(uint8_t tag, std::vector<Bytes> payloads, TrafficClass traffic);
  std::vector<Bytes> finish_sparse_round(uint8_t tag, const std::function<bool(size_t)>& has_payload);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// One round between all partitions, for set-up, where the neighbors are not known yet. `payloads` and the
// result are indexed by partition; the caller's own element is passed through.
std::vector<Bytes> exchange_with_all(Transport& transport, std::vector<Bytes> payloads, TrafficClass traffic);

}  // namespace halograph
