// Chooses the time between checkpoints from their cost and the rate of faults. See
// journal/checkpoint-schedule.md.
#pragma once

#include <deque>
#include <optional>

#include "worker/step_statistics.h"

namespace halograph {

struct CheckpointPeriodInputs {
  // WorkerOptions::checkpoint_period. It does not apply to a job with a checkpoint_interval.
  std::optional<Duration> default_period;
  double estimated_cost_seconds = 0;  // Directive.checkpoint_cost_seconds
  double faults_per_second = 0;
};

// The value of RunReport.checkpoint_cost_seconds for one snapshot of `byte_count` bytes.
double estimate_checkpoint_cost_seconds(Duration snapshot_time, size_t byte_count, int thread_count);

// The upper bound of compute_checkpoint_period. Both return Duration::max() if no checkpoint is due by time.
Duration compute_max_checkpoint_period(const CheckpointPeriodInputs& inputs);

// The period that minimizes the time lost to checkpoints and repeated steps, with at most 3% for checkpoints.
Duration compute_checkpoint_period(const CheckpointPeriodInputs& inputs, double measured_cost_seconds);

// Times one job's steps on one worker. It spans generations, so a recovery does not restart the period.
class CheckpointTimer {
 public:
  // `is_saving` is true if a checkpoint was pending during the step or began after it.
  void add_step(const StepMeasurement& measurement, bool is_saving);
  void restart_period() { elapsed_time_ = {}; }
  // Forgets the step time, which changes with the partition map and the exchange mode.
  void reset_baseline();

  // Of the completed steps since restart_period. Outages and set-ups add nothing that a checkpoint could
  // save.
  Duration get_elapsed_time() const { return elapsed_time_; }
  // The median time by which the latest checkpoints delayed the steps, or 0.
  double get_measured_cost_seconds() const;

 private:
  Duration elapsed_time_{};
  bool is_fresh_ = false;
  std::deque<double> baseline_step_seconds_;  // of the latest steps without a checkpoint or an evaluation
  std::optional<double> pending_cost_seconds_;
  std::deque<double> cost_seconds_;
};

}  // namespace halograph
