// The part of a job's model state that the leader keeps.
#pragma once

#include "control.pb.h"
#include "training.pb.h"

namespace halograph {

// Sets the fields of `summary` that ModelState has too.
inline void summarize_model_state(const proto::ModelState& state, proto::StepSummary& summary) {
  summary.set_depends_on_timing(state.depends_on_timing());
  summary.set_spans_releases(state.spans_releases());
  summary.set_best_step(state.best_step());
  *summary.mutable_best_metrics() = state.best_metrics();
  summary.set_evaluations_since_best(state.evaluations_since_best());
  summary.set_stopped_early(state.stopped_early());
}

}  // namespace halograph
