// Reliable messages between the partitions of one generation of a job.
#pragma once

#include <array>
#include <cstdint>

#include "common/bytes.h"
#include "common/ids.h"

namespace halograph {

// Lanes have separate connections, so reductions never queue behind rows.
enum class Lane : uint8_t { kRows, kReduction };
constexpr size_t kLaneCount = 2;

// The counter to which a message's bytes are added.
enum class TrafficClass : uint8_t { kBoundary, kAllReduce, kEvaluation, kCheckpoint, kSetup };
constexpr size_t kTrafficClassCount = 5;
using TrafficCounts = std::array<uint64_t, kTrafficClassCount>;

// Messages with the same sender, receiver, lane and tag arrive once and in order, whatever happens to the
// connections. One thread sends and receives; any thread may abort and read the counters.
class Transport {
 public:
  virtual ~Transport() = default;

  virtual PartitionId get_partition() const = 0;
  virtual uint32_t get_partition_count() const = 0;

  // Whether all partitions share one host, where bytes are cheap and messages are not. All give one answer.
  virtual bool is_single_host() const { return false; }

  // Returns without blocking. `message` may have any size. `peer` differs from get_partition().
  virtual void send_message(PartitionId peer, Lane lane, uint8_t tag, Bytes message,
                            TrafficClass traffic) = 0;

  // Waits for as long as it takes. Throws kAborted after abort_transport.
  virtual Bytes receive_message(PartitionId peer, Lane lane, uint8_t tag) = 0;

  // Makes every current and later receive_message throw.
  virtual void abort_transport() = 0;

  virtual TrafficCounts get_sent_byte_counts() const = 0;
};

}  // namespace halograph
