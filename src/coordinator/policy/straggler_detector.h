// Names the slow partitions of a job and estimates the speeds of their workers. journal/stragglers.md has the
// measurements behind the thresholds.
#pragma once

#include <deque>
#include <ranges>
#include <span>
#include <vector>

#include "coordinator/policy/step_sample.h"

namespace halograph {

// What held for nearly every step of the observation window.
struct SpeedEstimate {
  // By partition. A speed differs from the planned one only if the evidence is sustained.
  std::vector<double> speeds;
  std::vector<StragglerCause> causes;
  // By partition: the straggler computes slowly because it gets too little CPU time.
  std::vector<bool> is_starved;
  // The part of a step that the slowest worker determines, with and without the stragglers.
  double pace_seconds = 0;
  double healthy_pace_seconds = 0;
};

// A straggler is named after a few steps, which may be noise. Speeds, which lead to moves, change only after
// a whole window of steps and of time. One detector serves one partition map. Not thread-safe.
class StragglerDetector {
 public:
  // `timings` has one entry per partition. Steps must rise.
  void add_step(Step step, Instant now, std::span<const PartitionTiming> timings);

  StragglerCause get_cause(PartitionId partition) const;

  // Empty until the window is full. A slowdown must have lasted about as long as `move_duration`.
  SpeedEstimate estimate_speeds(Duration move_duration) const;

 private:
  using Window = std::ranges::subrange<std::deque<StepSample>::const_iterator>;

  // The mean of the values so far, and later of about the last hundred.
  class RunningMean {
   public:
    void add_value(double value);
    double get_value_or(double fallback) const { return value_count_ > 0 ? mean_ : fallback; }

   private:
    double mean_ = 0;
    int value_count_ = 0;
  };

  void update_usual_slowdowns();
  void update_usual_step_ratio();
  // The shortest run of the latest samples that is long enough, or none.
  Window select_window(double step_count, Duration duration) const;
  double get_noise_window_steps() const;
  bool is_starved(const Window& window, PartitionId partition) const;
  bool is_slower_than_usual(const Window& window, PartitionId partition) const;
  bool has_slow_network(const Window& window, PartitionId partition) const;
  void dismiss_minor_stragglers(const Window& window, SpeedEstimate& estimate) const;
  double estimate_speed(const Window& window, const Window& noise_window, PartitionId partition,
                        StragglerCause cause) const;
  double get_spread() const { return spread_.get_value_or(1); }

  std::deque<StepSample> samples_;
  std::vector<PartitionTiming> latest_timings_;
  // The noise: each partition's slowdown over its usual one, of the median over the fastest tenth. Neither
  // stragglers nor machines of different speeds raise it.
  RunningMean spread_;
  // By partition, over the steps in which it was no straggler. It absorbs the machine's own speed and the
  // error of expected_seconds.
  std::vector<RunningMean> usual_slowdowns_;
  // A step's time over its longest busy time, while no link was slow.
  RunningMean usual_step_ratio_;
};

// The seconds that each step saves if a map balanced for `planned_speeds` is replaced with one balanced for
// `new_speeds`, of any length.
double estimate_step_gain(const SpeedEstimate& estimate, std::span<const double> planned_speeds,
                          std::span<const double> new_speeds);

}  // namespace halograph
