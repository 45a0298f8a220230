#include "coordinator/leader/job_edit.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/backoff.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/link_diagnosis.h"
#include "coordinator/leader/preemption.h"
#include "coordinator/leader/worker_exclusion.h"

namespace halograph {
namespace {

// Each replacement doubles the wait for the next change, so noisy workers cause few. A quiet period resets
// it.
void delay_next_replacement(const ClusterState& state, Job& job) {
  const Timeouts timeouts = get_timeouts(state);
  if (state.now > job.next_change_time + timeouts.expiry) {
    job.replacement_count = 0;
  }
  job.next_change_time =
      state.now + compute_backoff(timeouts.failure, timeouts.max_backoff, job.replacement_count++);
}

void apply_edit(ClusterState& state, Job& job, const job_edit::BeginChange& edit) {
  MembershipChange& change = job.generation.change.emplace(edit.change);
  for (const std::string& name : change.workers) {
    state.workers.at(name).job_id = job.record.job_id();
  }
  change.sequence_number = take_sequence_number(state);
  change.stage_start_time = state.now;
  if (change.targets.empty()) {
    change.stage = MembershipChange::Stage::kPreparing;
  } else {
    state.pending.layout_request_job_ids.push_back(job.record.job_id());
  }
  if (change.cause == MembershipChange::Cause::kStraggler) {
    delay_next_replacement(state, job);
    mark_membership_changed(state);  // Replicas avoid a slow link.
  } else if (change.cause == MembershipChange::Cause::kGrowth) {
    job.next_change_time = state.now + get_timeouts(state).failure;
  }
  job.generation.worker_request.reset();
  add_job_event(state, job, "preparing a move: " + change.description);
  mark_members_outdated(state, job);
}

void apply_edit(ClusterState& state, Job& job, const job_edit::AbandonChange& edit) {
  job.generation.has_failed_handover =
      job.generation.change->cause == MembershipChange::Cause::kDeparture && job.generation.awaits_handover;
  add_job_event(state, job, "the move is abandoned: " + edit.reason);
  cancel_change(state, job);
  job.next_change_time = std::max(job.next_change_time, state.now + get_timeouts(state).grace_period);
}

void apply_edit(ClusterState& state, Job& job, const job_edit::PauseForChange& /*edit*/) {
  job.generation.change->stage = MembershipChange::Stage::kSaving;
  add_job_event(
      state, job,
      fmt::format("the move is prepared; pausing at step {} or soon after", request_checkpoint(state, job)));
}

void apply_edit(ClusterState& state, Job& job, const job_edit::CompleteChange& edit) {
  const MembershipChange& change = edit.change;
  const bool is_recovery = change.cause == MembershipChange::Cause::kFault;
  proto::JobTotals& totals = *change_record(state, job).mutable_totals();
  if (is_recovery) {
    totals.set_recovery_count(totals.recovery_count() + 1);
    record_broken_links(state, job, change.workers);
  }
  if (!is_recovery ||
      !is_same_partition_map(change.layout.partition_map(), job.record.layout().partition_map())) {
    totals.set_rebalance_count(totals.rebalance_count() + 1);
  }
  for (const std::string& name : change.stragglers) {
    exclude_worker(state, state.workers.at(name), change.description);
  }
  start_generation(state, job, change.workers, change.layout, edit.restores_caches, change.description);
}

void apply_edit(ClusterState& state, Job& job, const job_edit::PreemptJob& edit) {
  preempt_job(state, job, edit.preemptor);
}

void apply_edit(ClusterState& state, Job& job, const job_edit::SetWorkerRequest& edit) {
  const std::optional<WorkerRequest> previous = std::exchange(job.generation.worker_request, edit.request);
  if (edit.request && (!previous || previous->worker_count != edit.request->worker_count ||
                       previous->can_shrink != edit.request->can_shrink)) {
    state.pending.is_schedule_outdated = true;
  }
}

void apply_edit(ClusterState& /*state*/, Job& job, const job_edit::SetDrainError& edit) {
  job.drain_error = edit.error;
}

void apply_edit(ClusterState& state, Job& job, const job_edit::SetHandover& edit) {
  if (std::exchange(job.generation.awaits_handover, edit.is_awaited) != edit.is_awaited) {
    mark_members_outdated(state, job);
  }
}

}  // namespace

void apply_job_edits(ClusterState& state, Job& job, const JobEdits& edits) {
  for (const JobEdit& edit : edits) {
    std::visit([&](const auto& alternative) { apply_edit(state, job, alternative); }, edit);
  }
}

}  // namespace halograph
