#include "training/guard_state_migration.h"

#include <algorithm>

#include "common/bytes.h"
#include "common/ids.h"

namespace halograph {

proto::AccuracyPolicyState migrate_guard_state(const proto::ModelState& model_state) {
  proto::AccuracyPolicyState state;
  proto::StepSignalsState& signals = *state.mutable_signals();
  const proto::SpikeDamperState& damper = model_state.spike_damper();
  state.set_rate_reduction(damper.rate_reduction());
  signals.set_previous_loss(damper.previous_loss());
  signals.set_baseline_loss(damper.baseline_loss());
  signals.set_average_step_increase(damper.average_step_increase());
  if (model_state.guard_state().empty()) {
    signals.set_average_loss(damper.average_loss());
    signals.set_window_loss(damper.average_loss());
    signals.set_lowest_loss(damper.average_loss());
    return state;
  }
  ByteReader reader(model_state.guard_state(), "guard state");
  // A job whose trial is due is still fresh, and so is its saved cache state. A stale job has no trial step.
  const auto trial_step = reader.read_value<Step>();
  state.mutable_stale_rows()->set_end_step(trial_step > 0 ? std::max<Step>(trial_step, model_state.step() + 1)
                                                          : 0);
  state.mutable_stale_rows()->set_backoff(reader.read_value<Step>());
  signals.set_average_loss(reader.read_value<double>());
  signals.set_window_loss(reader.read_value<double>());
  signals.set_lowest_loss(reader.read_value<double>());
  reader.read_value<Step>();  // the step count, which model_state has too
  for (const double curvature : reader.read_sized_vector<double>()) {
    signals.add_curvatures(curvature);
  }
  reader.expect_end();
  return state;
}

}  // namespace halograph
