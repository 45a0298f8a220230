// Gives the worker's computation and checkpoints a deadline on progress, which is independent of the length
// of a step.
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

  // The same for the checkpoint's threads, with CheckpointWriter::get_activity_deadline.
  void add_checkpoint_sample(Instant now, Instant activity_deadline);

  // Empty unless the computation or a checkpoint hangs.
  std::string get_hang_reason() const;

 private:
  Duration take_interval(std::optional<Instant>& sample_time, Instant now) const;

  Duration failure_timeout_;
  std::optional<Instant> checkpoint_sample_time_;
  Duration checkpoint_overdue_time_{};
  std::optional<Instant> sample_time_;
  ComputeProgress progress_;
  Duration time_without_cpu_{};
  Duration time_without_task_{};
};

}  // namespace halograph
