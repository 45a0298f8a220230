#include "exchange/guard.h"

#include <algorithm>
#include <cmath>

#include "exchange/schedule.h"

namespace halograph {
namespace {

constexpr Step kMinTrialInterval = 32;
constexpr Step kMaxTrialInterval = 6'400;
constexpr Step kTrialIntervalGrowth = 3;
// A trial has the start-up passes and then this many stale ones, or two per phase if that is more.
constexpr Step kMinStaleTrialSteps = 24;
constexpr double kTrialLimitFactor = 0.5;
// This many stale steps shorten the interval by one, so that rare alarms in a long job cost few fresh steps.
constexpr Step kStaleStepsPerIntervalStep = 8;
// With more dropout than this, stale rows do their harm before the monitor can measure it. Such a job starts
// fresh, and has its first trial when Adam can have moved a weight by kWarmUpDistance.
constexpr double kMaxDropoutWithoutWarmUp = 0.3;
constexpr double kWarmUpDistance = 0.32;
constexpr double kMaxWarmUpSteps = 128;

Step get_dropout_warm_up_step_count(const JobConfig& config) {
  return config.dropout > kMaxDropoutWithoutWarmUp
             ? std::lround(std::clamp(kWarmUpDistance / config.learning_rate, 1.0, kMaxWarmUpSteps))
             : 0;
}

}  // namespace

Guard::Guard(const ModelSpec& spec, ByteView state)
    : phase_count_(get_phase_count(spec.config)), monitor_(spec) {
  if (state.empty()) {
    schedule_.next_trial_step = round_up_to_window(get_dropout_warm_up_step_count(spec.config), phase_count_);
    return;
  }
  ByteReader reader(state, "guard state");
  schedule_ = reader.read_value<Schedule>();
  if (schedule_.trial_interval < 0 || schedule_.trial_interval > kMaxTrialInterval) {
    throw_error(ErrorCode::kCorruption, "guard state has trial_interval={}, expected 0 to {}",
                schedule_.trial_interval, kMaxTrialInterval);
  }
  monitor_.restore_state(reader);
  reader.expect_end();
}

Bytes Guard::serialize_state() const {
  Bytes state;
  ByteWriter writer(state);
  writer.write_value(schedule_);
  monitor_.save_state(writer);
  return state;
}

// Start-up is shortest from a multiple of the phase count.
void Guard::schedule_next_trial(Step step) {
  schedule_.trial_interval =
      std::clamp(kTrialIntervalGrowth * schedule_.trial_interval, kMinTrialInterval, kMaxTrialInterval);
  schedule_.next_trial_step = round_up_to_window(step + schedule_.trial_interval, phase_count_);
}

std::string Guard::run_trial(Step step, const TrialStepFunction& run_stale_step) {
  monitor_.start_stale_period();
  StalenessMonitor trial_monitor = monitor_;
  const Step step_count = phase_count_ + std::max(kMinStaleTrialSteps, 2 * Step{phase_count_});
  for (Step index = 0; index < step_count; ++index) {
    trial_monitor.add_step(run_stale_step(step + index));
    if (const std::string excess = trial_monitor.describe_excess(kTrialLimitFactor); !excess.empty()) {
      schedule_next_trial(step);
      return fmt::format("stays fresh: after {} discarded stale steps, {}", index + 1, excess);
    }
  }
  schedule_.next_trial_step = 0;
  return fmt::format("returns to stale: {} discarded stale steps were within {}% of the limits", step_count,
                     100 * kTrialLimitFactor);
}

std::string Guard::observe_step(Step step, const StepObservation& observation) {
  monitor_.add_step(observation);
  if (is_fresh()) {
    return {};
  }
  const std::string excess = monitor_.describe_excess(1);
  if (excess.empty()) {
    if (schedule_.trial_interval > 0 && step % kStaleStepsPerIntervalStep == 0) {
      --schedule_.trial_interval;
    }
    return {};
  }
  schedule_next_trial(step + 1);
  return "switches to fresh: " + excess;
}

}  // namespace halograph
