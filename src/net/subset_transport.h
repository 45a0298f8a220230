// Lets some partitions of a generation run collective calls without the others.
#pragma once

#include <algorithm>
#include <vector>

#include "common/error.h"
#include "net/transport.h"

namespace halograph {

// Its partition i is members[i] of `base`. It shares the queues of `base`, so two members must order their
// calls on both transports alike.
class SubsetTransport final : public Transport {
 public:
  // `members` ascends and contains the partition of `base`, which must outlive this transport.
  SubsetTransport(Transport& base, std::vector<PartitionId> members)
      : base_(&base),
        members_(std::move(members)),
        partition_(std::ranges::lower_bound(members_, base.get_partition()) - members_.begin()) {}
  // A sole partition, whose collective calls need no message.
  SubsetTransport() = default;

  PartitionId get_partition() const override { return partition_; }
  uint32_t get_partition_count() const override { return members_.size(); }

  void send_message(PartitionId peer, Lane lane, uint8_t tag, Bytes message, TrafficClass traffic) override {
    get_base().send_message(members_.at(peer), lane, tag, std::move(message), traffic);
  }
  void post_receive(QueueId queue, ReceiveHandler handler) override {
    get_base().post_receive(convert_queue(queue), std::move(handler));
  }
  void wait_for_receives(QueueId queue, const std::function<bool()>& is_done) override {
    get_base().wait_for_receives(convert_queue(queue), is_done);
  }
  void abort_transport() override { get_base().abort_transport(); }
  TrafficCounts get_sent_byte_counts() const override { return get_base().get_sent_byte_counts(); }

 private:
  Transport& get_base() const {
    check_invariant(base_ != nullptr, "a sole partition does not communicate");
    return *base_;
  }
  QueueId convert_queue(QueueId queue) const { return {members_.at(queue.peer), queue.lane, queue.tag}; }

  Transport* base_ = nullptr;
  std::vector<PartitionId> members_ = {0};
  PartitionId partition_ = 0;
};

}  // namespace halograph
