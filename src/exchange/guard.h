// Chooses between stale and fresh exchange, from values that are identical on every partition.
//
// A job starts stale unless its dropout is strong, and goes fresh as soon as its StalenessMonitor reports an
// excess. While it is fresh, trials at growing intervals run stale steps that are discarded. If a trial stays
// well within the monitor's limits, the job goes stale at once, and so repeats exactly the steps that the
// trial has checked. No decision depends on config.steps, so an extended job equals one that was longer from
// the start.
#pragma once

#include <functional>
#include <string>

#include "common/bytes.h"
#include "common/ids.h"
#include "exchange/staleness_monitor.h"

namespace halograph {

// Methods that return a string describe their decision for the history, or return an empty one.
class Guard {
 public:
  // Runs the pass and the update of a stale step on a copy of the weights. Calls have consecutive steps.
  using TrialStepFunction = std::function<StepObservation(Step step)>;

  // `state` is empty or a result of serialize_state. Throws kCorruption otherwise.
  Guard(const ModelSpec& spec, ByteView state);

  // The mode of the next pass.
  bool is_fresh() const { return schedule_.next_trial_step > 0; }

  // Whether run_trial must precede the pass of `step`. It may change is_fresh().
  bool is_trial_due(Step step) const { return is_fresh() && step >= schedule_.next_trial_step; }
  std::string run_trial(Step step, const TrialStepFunction& run_stale_step);

  // Follows the pass of `step`, and may change is_fresh().
  std::string observe_step(Step step, const StepObservation& observation);

  Bytes serialize_state() const;

 private:
  struct Schedule {
    Step next_trial_step = 0;  // 0 while the job is stale
    Step trial_interval = 0;
  };

  void schedule_next_trial(Step step);

  uint32_t phase_count_;
  Schedule schedule_;
  StalenessMonitor monitor_;
};

}  // namespace halograph
