// One round of relayed payloads. Each hop is forwarded as soon as its inputs are complete, from within
// whatever wait of the transport is running then, so a round that starts before an all-reduce travels during
// it.
#pragma once

#include <memory>
#include <vector>

#include "collective/relay_route.h"
#include "net/transport.h"

namespace halograph {

// Every partition constructs one, starts it and later waits for it. The transport's handlers share it.
class RelayRound : public std::enable_shared_from_this<RelayRound> {
 public:
  struct Delivery {
    PartitionId source = 0;
    Bytes payload;
  };

  // Hop h uses the tag first_tag + h. Rounds with the same tags that overlap in time must have the same
  // route.
  RelayRound(Transport& transport, std::shared_ptr<const RelayRoute> route, uint8_t first_tag,
             TrafficClass traffic);

  // Precedes start_relay. The route must have a path to `destination`.
  void add_payload(PartitionId destination, ByteView payload);

  // Sends the first hop.
  void start_relay();

  // Waits until every hop has been forwarded and received. Returns the payloads for this partition.
  std::vector<Delivery>& wait_for_deliveries();

 private:
  struct HopState {
    std::vector<Bytes> outgoing_messages;  // by receiver
    std::vector<bool> has_arrived;         // by sender
  };

  QueueId get_queue(size_t hop_index, size_t sender_index) const;
  void route_payload(size_t first_hop_index, PartitionId source, PartitionId destination, ByteView payload);
  void handle_message(size_t hop_index, size_t sender_index, ByteView message);
  void send_ready_hops();

  Transport& transport_;
  std::shared_ptr<const RelayRoute> route_;
  uint8_t first_tag_;
  TrafficClass traffic_;
  PartitionId partition_;
  std::vector<HopState> hops_;
  size_t sent_hop_count_ = 0;
  std::vector<Delivery> deliveries_;
};

}  // namespace halograph
