// Names the slow partitions of a job and estimates the speeds of their workers. journal/stragglers.md has the
// measurements behind the thresholds.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "coordinator/policy/step_sample.h"

namespace halograph {

// What held for nearly every step of the observation window.
struct SpeedEstimate {
  // By partition. A speed differs from the planned one only if the evidence is sustained.
  std::vector<double> speeds;
  std::vector<StragglerCause> causes;
  std::vector<SlowdownSource> slowdown_sources;  // of the present or latest slowdown
  // The part of a step that the slowest worker determines, with and without the stragglers.
  double critical_seconds = 0;
  double healthy_critical_seconds = 0;
};

// A straggler is named after a few steps, which may be noise. Speeds, which lead to moves, change only after
// a whole window of steps and of time. One detector serves one partition map. Not thread-safe.
class StragglerDetector {
 public:
  // `timings` has one entry per partition. Steps must rise.
  void add_step(Step step, Instant now, std::span<const PartitionTiming> timings);

  StragglerCause get_cause(PartitionId partition) const;

  // Empty until the shortest window is full.
  SpeedEstimate estimate_speeds() const;

 private:
  // The mean of the values so far, and later of about the last hundred.
  class RunningMean {
   public:
    void add_value(double value);
    double get_value_or(double fallback) const { return value_count_ > 0 ? mean_ : fallback; }

   private:
    double mean_ = 0;
    int value_count_ = 0;
  };

  void update_baselines();

  std::deque<StepSample> samples_;
  std::vector<PartitionTiming> latest_timings_;
  // By partition, over the steps in which it was no straggler. It absorbs the machine's own speed and the
  // error of expected_seconds.
  std::vector<RunningMean> baseline_slowdowns_;
  // A step's time over its critical_seconds, while no link was slow.
  RunningMean baseline_step_ratio_;
};

// The seconds that each step saves if a map balanced for `planned_speeds` is replaced with one balanced for
// `new_speeds`, of any length.
double estimate_step_gain(const SpeedEstimate& estimate, std::span<const double> planned_speeds,
                          std::span<const double> new_speeds);

}  // namespace halograph
