#include "collective/relay.h"

#include "collective/radix.h"

namespace halograph {

RelayRound::RelayRound(Transport& transport, size_t hop_count, uint8_t tag, TrafficClass traffic,
                       std::span<const PartitionId> destinations, std::span<const Bytes> payloads)
    : transport_(transport),
      hop_count_(hop_count),
      tag_(tag),
      traffic_(traffic),
      partition_(transport.get_partition()),
      partition_count_(transport.get_partition_count()),
      radix_(compute_radix(partition_count_, hop_count)),
      outgoing_messages_(hop_count * radix_) {
  for (size_t index = 0; index < destinations.size(); ++index) {
    if (!payloads[index].empty()) {
      route_payload(0, partition_, destinations[index], payloads[index]);
    }
  }
  send_hop(0);
}

void RelayRound::finish_relay(const std::function<void(PartitionId source, ByteView payload)>& deliver) {
  for (size_t hop = 0; hop < hop_count_; ++hop) {
    if (hop > 0) {
      send_hop(hop);
    }
    for (size_t digit = 1; digit < radix_ && get_hop_distance(hop, digit) < partition_count_; ++digit) {
      const PartitionId peer =
          (partition_ + partition_count_ - get_hop_distance(hop, digit)) % partition_count_;
      const Bytes message = transport_.receive_message(peer, Lane::kRows, tag_);
      for (ByteReader reader(message, "relayed message"); reader.get_remaining_size() > 0;) {
        const uint64_t source = reader.read_varint();
        const uint64_t destination = reader.read_varint();
        const ByteView payload = reader.read_sized();
        if (source >= partition_count_ || destination >= partition_count_) {
          throw_error(ErrorCode::kCorruption,
                      "relayed payload has source={} and destination={}, expected below {}", source,
                      destination, partition_count_);
        }
        if (destination == partition_) {
          deliver(source, payload);
        } else {
          route_payload(hop + 1, source, destination, payload);
        }
      }
    }
  }
}

// Appends the payload to the message of the hop of the lowest nonzero digit of its remaining distance.
void RelayRound::route_payload(size_t first_hop, PartitionId source, PartitionId destination,
                               ByteView payload) {
  uint32_t distance = (destination + partition_count_ - partition_) % partition_count_;
  check_invariant(distance != 0, "destination is another partition");
  size_t hop = 0;
  for (; distance % radix_ == 0; distance /= radix_) {
    ++hop;
  }
  if (hop < first_hop) {
    throw_error(ErrorCode::kCorruption, "payload from partition {} to {} was misrouted to {}", source,
                destination, partition_);
  }
  ByteWriter writer(outgoing_messages_[hop * radix_ + distance % radix_]);
  writer.write_varint(source);
  writer.write_varint(destination);
  writer.write_sized(payload);
}

void RelayRound::send_hop(size_t hop) {
  for (size_t digit = 1; digit < radix_ && get_hop_distance(hop, digit) < partition_count_; ++digit) {
    const PartitionId peer = (partition_ + get_hop_distance(hop, digit)) % partition_count_;
    transport_.send_message(peer, Lane::kRows, tag_, std::move(outgoing_messages_[hop * radix_ + digit]),
                            traffic_);
  }
}

size_t RelayRound::get_hop_distance(size_t hop, size_t digit) const {
  return hop == 0 ? digit : radix_ * get_hop_distance(hop - 1, digit);
}

}  // namespace halograph
