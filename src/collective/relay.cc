#include "collective/relay.h"

#include <algorithm>
#include <mutex>
#include <utility>

namespace halograph {

// The messages of a round. Thread-safe.
//
// A message is a list of a source, a destination and a sized payload. An entry whose source is its
// destination has the sender's partial sum of that index.
class RelayRound::Forwarder {
 public:
  Forwarder(Transport& transport, std::shared_ptr<const Route> route, uint8_t first_tag, TrafficClass traffic)
      : route_(std::move(route)),
        first_tag_(first_tag),
        traffic_(traffic),
        partition_(transport.get_partition()),
        transport_(&transport) {
    for (const Route::Hop& hop : route_->get_hops()) {
      hops_.push_back({std::vector<Bytes>(hop.receivers.size()), std::vector<bool>(hop.senders.size()),
                       std::vector<PartialSums>(hop.senders.size())});
    }
  }

  void add_payload(PartitionId destination, ByteView payload) {
    const std::lock_guard lock(mutex_);
    route_payload(0, partition_, destination, payload);
  }

  void add_reduction(ReductionOperator reduction, Bytes partials) {
    const std::lock_guard lock(mutex_);
    reduction_ = std::move(reduction);
    sum_byte_count_ = partials.size();
    partial_sums_[0] = std::move(partials);
  }

  void finish_reduction(std::span<char> results) {
    const std::lock_guard lock(mutex_);
    merge_partial_sums(hops_.size() - 1);
    if (partial_sums_[0].empty()) {
      throw_error(ErrorCode::kCorruption, "the relayed messages to partition {} lack their sums", partition_);
    }
    reduction_.finish_partials(partial_sums_[0], results);
  }

  void send_first_hop() {
    const std::lock_guard lock(mutex_);
    send_ready_hops();
  }

