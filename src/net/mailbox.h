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

  // Whether the consumer waits and, unless a message arrives, has no reason to wake up until after `time`.
  bool is_consumer_waiting(Instant time) const;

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

  void add_quorum_thread() { has_quorum_thread_ = true; }

  // Mailbox::is_consumer_waiting for every thread. Without a quorum thread, as in a replay, the training
  // thread consumes both mailboxes.
  bool are_consumers_waiting(Instant time) const {
    const bool has_training_waiter = training_mailbox_.is_consumer_waiting(time);
    const bool has_quorum_waiter = quorum_mailbox_.is_consumer_waiting(time);
    return has_quorum_thread_ ? has_training_waiter && has_quorum_waiter
                              : has_training_waiter || has_quorum_waiter;
  }

 private:
  Mailbox quorum_mailbox_;
  Mailbox training_mailbox_;
  std::atomic<bool> has_quorum_thread_ = false;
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
