// One round of relayed payloads. Each hop is forwarded as soon as its inputs are complete, by the network's
// thread, so a partition relays while it computes.
#pragma once

#include <memory>
#include <vector>

#include "collective/all_reduce.h"
#include "collective/route.h"
#include "net/transport.h"

namespace halograph {

// Every partition constructs one, starts it and later waits for it.
class RelayRound {
 public:
  struct Delivery {
    PartitionId source = 0;
    Bytes payload;
  };

  // It uses kMaxHopCount tags from `first_tag`. Rounds with the same tags that overlap in time must have the
  // same route.
  RelayRound(Transport& transport, std::shared_ptr<const Route> route, uint8_t first_tag,
             TrafficClass traffic);
  RelayRound(const RelayRound&) = delete;
  RelayRound& operator=(const RelayRound&) = delete;
  // Ends the forwarding, so `transport` may be destroyed afterwards.
  ~RelayRound();

  // Precedes start_relay. The route must have a path to `destination`.
  void add_payload(PartitionId destination, ByteView payload);

  // Precedes start_relay, on all partitions or none. The round then also reduces `partials`, which have the
  // same nonzero size everywhere. The route must have all pairs, and the result of `reduction` must not
  // depend on the order of its merges.
  void add_reduction(ReductionOperator reduction, Bytes partials);

  // Sends the first hop.
  void start_relay();

  // Waits until every hop has been forwarded and received. Returns the payloads for this partition, in the
  // order of their arrival.
  std::vector<Delivery>& wait_for_deliveries();

  // Follows wait_for_deliveries in a round with add_reduction.
  void finish_reduction(std::span<char> results);

 private:
  class Forwarder;

  QueueId get_queue(size_t hop_index, size_t sender_index) const;

  Transport& transport_;
  std::shared_ptr<const Route> route_;
  uint8_t first_tag_;
  std::shared_ptr<Forwarder> forwarder_;  // shared with the transport's handlers
};

}  // namespace halograph
