// The part of a job's model state that the leader keeps.
#pragma once

#include "control.pb.h"
#include "training.pb.h"

namespace halograph {

// Sets the fields of `summary` that ModelState has too. Here and below, `state` is a ModelState or a
// StepSummary.
void summarize_model_state(const auto& state, proto::StepSummary& summary) {
  summary.set_depends_on_timing(state.depends_on_timing());
  summary.set_spans_releases(state.spans_releases());
  summary.set_has_numerical_change(state.has_numerical_change());
  summary.set_build_commit(state.build_commit());
  summary.set_best_step(state.best_step());
  *summary.mutable_best_metrics() = state.best_metrics();
  summary.set_evaluations_since_best(state.evaluations_since_best());
  summary.set_stopped_early(state.stopped_early());
  if constexpr (requires { state.background(); }) {
    summary.set_fresh_mode_end_step(state.background().fresh_period().end_step());
  }
  summary.clear_applied_settings();
  if (state.has_applied_settings()) {
    *summary.mutable_applied_settings() = state.applied_settings();
  }
}

bool is_digest_comparable(const auto& state) {
  return !state.depends_on_timing() && !state.spans_releases() && !state.has_numerical_change();
}

std::string get_training_commit(const auto& state) {
  return state.build_commit().empty() ? "unknown" : state.build_commit();
}

}  // namespace halograph
