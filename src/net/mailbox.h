// The parts that every Transport shares: queues of received messages, and byte counters.
#pragma once

#include <atomic>
#include <map>
#include <optional>

#include "common/runtime.h"
#include "net/transport.h"

namespace halograph {

struct QueueId {
  PartitionId peer = 0;
  Lane lane = Lane::kRows;
  uint8_t tag = 0;

  auto operator<=>(const QueueId&) const = default;
};

// Thread-safe, with one consumer. A message wakes the consumer only if it waits for that queue.
class Mailbox {
 public:
  explicit Mailbox(Runtime& runtime) : condition_(runtime.make_condition_variable()) {}

  void push_message(QueueId queue, Bytes message);

  // Both throw kAborted after abort_waits.
  Bytes pop_message(QueueId queue);
  std::optional<Bytes> try_pop_message(QueueId queue);

  void abort_waits();

 private:
  std::optional<Bytes> take_message(QueueId queue);  // Requires mutex_.

  std::mutex mutex_;
  std::unique_ptr<ConditionVariable> condition_;
  std::multimap<QueueId, Bytes> messages_;  // Equal keys keep their insertion order.
  std::optional<QueueId> awaited_queue_;
  bool is_aborted_ = false;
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
