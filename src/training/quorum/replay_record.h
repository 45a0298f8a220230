// ModelState.replay_record: what a replay needs of each step of the original job.
#pragma once

#include <vector>

#include "training/quorum/quorum.h"

namespace halograph {

// Steps are appended in order, from the first.
void append_replay_step(ByteView participation, ByteView weights_digest, Bytes& replay_record);

class ReplayRecord {
 public:
  // `replay_record` must outlive this object. Throws kCorruption.
  explicit ReplayRecord(ByteView replay_record);

  Step get_step_count() const { return std::ssize(updates_); }

  bool depends_on_timing() const {
    return std::ranges::any_of(updates_, [](const Update& update) { return !update.participation.empty(); });
  }

  // For a ParticipationSource.
  PlannedUpdate plan_update(PartitionId partition, Step step, QuorumShape shape) const;

  // Throws kConflict unless update `step` of the original job gave these weights.
  void check_weights_digest(Step step, ByteView weights_digest) const;

 private:
  struct Update {
    ByteView participation;
    ByteView digest_prefix;
  };

  std::vector<Update> updates_;
};

}  // namespace halograph
