#include "collective/relay.h"

#include <algorithm>

namespace halograph {

RelayRound::RelayRound(Transport& transport, std::shared_ptr<const RelayRoute> route, uint8_t first_tag,
                       TrafficClass traffic)
    : transport_(transport),
      route_(std::move(route)),
      first_tag_(first_tag),
      traffic_(traffic),
      partition_(transport.get_partition()) {
  for (const RelayRoute::Hop& hop : route_->get_hops()) {
    hops_.push_back({std::vector<Bytes>(hop.receivers.size()), std::vector<bool>(hop.senders.size())});
  }
}

void RelayRound::add_payload(PartitionId destination, ByteView payload) {
  route_payload(0, partition_, destination, payload);
}

void RelayRound::start_relay() {
  send_ready_hops();
  for (size_t hop_index = 0; hop_index < hops_.size(); ++hop_index) {
    for (size_t sender_index = 0; sender_index < hops_[hop_index].has_arrived.size(); ++sender_index) {
      transport_.post_receive(get_queue(hop_index, sender_index),
                              [self = shared_from_this(), hop_index, sender_index](const Bytes& message) {
                                self->handle_message(hop_index, sender_index, message);
                              });
    }
  }
}

std::vector<RelayRound::Delivery>& RelayRound::wait_for_deliveries() {
  for (size_t hop_index = 0; hop_index < hops_.size(); ++hop_index) {
    const std::vector<bool>& has_arrived = hops_[hop_index].has_arrived;
    for (size_t sender_index = 0; sender_index < has_arrived.size(); ++sender_index) {
      transport_.wait_for_receives(get_queue(hop_index, sender_index),
                                   [&] { return has_arrived[sender_index]; });
    }
  }
  return deliveries_;
}

QueueId RelayRound::get_queue(size_t hop_index, size_t sender_index) const {
  return {route_->get_hops()[hop_index].senders[sender_index], Lane::kRows,
          static_cast<uint8_t>(first_tag_ + hop_index)};
}

// Appends the payload to its message in the first hop that moves it.
void RelayRound::route_payload(size_t first_hop_index, PartitionId source, PartitionId destination,
                               ByteView payload) {
  for (size_t hop_index = first_hop_index; hop_index < hops_.size(); ++hop_index) {
    const std::vector<PartitionId>& receivers = route_->get_hops()[hop_index].receivers;
    const auto receiver =
        std::ranges::find(receivers, route_->find_next_holder(hop_index, source, destination));
    if (receiver != receivers.end()) {
      ByteWriter writer(hops_[hop_index].outgoing_messages[receiver - receivers.begin()]);
      writer.write_varint(source);
      writer.write_varint(destination);
      writer.write_sized(payload);
      return;
    }
  }
  throw_error(ErrorCode::kCorruption, "payload from partition {} to {} was misrouted to {}", source,
              destination, partition_);
}

void RelayRound::handle_message(size_t hop_index, size_t sender_index, ByteView message) {
  for (ByteReader reader(message, "relayed message"); reader.get_remaining_size() > 0;) {
    const uint64_t source = reader.read_varint();
    const uint64_t destination = reader.read_varint();
    const ByteView payload = reader.read_sized();
    if (!route_->has_path(source, destination)) {
      throw_error(ErrorCode::kCorruption,
                  "relayed payload has source={} and destination={}, which are no pair of this round", source,
                  destination);
    }
    if (destination == partition_) {
      deliveries_.push_back({static_cast<PartitionId>(source), Bytes(payload)});
    } else {
      route_payload(hop_index + 1, source, destination, payload);
    }
  }
  hops_[hop_index].has_arrived[sender_index] = true;
  send_ready_hops();
}

void RelayRound::send_ready_hops() {
  for (; sent_hop_count_ < hops_.size(); ++sent_hop_count_) {
    if (sent_hop_count_ > 0 && std::ranges::count(hops_[sent_hop_count_ - 1].has_arrived, false) > 0) {
      return;
    }
    const std::vector<PartitionId>& receivers = route_->get_hops()[sent_hop_count_].receivers;
    for (size_t index = 0; index < receivers.size(); ++index) {
      transport_.send_message(receivers[index], Lane::kRows, first_tag_ + sent_hop_count_,
                              std::move(hops_[sent_hop_count_].outgoing_messages[index]), traffic_);
    }
  }
}

}  // namespace halograph
