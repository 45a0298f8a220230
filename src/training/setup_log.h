// Lets a worker build one block again, while the other blocks are not being built.
//
// What a block sends during its set-up is a function of the dataset, the settings and the block map. So a
// block that is loaded does not take part again: its log supplies what it sent the first time. See
// journal/block-moves.md.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <vector>

#include "collective/block_collective.h"
#include "common/job_config.h"

namespace halograph {

// A block's larger log is discarded. The job's blocks then move only between generations, and are all
// rebuilt.
//
// A log has each sent row's features, and often their aggregate too. If those are much wider than the hidden
// rows, the logs would be a large part of a worker's memory, so only small ones are kept. Without a fixed
// block map, a log serves only a spare, which loads a large block for much longer than the others set up.
inline int64_t get_max_setup_log_bytes(const JobConfig& config, int64_t feature_count) {
  if (feature_count > 2 * config.hidden) {
    return int64_t{4} << 20;
  }
  return config.blocks > 0 ? INT64_MAX : int64_t{128} << 20;
}

// Builds a block with the collective calls of its argument, which is valid during the call.
using BlockSetup = std::function<void(BlockCollective&)>;

// The calls that one block made during its set-up.
class SetupLog {
 public:
  // A collective call, which the blocks that are set in `is_missing` make while the others call replay_setup.
  // Returns nothing if the log has more than `max_byte_count` bytes.
  static std::optional<SetupLog> record_setup(BlockCollective& collective,
                                              const std::vector<bool>& is_missing, int64_t max_byte_count,
                                              const BlockSetup& set_up);
  void replay_setup(BlockCollective& collective, const std::vector<bool>& is_missing) const;

  // Appends what this block sent to `receiver`.
  void append_payloads(BlockId receiver, Bytes& output) const;

  // Runs the set-up of `block` without communication. `payloads` has the output of append_payloads(block) of
  // every other block's log, by block. Throws kAborted at the first call after `is_cancelled` is set.
  SetupLog record_setup_alone(BlockId block, std::span<const ByteView> payloads,
                              const std::atomic<bool>& is_cancelled, const BlockSetup& set_up) const;

  // The logs of a job fit together if this is equal. It is below 2^32, and not 0.
  uint32_t compute_signature() const;

  // Only what the logs of all blocks have in common, which record_setup_alone needs.
  SetupLog copy_without_payloads() const;

 private:
  class DenseCollective;
  class Recorder;
  class IsolatedCollective;

  struct Call {
    enum class Kind : uint8_t { kConnect, kStartRound, kFinishRound, kExchangeWithAll, kSum };

    Kind kind = Kind::kConnect;
    uint8_t tag = 0;
    RoundLoad load;
    std::vector<BlockId> neighbors;
    std::vector<double> results;  // the sums, or the round count
    std::vector<Bytes> payloads;
  };

  std::vector<Call> calls_;
};

}  // namespace halograph
