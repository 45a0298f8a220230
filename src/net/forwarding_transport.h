// A base for transports that observe or filter the messages sent through another one. Eager handlers
// call send_message on network threads, unless post_eager_receive is overridden to call post_receive.
#pragma once

#include <utility>

#include "net/transport.h"

namespace halograph {

class ForwardingTransport : public Transport {
 public:
  // `base` must outlive this transport.
  explicit ForwardingTransport(Transport& base) : base_(base) {}

  void send_message(PartitionId peer, Lane lane, uint8_t tag, Bytes message, TrafficClass traffic) override {
    base_.send_message(peer, lane, tag, std::move(message), traffic);
  }

  PartitionId get_partition() const override { return base_.get_partition(); }
  uint32_t get_partition_count() const override { return base_.get_partition_count(); }
  void post_receive(QueueId queue, ReceiveHandler handler) override {
    base_.post_receive(queue, std::move(handler));
  }
  void post_eager_receive(QueueId queue, ReceiveHandler handler) override {
    base_.post_eager_receive(queue, std::move(handler));
  }
  void wait_for_receives(QueueId queue, const std::function<bool()>& is_done) override {
    base_.wait_for_receives(queue, is_done);
  }
  void abort_transport() override { base_.abort_transport(); }
  TrafficCounts get_sent_byte_counts() const override { return base_.get_sent_byte_counts(); }
  Instant get_time() const override { return base_.get_time(); }
  PartitionId get_first_on_host(PartitionId partition) const override {
    return base_.get_first_on_host(partition);
  }

 private:
  Transport& base_;
};

}  // namespace halograph
