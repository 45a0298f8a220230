// Chooses between stale and fresh exchange, from values that are identical on every partition.
//
// A job starts stale, and goes fresh as soon as its StalenessMonitor reports an excess. While it is fresh,
// trials at doubling intervals run stale steps that are discarded. The job goes stale again if a trial stays
// within half of the monitor's limits and its loss keeps up with the fresh steps that follow. A job that has
// gone fresh once also ends fresh, so that a late failure of stale exchange cannot reach its final weights.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/ids.h"
#include "exchange/staleness_monitor.h"

namespace halograph {

// Sums over all partitions.
struct StepObservation {
  double loss = 0;
  std::vector<double> curvatures;
};

// Methods that return a string describe their decision for the history, or return an empty one.
class Guard {
 public:
  // Runs the pass and the update of a stale step on a copy of the weights. Calls have consecutive steps.
  using TrialStepFunction = std::function<StepObservation(Step step)>;

  // `state` is empty or a result of serialize_state. Throws kCorruption otherwise.
  Guard(const ModelSpec& spec, ByteView state);

  // The mode of the next pass.
  bool is_fresh() const { return schedule_.fresh_period_count > schedule_.return_count; }

  // Whether run_trial must precede the pass of `step`.
  bool is_trial_due(Step step) const;
  std::string run_trial(Step step, const TrialStepFunction& run_stale_step);

  // Follows the pass of `step`, and may change is_fresh().
  std::string observe_step(Step step, const StepObservation& observation);

  Bytes serialize_state() const;

 private:
  struct Schedule {
    int64_t fresh_period_count = 0;
    int64_t return_count = 0;
    Step trial_interval = 0;
    Step next_trial_step = 0;
    // The step after the last one of a trial that stayed within the limits.
    Step comparison_end_step = 0;
    // Means over the steps before comparison_end_step.
    double trial_loss = 0;
    double fresh_loss = 0;
  };

  Step get_final_fresh_step() const;
  void schedule_next_trial(Step step);
  std::string observe_stale_step(Step step, const StepObservation& observation);
  std::string observe_fresh_step(Step step, double loss);

  ModelSpec spec_;
  Schedule schedule_;
  StalenessMonitor monitor_;
};

}  // namespace halograph
