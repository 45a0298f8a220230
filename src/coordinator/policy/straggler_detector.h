// Names the slow partitions of a job, and finds those that it should do without. journal/stragglers.md has
// the measurements behind the thresholds.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "coordinator/policy/step_sample.h"

namespace halograph {

struct StragglerReport {
  std::vector<StragglerCause> causes;  // by partition, or empty if none has one
  // The part of a recent step that the slowest worker determines, with and without the stragglers.
  double step_seconds = 0;
  double healthy_step_seconds = 0;
};

// A straggler is named after a few steps, which may be noise. It is *hopeless* once a cumulative sum of its
// excess slowdown reaches a limit, so a larger slowdown needs fewer steps. One detector serves one
// generation. Not thread-safe.
class StragglerDetector {
 public:
  // `timings` has one entry per partition.
  void add_step(std::span<const PartitionTiming> timings);

  StragglerCause get_cause(PartitionId partition) const;
  StragglerReport find_hopeless_partitions() const;

  // The median of the recent steps, or 0 before the first.
  double get_step_seconds() const;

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

  struct Evidence {
    double sum = 0;
    StragglerCause cause = StragglerCause::kNone;  // of the latest step that raised the sum
    uint32_t movable_block_count = 0;
    RunningMean usual_slowdown;  // of the steps in which it was no straggler
  };

  double get_usual_step_ratio() const;
  void update_usual_step_ratio();
  void add_evidence(const StepSample& sample, PartitionId partition);

  std::deque<StepSample> samples_;  // the latest ones
  std::vector<Evidence> evidence_;  // by partition
  // A step's time over its critical_seconds, while no link was slow.
  RunningMean usual_step_ratio_;
};

}  // namespace halograph
