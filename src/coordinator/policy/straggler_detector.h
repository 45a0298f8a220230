// Names the slow partitions of a job and estimates the speeds of their workers. journal/stragglers.md has the
// measurements behind the thresholds.
#pragma once

#include <deque>
#include <limits>
#include <span>
#include <vector>

#include "common/ids.h"
#include "common/runtime.h"

namespace halograph {

struct PartitionTiming {
  // Medians over the partition's last few steps, so one pause does not show.
  double busy_seconds = 0;
  double wait_seconds = 0;
  double round_trip_seconds = 0;
  // Proportional to the partition's work.
  double expected_seconds = 1;
  // The speed of its worker, at most 1, for which the partition map was balanced.
  double planned_speed = 1;
};

enum class StragglerCause : uint8_t { kNone, kCompute, kNetwork };

// What held for every sample of the observation window.
struct SpeedEstimate {
  // By partition. A speed differs from the planned one only if the evidence is sustained.
  std::vector<double> speeds;
  std::vector<StragglerCause> causes;
  // What sets the pace now, and the busy time of the slowest partition that is no straggler.
  double pace_seconds = 0;
  double healthy_pace_seconds = 0;
};

// A straggler is named after a few steps, which may be noise. Speeds, which lead to moves, change only after
// a whole window of steps and of time. Not thread-safe.
class StragglerDetector {
 public:
  // `timings` has one entry per partition. Ignores a sample whose step is not higher than the last one's.
  void add_sample(Step step, Instant now, std::span<const PartitionTiming> timings);

  StragglerCause get_cause(PartitionId partition) const;

  // Empty until the window is full. `threads_per_core` is that of the job's most crowded host: workers that
  // compete for cores differ in speed for seconds.
  SpeedEstimate estimate_speeds(double threads_per_core) const;

 private:
  struct Observation {
    // Seconds per unit of work, relative to the median partition.
    double slowdown = 1;
    double busy_seconds = 0;
    double step_seconds = 0;
    // The time of a step, relative to the median partition's busy time.
    double relative_step_time = 1;
    double planned_speed = 1;
    StragglerCause cause = StragglerCause::kNone;
  };

  struct Sample {
    Step step = 0;
    Instant time;
    std::vector<Observation> observations;
  };

  bool is_window_full(const Sample& first_sample) const;
  template <typename Predicate>
  bool is_sustained(PartitionId partition, Predicate predicate) const;
  double compute_typical(PartitionId partition, double Observation::* member) const;
  StragglerCause find_sustained_cause(PartitionId partition, double threads_per_core) const;
  void dismiss_minor_stragglers(SpeedEstimate& estimate) const;
  double estimate_speed(PartitionId partition, StragglerCause cause) const;

  std::deque<Sample> samples_;
  // The median time per unit of work over that of the fastest tenth, smoothed. Stragglers do not raise it.
  double spread_ = 1;
  // By partition. What a partition has always shown may be an error of expected_seconds, not a slow worker.
  std::vector<double> lowest_slowdowns_;
  // Likewise, a job whose steps have always been mostly waiting may be bound by every link.
  double lowest_relative_step_time_ = std::numeric_limits<double>::infinity();
};

// The seconds that each step saves if a map balanced for `planned_speeds` is replaced with one balanced for
// `new_speeds`, of any length.
double estimate_step_gain(const SpeedEstimate& estimate, std::span<const double> planned_speeds,
                          std::span<const double> new_speeds);

}  // namespace halograph
