// Notices that the store has lost commits, or may have, while this process was running.
#pragma once

#include <algorithm>
#include <optional>

#include "common/runtime.h"
#include "coordinator/etcd/store_position.h"

namespace halograph {

// Not thread-safe.
class ContinuityTracker {
 public:
  // The store may have been replaced within any `max_gap` without an observation.
  explicit ContinuityTracker(Duration max_gap) : max_gap_(max_gap) {}

  // The leader key shows `commit`, of a term that began when the store was at `previous_commit`.
  // `restart_count` rises whenever the store is started from its directories.
  void observe_leader(CommitId commit, CommitId previous_commit, uint64_t restart_count, Instant now) {
    const CommitId successor = commit_ && commit.term == commit_->term ? commit : previous_commit;
    if (!commit_ || successor.term != commit_->term || successor < *commit_ ||
        restart_count != restart_count_ || now - observation_time_ >= max_gap_) {
      // An old copy holds the leader key of its time too. etcd renews every lease at each start and election,
      // so only a further commit shows that its leader runs.
      min_continuous_term_ = commit.term + 1;
    } else if (commit > *commit_) {
      min_continuous_term_ = std::min(min_continuous_term_, commit.term);
    }
    commit_ = commit;
    restart_count_ = restart_count;
    observation_time_ = now;
  }

  // As in Leadership.
  uint64_t get_min_continuous_term() const { return min_continuous_term_; }

 private:
  const Duration max_gap_;
  std::optional<CommitId> commit_;
  uint64_t restart_count_ = 0;
  Instant observation_time_;
  uint64_t min_continuous_term_ = 0;
};

}  // namespace halograph
