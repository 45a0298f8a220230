#include "exchange/guard.h"

#include <algorithm>

namespace halograph {
namespace {

constexpr Step kFirstTrialInterval = 200;
constexpr Step kMaxTrialInterval = 6'400;
constexpr Step kTrialSteps = 48;
constexpr Step kComparedSteps = 16;
constexpr double kTrialLimitFactor = 0.5;
constexpr double kMaxTrialLossExcess = 0.02;
// A shorter stale period would not repay its trial.
constexpr Step kMinStaleSteps = 200;
// A job that has gone fresh ends with this many fresh steps, or with a twentieth of its steps if that is
// more.
constexpr Step kMinFinalFreshSteps = 200;

}  // namespace

Guard::Guard(const ModelSpec& spec, ByteView state) : spec_(spec), monitor_(spec) {
  if (!state.empty()) {
    ByteReader reader(state, "guard state");
    schedule_ = reader.read_value<Schedule>();
    monitor_.restore_state(reader);
    reader.expect_end();
  }
}

Bytes Guard::serialize_state() const {
  Bytes state;
  ByteWriter writer(state);
  writer.write_value(schedule_);
  monitor_.save_state(writer);
  return state;
}

Step Guard::get_final_fresh_step() const {
  return spec_.config.steps - std::max(kMinFinalFreshSteps, spec_.config.steps / 20);
}

void Guard::schedule_next_trial(Step step) {
  schedule_.trial_interval =
      2 * std::clamp(schedule_.trial_interval, kFirstTrialInterval / 2, kMaxTrialInterval / 2);
  schedule_.next_trial_step = step + schedule_.trial_interval;
}

bool Guard::is_trial_due(Step step) const {
  return is_fresh() && step >= schedule_.next_trial_step &&
         step + kTrialSteps + kMinStaleSteps <= get_final_fresh_step();
}

std::string Guard::run_trial(Step step, const TrialStepFunction& run_stale_step) {
  schedule_next_trial(step);
  StalenessMonitor trial_monitor(spec_);
  double trial_loss = 0;
  for (Step index = 0; index < kTrialSteps; ++index) {
    const StepObservation observation = run_stale_step(step + index);
    trial_monitor.add_step(observation.loss, observation.curvatures);
    if (const std::string excess = trial_monitor.describe_excess(kTrialLimitFactor); !excess.empty()) {
      return fmt::format("stays fresh: after {} discarded stale steps, {}", index + 1, excess);
    }
    trial_loss += index >= kTrialSteps - kComparedSteps ? observation.loss / kComparedSteps : 0;
  }
  schedule_.comparison_end_step = step + kTrialSteps;
  schedule_.trial_loss = trial_loss;
  schedule_.fresh_loss = 0;
  return fmt::format(
      "trial: {} discarded stale steps were within the limits; their loss is compared at step {}",
      kTrialSteps, schedule_.comparison_end_step);
}

std::string Guard::observe_step(Step step, const StepObservation& observation) {
  return is_fresh() ? observe_fresh_step(step, observation.loss) : observe_stale_step(step, observation);
}

std::string Guard::observe_stale_step(Step step, const StepObservation& observation) {
  monitor_.add_step(observation.loss, observation.curvatures);
  std::string reason = monitor_.describe_excess(1);
  if (reason.empty() && schedule_.return_count > 0 && step + 1 >= get_final_fresh_step()) {
    reason = "a job that needed fresh exchange before also ends with it";
  }
  if (reason.empty()) {
    return {};
  }
  ++schedule_.fresh_period_count;
  schedule_next_trial(step + 1);
  return "switches to fresh: " + reason;
}

std::string Guard::observe_fresh_step(Step step, double loss) {
  if (step >= schedule_.comparison_end_step || step < schedule_.comparison_end_step - kComparedSteps) {
    return {};
  }
  schedule_.fresh_loss += loss / kComparedSteps;
  if (step + 1 < schedule_.comparison_end_step) {
    return {};
  }
  const double excess =
      (schedule_.trial_loss - schedule_.fresh_loss) / monitor_.get_loss_scale(schedule_.fresh_loss);
  if (excess <= kMaxTrialLossExcess) {
    ++schedule_.return_count;
    monitor_ = StalenessMonitor(spec_);
  }
  return fmt::format(
      "{}: the trial's loss differs from the fresh one by {:+.1f}% of the loss scale (limit {:+.1f}%)",
      is_fresh() ? "stays fresh" : "returns to stale", 100 * excess, 100 * kMaxTrialLossExcess);
}

}  // namespace halograph
