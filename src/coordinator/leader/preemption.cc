#include "coordinator/leader/preemption.h"

#include <fmt/format.h>

#include <algorithm>

#include "coordinator/leader/cancellation.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/job_resize.h"
#include "coordinator/leader/scheduling_state.h"
#include "coordinator/leader/worker_pool.h"

namespace halograph {
namespace {

const Job* find_preemptor(const ClusterState& state, const Job& job) {
  const std::string& job_id = job.record.scheduling().preemptor_job_id();
  return state.unfinished_job_ids.contains(job_id) ? &state.jobs.at(job_id) : nullptr;
}

// Otherwise the job continues until it can end with a checkpoint.
bool should_stop_at_time_limit(const Job& job) {
  const proto::JobScheduling& scheduling = job.record.scheduling();
  return scheduling.time_limit_seconds() > 0 && scheduling.run_seconds() >= scheduling.time_limit_seconds() &&
         is_generation_training(job) && !job.generation.outage && !is_checkpoint_stalled(job);
}

void withdraw_stop(ClusterState& state, Job& job) {
  change_record(state, job).clear_cancellation();
  change_record(state, job).mutable_scheduling()->clear_preemptor_job_id();
  mark_job_changed(state, job);
  mark_members_outdated(state, job);
  state.pending.is_schedule_outdated = true;
}

// `preemptor` is null for a drain.
void finish_preemption(ClusterState& state, Job& job, const Job* preemptor) {
  proto::JobRecord& record = change_record(state, job);
  proto::JobScheduling& scheduling = *record.mutable_scheduling();
  const std::string unsaved_steps = describe_unsaved_steps(job);
  const bool is_orderly = unsaved_steps.empty() && !job.generation.outage;
  add_job_event(state, job,
                fmt::format("preempted at step {} by {}{}", get_committed_step(job),
                            preemptor == nullptr ? "a drain" : scheduling.preemptor_job_id(), unsaved_steps));
  scheduling.set_preemption_count(scheduling.preemption_count() + 1);
  record.clear_cancellation();
  requeue_job(state, job);
  if (preemptor != nullptr && is_short_job(*preemptor)) {
    charge_switching_time(state, job, *preemptor);
  }
  // After a short job or a drain, the job keeps its reservation and the rest of its time slice.
  if ((preemptor != nullptr && !is_short_job(*preemptor)) || has_time_slice_expired(state, job)) {
    record.clear_overtake_count();
    reset_time_slice(state, job);
  }
  if (is_orderly) {
    // The next start is no recovery.
    record.set_first_generation(job.record.generation() + 1);
    record.set_accepts_fewer_workers(true);
  }
}

}  // namespace

void preempt_job(ClusterState& state, Job& job, const Job& preemptor) {
  request_stop(state, job, proto::Cancellation::PREEMPTION);
  change_record(state, job).mutable_scheduling()->set_preemptor_job_id(preemptor.record.job_id());
  const std::string cause =
      get_effective_priority(state, preemptor) > get_effective_priority(state, job)
          ? fmt::format("it has priority {}", get_priority_name(get_effective_priority(state, preemptor)))
      : has_time_slice_expired(state, job) ? "this job's time slice has ended"
                                           : "it is a short job";
  add_job_event(
      state, job,
      fmt::format("pausing for {} of {}: {}", preemptor.record.job_id(), preemptor.record.owner(), cause));
}

bool has_draining_member(const ClusterState& state, const Job& job) {
  return std::ranges::any_of(job.record.members(), [&](const proto::JobMember& member) {
    return is_machine_draining(state, member.member().machine());
  });
}

bool can_run_after_drain(const ClusterState& state, const Job& job) {
  const proto::Layout& layout = get_target_layout(job);
  return ClusterCapacity(state, job).count_fitting_workers(get_min_memory_demand(layout)) >=
         layout.partition_map().partition_count();
}

void preempt_job_for_drain(ClusterState& state, Job& job) {
  request_stop(state, job, proto::Cancellation::PREEMPTION);
  change_record(state, job).mutable_scheduling()->clear_preemptor_job_id();
  add_job_event(state, job, "pausing for a drain: other jobs hold the workers of the remaining machines");
}

void advance_automatic_stop(ClusterState& state, Job& job) {
  if (!job.record.has_cancellation()) {
    if (should_stop_at_time_limit(job)) {
      request_stop(state, job, proto::Cancellation::TIME_LIMIT);
    }
    return;
  }
  const proto::Cancellation::Cause cause = job.record.cancellation().cause();
  if (cause == proto::Cancellation::USER) {
    return;
  }
  const bool is_preemption = cause == proto::Cancellation::PREEMPTION;
  const Job* preemptor = find_preemptor(state, job);
  const bool is_preemption_needed = job.record.scheduling().preemptor_job_id().empty()
                                        ? has_draining_member(state, job)
                                        : preemptor != nullptr;
  if (is_preemption ? !is_preemption_needed || has_final_manifest(job) || is_checkpoint_stalled(job)
                    : !should_stop_at_time_limit(job)) {
    withdraw_stop(state, job);
  } else if (is_saving_before_stop(state, job) &&
             !(job.generation.outage && is_yielding_workers(state, job))) {
    return;
  } else if (is_preemption) {
    finish_preemption(state, job, preemptor);
  } else {
    finish_job(state, job, proto::JobRecord::CANCELLED,
               fmt::format("reached its time limit of {:.10g} s{}",
                           job.record.scheduling().time_limit_seconds(), describe_unsaved_steps(job)));
  }
}

bool is_yielding_workers(const ClusterState& state, const Job& job) {
  const Job* preemptor = find_preemptor(state, job);
  return preemptor != nullptr && (preemptor->stall_reason.empty() || is_requesting_workers(*preemptor));
}

bool is_waiting_for_preemptor(const ClusterState& state, const Job& job) {
  const Job* preemptor = find_preemptor(state, job);
  return preemptor != nullptr && preemptor->record.is_generation_running() &&
         (get_effective_priority(state, *preemptor) == get_effective_priority(state, job)
              ? !has_time_slice_expired(state, *preemptor)
              : get_effective_priority(state, *preemptor) > get_effective_priority(state, job));
}

}  // namespace halograph
