// Reliable messages between the partitions of one generation of a job.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "common/bytes.h"
#include "common/ids.h"
#include "common/runtime.h"

namespace halograph {

// kReduction has its own connections, so an all-reduce never queues behind rows.
enum class Lane : uint8_t { kRows, kReduction };
constexpr size_t kLaneCount = 2;

// Every tag is below this.
constexpr uint8_t kTransportTagCount = 128;

// The counter to which a message's bytes are added.
enum class TrafficClass : uint8_t { kBoundary, kAllReduce, kEvaluation, kCheckpoint, kSetup };
constexpr size_t kTrafficClassCount = 5;
using TrafficCounts = std::array<uint64_t, kTrafficClassCount>;

// The messages from one peer that have the same lane and tag.
struct QueueId {
  PartitionId peer = 0;
  Lane lane = Lane::kRows;
  uint8_t tag = 0;

  auto operator<=>(const QueueId&) const = default;
};

// May send messages and post receives, but not wait.
using ReceiveHandler = std::function<void(Bytes message)>;

// The messages of a queue arrive once and in order, whatever happens to the connections. One thread receives;
// any thread may send, abort and read the counters.
class Transport {
 public:
  virtual ~Transport() = default;

  virtual PartitionId get_partition() const = 0;
  virtual uint32_t get_partition_count() const = 0;

  // Returns without blocking. `message` may have any size. `peer` may be this partition.
  virtual void send_message(PartitionId peer, Lane lane, uint8_t tag, Bytes message,
                            TrafficClass traffic) = 0;

  // Reserves the oldest unreserved message of `queue` for `handler`, and returns without calling it.
  virtual void post_receive(QueueId queue, ReceiveHandler handler) = 0;

  // The same, but `handler` may run as soon as its message is there: within this call, or on a network
  // thread. It must not block, and it may run after a wait has thrown. Its exception is thrown by a wait.
  virtual void post_eager_receive(QueueId queue, ReceiveHandler handler) {
    post_receive(queue, std::move(handler));
  }

  // Runs the handlers of all queues as their messages arrive, until `is_done()`.
  // `queue` has a posted receive that `is_done` depends on; its peer is the one reported if it is silent.
  // The handlers of other peers' messages with its lane and tag may be deferred until its message arrives.
  // Throws what a handler throws, and kAborted after abort_transport. The transport is then unusable.
  virtual void wait_for_receives(QueueId queue, const std::function<bool()>& is_done) = 0;

  // These post one receive per peer and wait for all of them.
  std::vector<Bytes> receive_messages(std::span<const PartitionId> peers, Lane lane, uint8_t tag);
  Bytes receive_message(PartitionId peer, Lane lane, uint8_t tag);

  // Makes every current and later wait throw.
  virtual void abort_transport() = 0;

  virtual TrafficCounts get_sent_byte_counts() const = 0;

  // For measuring the network. It is constant if messages cross none.
  virtual Instant get_time() const { return {}; }

  // The lowest partition on the host of `partition`.
  virtual PartitionId get_first_on_host(PartitionId partition) const { return partition; }
};

}  // namespace halograph
