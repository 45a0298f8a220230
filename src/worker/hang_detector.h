// Gives the worker's computation a deadline on progress, which is independent of the length of a step.
#pragma once

#include <optional>
#include <string>

#include "common/compute_progress.h"

namespace halograph {

// Not thread-safe. See journal/exclusion.md.
class HangDetector {
 public:
  explicit HangDetector(Duration failure_timeout) : failure_timeout_(failure_timeout) {}

  // Call it several times per failure timeout. `is_waiting` tells whether the training thread waits for a
  // peer, the leader or storage, each of which has a deadline of its own.
  void add_sample(Instant now, bool is_waiting, const ComputeProgress& progress);

  // Empty unless the computation hangs.
  std::string get_hang_reason() const;

 private:
  Duration failure_timeout_;
  std::optional<Instant> sample_time_;
  ComputeProgress progress_;
  Duration time_without_cpu_{};
  Duration time_without_task_{};
};

}  // namespace halograph
