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
// handlers. A message wakes the consumer only if a receive is posted for it, and not if another peer's
// message with the same lane and tag is awaited. A round of n messages then has about ln(n) wake-ups.
class Mailbox {
 public:
  explicit Mailbox(Runtime& runtime) : condition_(runtime.make_condition_variable()) {}

  void push_message(QueueId queue, Bytes message);
  // An eager `handler` runs within this call or push_message, and wakes the consumer only if its queue is the
  // awaited one.
  void post_receive(QueueId queue, ReceiveHandler handler, bool is_eager = false);

  // Runs handlers until `is_done()`, and returns true. Unless `may_block`, it returns false instead of
  // waiting for a message. Throws kAborted, naming awaited_queue.peer, after abort_waits or a handler's
  // exception.
  bool run_handlers(QueueId awaited_queue, const std::function<bool()>& is_done, bool may_block);

  void abort_waits();

  // Whether the consumer waits and, unless a message arrives, has no reason to wake up.
  bool is_consumer_waiting() const;

 private:
  struct Receive {
    ReceiveHandler handler;
    bool is_eager = false;
  };

  // These may unlock `lock`.
  void deliver_message(QueueId queue, Receive receive, Bytes message, std::unique_lock<std::mutex>& lock);
  void wake_consumer(std::unique_lock<std::mutex>& lock);

  mutable std::mutex mutex_;
  std::unique_ptr<ConditionVariable> condition_;
  // A queue has entries in one of these two at most. Equal keys keep their insertion order.
  std::multimap<QueueId, Bytes> unmatched_messages_;
  std::multimap<QueueId, Receive> unmatched_receives_;
  std::deque<std::pair<ReceiveHandler, Bytes>> matches_;
  bool is_aborted_ = false;
  bool has_run_eager_handler_ = false;    // since the consumer last asked whether it is done
  std::optional<QueueId> awaited_queue_;  // present until the waiting consumer has a reason to wake up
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
