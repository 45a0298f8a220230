#include "coordinator/api/continuation_facts.h"

#include "coordinator/api/job_views.h"
#include "training/model_state.h"

namespace halograph {

ContinuationFacts collect_continuation_facts(const Job& job) {
  const bool has_succeeded = job.record.state() == proto::JobRecord::SUCCEEDED;
  const proto::StepSummary& summary = has_succeeded ? job.record.summary() : job.record.committed_summary();
  const SelectionMetric selection = get_job_metric(job);
  ContinuationFacts facts = {.step = get_committed_step(job),
                             .is_higher_better = selection.is_higher_better,
                             .evaluations_since_best = summary.evaluations_since_best(),
                             .has_succeeded = has_succeeded};
  if (has_succeeded) {
    facts.applied_settings = make_applied_settings(job.config);
  } else if (summary.has_applied_settings()) {
    facts.applied_settings = summary.applied_settings();
  }
  // Otherwise the metrics are of an earlier step, or of a final evaluation that an extension undoes.
  if (summary.stopped_early() && summary.metrics_step() == facts.step) {
    facts.metric = find_metric(summary.metrics(), selection.key);
  }
  return facts;
}

StopReason find_job_stop_reason(const Job& job) {
  if (job.record.state() != proto::JobRecord::SUCCEEDED) {
    return StopReason::kNone;
  }
  const Continuation continuation = plan_continuation(job.config, collect_continuation_facts(job));
  // No other end lets the same settings train on.
  return continuation.is_finished() ? continuation.stop_reason : StopReason::kReplayEnd;
}

}  // namespace halograph
