// ModelState.replay_record: what a replay needs of each step of the original job.
#pragma once

#include <vector>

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
  // weights. After the last recorded step, it removes the replay from `state` and returns true.
  bool verify_step(proto::ModelState& state) const;

  bool has_record() const { return !digest_prefixes_.empty(); }

 private:
  std::vector<Bytes> digest_prefixes_;  // by step
};

}  // namespace halograph
