// Limits the large messages that a partition has in flight to all its peers together.
//
// TCP limits each connection by itself. If dozens start a message at once, the link's queue exceeds their
// retransmission timeout or overflows. Messages leave in the order of their calls, so with a window each
// receiver also has few senders at a time. See journal/relays.md.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "net/transport.h"

namespace halograph {

// Not thread-safe. It reads no clock.
class SendWindow {
 public:
  static constexpr size_t kWindowBytes = size_t{2} << 20;
  // A smaller message needs no space, because its acknowledgment would cost more than its delay.
  static constexpr size_t kMinCountedBytes = size_t{32} << 10;
  // This many messages fit, whatever their size.
  static constexpr size_t kMinMessageCount = 8;

  struct Message {
    PartitionId peer = 0;
    uint8_t tag = 0;
    Bytes bytes;
    TrafficClass traffic = TrafficClass::kBoundary;
  };

  struct Departure {
    Message message;
    // Whether a queued message may come to wait for its acknowledgment.
    bool needs_acknowledgment = false;
  };

  // A message leaves the window after `acknowledgment_timeout`, so peers that are silent delay no others for
  // long.
  explicit SendWindow(Duration acknowledgment_timeout) : acknowledgment_timeout_(acknowledgment_timeout) {}

  // Returns `message` if it needs no space and no earlier one to its peer is queued. Otherwise queues it.
  std::optional<Message> submit_message(Message message);

  // Takes the oldest queued message that may be sent now. One for a peer that is not `is_connected` stays
  // queued, so that a handshake holds no space.
  std::optional<Departure> take_departure(const std::function<bool(PartitionId)>& is_connected, Instant now);

  // Frees the space of the messages to `peer`, but for the latest `unacknowledged_count` of any size.
  void record_acknowledgment(PartitionId peer, size_t unacknowledged_count,
                             std::optional<Duration> round_trip_time);

 private:
  struct Peer {
    size_t queued_count = 0;
    uint64_t sent_count = 0;
    std::optional<Duration> min_round_trip_time;
  };

  struct Reservation {
    PartitionId peer = 0;
    uint64_t message_index = 0;
    size_t byte_count = 0;
    Instant expiry_time;
  };

  Duration acknowledgment_timeout_;
  std::map<PartitionId, Peer> peers_;
  std::deque<Message> queue_;
  std::vector<Reservation> reservations_;
};

}  // namespace halograph
