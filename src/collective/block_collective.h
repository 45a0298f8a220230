// The only way in which a block communicates. It hides which worker runs which block.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "collective/relay_route.h"
#include "common/error.h"
#include "net/transport.h"

namespace halograph {

// What one block expects to send to its neighbors.
struct RoundLoad {
  uint64_t byte_count = 0;     // in a typical round
  bool is_single_use = false;  // as in RoundSize
  // If the workers' mean is higher, the caller divides its bytes among several rounds.
  uint64_t max_worker_byte_count = UINT64_MAX;
  // Unless it is 0, it replaces byte_count and saves an all-reduce: every block has the neighbors of the last
  // call without it, and this multiple of that call's byte_count.
  double byte_count_factor = 0;
};

// Every method that is not const is a collective call: all blocks of the job make the same calls with the
// same tags in the same order, never from a task of a ThreadPool. The other blocks of this worker run during
// such a call, so thread-local memory does not keep its contents.
class BlockCollective {
 public:
  virtual ~BlockCollective() = default;

  virtual BlockId get_block() const = 0;
  virtual uint32_t get_block_count() const = 0;

  // Precedes the rounds, and may be repeated while none is unfinished. The neighbor relation must be
  // symmetric, and `neighbors` ascending without this block. Returns the number of rounds that `load` needs,
  // which depends on the placement.
  virtual uint64_t connect_neighbors(std::span<const BlockId> neighbors, const RoundLoad& load) = 0;
  virtual std::span<const BlockId> get_neighbors() const = 0;

  // These are the methods of AllToAll, with blocks as neighbors. is_relayed() is the same for all blocks, but
  // depends on the placement, so no result may depend on it.
  virtual bool is_relayed() const = 0;
  virtual void start_round(uint8_t tag, std::vector<Bytes> payloads, TrafficClass traffic) = 0;
  virtual std::vector<Bytes> finish_round(uint8_t tag) = 0;
  virtual void start_sparse_round(uint8_t tag, std::vector<Bytes> payloads, TrafficClass traffic,
                                  Pairing pairing = {}) = 0;
  virtual std::vector<Bytes> finish_sparse_round(uint8_t tag,
                                                 const std::function<bool(size_t)>& has_payload) = 0;

  // A sparse round whose finish also replaces `values` with their element-wise ReproducibleSum over all
  // blocks. On a relayed route that costs no message. A set-up has no such round.
  virtual void start_summing_round(uint8_t /*tag*/, std::vector<Bytes>&& /*payloads*/,
                                   std::span<float> /*values*/, TrafficClass /*traffic*/) {
    throw_error(ErrorCode::kInternal, "start_summing_round was called in the set-up of block {}",
                get_block());
  }

  // One round between all blocks, for set-up. `payloads` and the result are indexed by block.
  virtual std::vector<Bytes> exchange_with_all(std::vector<Bytes> payloads, TrafficClass traffic) = 0;

  // Replaces `values` with their element-wise ReproducibleSum over all blocks.
  virtual void sum_over_blocks(std::span<double> values, TrafficClass traffic) = 0;
};

}  // namespace halograph
