// ModelState.replay_record: what a replay needs of each step of the original job.
#pragma once

#include "common/bytes.h"
#include "training.pb.h"

namespace halograph {

// Steps are appended in order, from the first.
void append_replay_step(ByteView weights_digest, Bytes& replay_record);

// Compares each step of a replay with that of the original job.
class ReplayVerifier {
 public:
  // Throws kCorruption.
  explicit ReplayVerifier(ByteView replay_record);

  // Follows each update, once `state` has its record. Throws kConflict unless the original job had the same
  // weights. After the last recorded step, it removes the replay from `state` and returns true. The steps
  // of successive calls ascend.
  bool verify_step(proto::ModelState& state);

  bool has_record() const { return step_count_ > 0; }

 private:
  int64_t step_count_ = 0;
  // The part of the record that verify_step has read.
  int64_t read_step_count_ = 0;
  size_t read_byte_count_ = 0;
};

}  // namespace halograph
