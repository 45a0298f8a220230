// The parts that every Transport shares: queues of received messages, and byte counters.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <optional>

#include "common/runtime.h"
#include "net/transport.h"

namespace halograph {

// Matches messages with posted receives. Thread-safe, with one consumer, which posts receives and runs their
// handlers. A message wakes the consumer only if a receive is posted for it.
class Mailbox {
 public:
  explicit Mailbox(Runtime& runtime) : condition_(runtime.make_condition_variable()) {}

  void push_message(QueueId queue, Bytes message);
  void post_receive(QueueId queue, ReceiveHandler handler);

  // Runs handlers until `is_done()`, and returns true. It returns false instead of waiting for a message
  // beyond `deadline`, or at all without one. Throws kAborted, naming `awaited_peer`, after abort_waits or a
  // handler's exception.
  bool run_handlers(PartitionId awaited_peer, const std::function<bool()>& is_done,
                    std::optional<Instant> deadline);

  void abort_waits();

  // Whether the consumer waits and has no reason to wake up.
  bool is_consumer_waiting(Instant now) const;

 private:
  mutable std::mutex mutex_;
  std::unique_ptr<ConditionVariable> condition_;
  // A queue has entries in one of these two at most. Equal keys keep their insertion order.
  std::multimap<QueueId, Bytes> unmatched_messages_;
  std::multimap<QueueId, ReceiveHandler> unmatched_handlers_;
  std::deque<std::pair<ReceiveHandler, Bytes>> matches_;
  bool is_aborted_ = false;
  Instant wait_deadline_ = Instant::min();
};

// The mailboxes of a Transport's two receiving threads.
class LaneMailboxes {
 public:
  explicit LaneMailboxes(Runtime& runtime) : quorum_mailbox_(runtime), training_mailbox_(runtime) {}

  Mailbox& get_mailbox(Lane lane) { return lane == Lane::kQuorum ? quorum_mailbox_ : training_mailbox_; }

  void abort_waits() {
    quorum_mailbox_.abort_waits();
    training_mailbox_.abort_waits();
  }

 private:
  Mailbox quorum_mailbox_;
  Mailbox training_mailbox_;
};

// Thread-safe.
class TrafficCounter {
 public:
  void add_bytes(TrafficClass traffic, uint64_t byte_count) {
    counts_[static_cast<size_t>(traffic)].fetch_add(byte_count, std::memory_order_relaxed);
  }

  TrafficCounts get_counts() const;

 private:
  std::array<std::atomic<uint64_t>, kTrafficClassCount> counts_{};
};

}  // namespace halograph
