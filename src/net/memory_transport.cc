#include "net/memory_transport.h"

#include <atomic>
#include <exception>
#include <thread>
#include <vector>

#include "net/mailbox.h"

namespace halograph {
namespace {

class MemoryTransport final : public Transport {
 public:
  MemoryTransport(PartitionId partition, const std::vector<std::unique_ptr<Mailbox>>& mailboxes)
      : partition_(partition), mailboxes_(mailboxes) {}

  PartitionId get_partition() const override { return partition_; }

  uint32_t get_partition_count() const override { return mailboxes_.size(); }

  void send_message(PartitionId peer, Lane lane, uint8_t tag, Bytes message, TrafficClass traffic) override {
    check_invariant(peer < mailboxes_.size(), "peer is a partition");
    traffic_.add_bytes(traffic, message.size());
    mailboxes_[peer]->push_message({partition_, lane, tag}, std::move(message));
  }

  void post_receive(QueueId queue, ReceiveHandler handler) override {
    mailboxes_[partition_]->post_receive(queue, std::move(handler));
  }

  void wait_for_receives(QueueId queue, const std::function<bool()>& is_done) override {
    mailboxes_[partition_]->run_handlers(queue, is_done, /*may_block=*/true);
  }

  void abort_transport() override { mailboxes_[partition_]->abort_waits(); }

  TrafficCounts get_sent_byte_counts() const override { return traffic_.get_counts(); }

 private:
  PartitionId partition_;
  const std::vector<std::unique_ptr<Mailbox>>& mailboxes_;
  TrafficCounter traffic_;
};

}  // namespace

void run_partitions_in_memory(uint32_t partition_count, const std::function<void(Transport&)>& body) {
  std::vector<std::unique_ptr<Mailbox>> mailboxes(partition_count);
  for (auto& mailbox : mailboxes) {
    mailbox = std::make_unique<Mailbox>(get_system_runtime());
  }
  std::atomic_flag has_failed;
  std::exception_ptr first_exception;
  const auto run_partition = [&](PartitionId partition) {
    try {
      MemoryTransport transport(partition, mailboxes);
      body(transport);
    } catch (...) {
      if (!has_failed.test_and_set()) {
        first_exception = std::current_exception();
        for (const auto& mailbox : mailboxes) {
          mailbox->abort_waits();
        }
      }
    }
  };
  std::vector<std::jthread> threads;
  threads.reserve(partition_count);
  for (PartitionId partition = 0; partition < partition_count; ++partition) {
    threads.emplace_back(run_partition, partition);
  }
  threads.clear();
  if (first_exception) {
    std::rethrow_exception(first_exception);
  }
}

}  // namespace halograph