  void handle_message(size_t hop_index, size_t sender_index, ByteView message) {
    const std::lock_guard lock(mutex_);
    for (ByteReader reader(message, "relayed message"); reader.get_remaining_size() > 0;) {
      const uint64_t source = reader.read_varint();
      const uint64_t destination = reader.read_varint();
      const ByteView payload = reader.read_sized();
      if (source == destination && source < Route::kPartialSumCount && payload.size() == sum_byte_count_) {
        hops_[hop_index].received_sums[sender_index][source] = payload;
        continue;
      }
      if (source == destination || !route_->has_path(source, destination)) {
        throw_error(ErrorCode::kCorruption,
                    "relayed payload has source={} and destination={}, which are no pair of this round",
                    source, destination);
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

  bool has_arrived(size_t hop_index, size_t sender_index) {
    const std::lock_guard lock(mutex_);
    return hops_[hop_index].has_arrived[sender_index];
  }

  // Every message must have arrived.
  std::vector<Delivery>& get_deliveries() { return deliveries_; }

  void stop_forwarding() {
    const std::lock_guard lock(mutex_);
    transport_ = nullptr;
  }

 private:
  using PartialSums = std::array<Bytes, Route::kPartialSumCount>;  // An empty one is zero.

  struct HopState {
    std::vector<Bytes> outgoing_messages;    // by receiver
    std::vector<bool> has_arrived;           // by sender
    std::vector<PartialSums> received_sums;  // likewise
  };

  static void append_entry(uint64_t source, uint64_t destination, ByteView payload, Bytes& message) {
    ByteWriter writer(message);
    writer.write_varint(source);
    writer.write_varint(destination);
    writer.write_sized(payload);
  }

  // Every message of that hop must have arrived.
  void merge_partial_sums(size_t hop_index) {
    const Route::Hop& hop = route_->get_hops()[hop_index];
    PartialSums sums;
    for (size_t index = 0; index < sums.size() && sum_byte_count_ > 0; ++index) {
      for (const auto [holder, term_index] : hop.sum_terms[index]) {
        const size_t sender_index = std::ranges::lower_bound(hop.senders, holder) - hop.senders.begin();
        const Bytes& term =
            (holder == partition_ ? partial_sums_ : hops_[hop_index].received_sums[sender_index])[term_index];
        if (sums[index].empty()) {
          sums[index] = term;
        } else if (!term.empty()) {
          reduction_.merge_partials(term, sums[index]);
        }
      }
    }
    partial_sums_ = std::move(sums);
  }

  // Appends the payload to its message in the first hop that moves it.
  void route_payload(size_t first_hop_index, PartitionId source, PartitionId destination, ByteView payload) {
    for (size_t hop_index = first_hop_index; hop_index < hops_.size(); ++hop_index) {
      const std::vector<PartitionId>& receivers = route_->get_hops()[hop_index].receivers;
      const auto receiver =
          std::ranges::find(receivers, route_->find_next_holder(hop_index, source, destination));
      if (receiver != receivers.end()) {
        append_entry(source, destination, payload,
                     hops_[hop_index].outgoing_messages[receiver - receivers.begin()]);
        return;
      }
    }
    throw_error(ErrorCode::kCorruption, "payload from partition {} to {} was misrouted to {}", source,
                destination, partition_);
  }

  void send_ready_hops() {
    for (; transport_ != nullptr && sent_hop_count_ < hops_.size(); ++sent_hop_count_) {
      if (sent_hop_count_ > 0) {
        if (std::ranges::count(hops_[sent_hop_count_ - 1].has_arrived, false) > 0) {
          return;
        }
        merge_partial_sums(sent_hop_count_ - 1);
      }
      const Route::Hop& hop = route_->get_hops()[sent_hop_count_];
      // Starts after this partition, so that the senders of a hop do not all send to the same one first.
      const size_t first_index = std::ranges::lower_bound(hop.receivers, partition_) - hop.receivers.begin();
      for (size_t offset = 0; offset < hop.receivers.size(); ++offset) {
        const size_t index = (first_index + offset) % hop.receivers.size();
        Bytes& message = hops_[sent_hop_count_].outgoing_messages[index];
        for (size_t sum_index = 0; sum_index < partial_sums_.size(); ++sum_index) {
          if (!partial_sums_[sum_index].empty()) {
            append_entry(sum_index, sum_index, partial_sums_[sum_index], message);
          }
        }
        transport_->send_message(hop.receivers[index], Lane::kRows, first_tag_ + hop.tag_offset,
                                 std::move(message), traffic_);
      }
    }
  }

  const std::shared_ptr<const Route> route_;
  const uint8_t first_tag_;
  const TrafficClass traffic_;
  const PartitionId partition_;

  std::mutex mutex_;
  Transport* transport_;  // null after stop_forwarding
  std::vector<HopState> hops_;
  size_t sent_hop_count_ = 0;
  std::vector<Delivery> deliveries_;
  ReductionOperator reduction_;
  size_t sum_byte_count_ = 0;
  PartialSums partial_sums_;  // those of the last hop that was sent
};

RelayRound::RelayRound(Transport& transport, std::shared_ptr<const Route> route, uint8_t first_tag,
                       TrafficClass traffic)
    : transport_(transport),
      route_(std::move(route)),
      first_tag_(first_tag),
      forwarder_(std::make_shared<Forwarder>(transport, route_, first_tag, traffic)) {}

RelayRound::~RelayRound() { forwarder_->stop_forwarding(); }

void RelayRound::add_payload(PartitionId destination, ByteView payload) {
  forwarder_->add_payload(destination, payload);
}

void RelayRound::add_reduction(ReductionOperator reduction, Bytes partials) {
  forwarder_->add_reduction(std::move(reduction), std::move(partials));
}

void RelayRound::finish_reduction(std::span<char> results) { forwarder_->finish_reduction(results); }

void RelayRound::start_relay() {
  forwarder_->send_first_hop();
  const std::vector<Route::Hop>& hops = route_->get_hops();
  for (size_t hop_index = 0; hop_index < hops.size(); ++hop_index) {
    for (size_t sender_index = 0; sender_index < hops[hop_index].senders.size(); ++sender_index) {
      transport_.post_eager_receive(get_queue(hop_index, sender_index),
                                    [forwarder = forwarder_, hop_index, sender_index](const Bytes& message) {
                                      forwarder->handle_message(hop_index, sender_index, message);
                                    });
    }
  }
}

std::vector<RelayRound::Delivery>& RelayRound::wait_for_deliveries() {
  const std::vector<Route::Hop>& hops = route_->get_hops();
  for (size_t hop_index = 0; hop_index < hops.size(); ++hop_index) {
    for (size_t sender_index = 0; sender_index < hops[hop_index].senders.size(); ++sender_index) {
      transport_.wait_for_receives(get_queue(hop_index, sender_index),
                                   [&] { return forwarder_->has_arrived(hop_index, sender_index); });
    }
  }
  return forwarder_->get_deliveries();
}

QueueId RelayRound::get_queue(size_t hop_index, size_t sender_index) const {
  const Route::Hop& hop = route_->get_hops()[hop_index];
  return {hop.senders[sender_index], Lane::kRows, static_cast<uint8_t>(first_tag_ + hop.tag_offset)};
}

}  // namespace halograph
