// Bruck's all-to-all algorithm in any radix. The distance from a payload's source to its destination, modulo
// the partition count, is written with one digit per hop. In hop h the payload moves by digit h times
// radix^h, in one message with every other payload that makes the same move.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "net/transport.h"

namespace halograph {

// One round of relayed payloads. Every partition constructs it and later calls finish_relay.
class RelayRound {
 public:
  // Sends the first hop. payloads[i] is for destinations[i]; empty ones are not sent.
  RelayRound(Transport& transport, size_t hop_count, uint8_t tag, TrafficClass traffic,
             std::span<const PartitionId> destinations, std::span<const Bytes> payloads);

  // Runs the remaining hops and calls `deliver` with each payload for this partition.
  void finish_relay(const std::function<void(PartitionId source, ByteView payload)>& deliver);

 private:
  void route_payload(size_t first_hop, PartitionId source, PartitionId destination, ByteView payload);
  void send_hop(size_t hop);
  size_t get_hop_distance(size_t hop, size_t digit) const;

  Transport& transport_;
  size_t hop_count_;
  uint8_t tag_;
  TrafficClass traffic_;
  uint32_t partition_;
  uint32_t partition_count_;
  uint32_t radix_;
  std::vector<Bytes> outgoing_messages_;  // [hop_count, radix]
};

}  // namespace halograph
