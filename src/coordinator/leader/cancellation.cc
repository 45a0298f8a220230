#include "coordinator/leader/cancellation.h"

#include <fmt/format.h>

#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/recovery_cost.h"

namespace halograph {
namespace {

Step compute_reached_step(const Job& job) {
  return std::max(job.record.cancellation().reached_step(), compute_job_step(job).value_or(0));
}

bool has_unsaved_steps(const Job& job) {
  return compute_leading_step(job) > std::max<Step>(get_saved_step(job), 0);
}

// A synchronous job shrinks only once its grace period has expired. The wait time includes up to one
// period of an earlier outage, so at least one more remains for that.
bool may_shrink_to_survivors(const ClusterState& state, const Job& job) {
  const Outage& outage = *job.generation.outage;
  bool has_survivor = false;
  for (PartitionId partition = 0; partition < job.generation.partitions.size(); ++partition) {
    has_survivor |= has_recent_report(state, job, partition);
  }
  return has_survivor && job.config.rebalance && would_survivors_save(job, /*changes_block_map=*/false) &&
         outage.shrink_error.empty() && find_restore_error(state, job).empty() &&
         outage.grace_period.get_wait_time(state) < 3 * get_timeouts(state).grace_period;
}

// Whether the running generation may still save steps, now or once its stall or outage has ended.
bool can_save_steps(const ClusterState& state, const Job& job) {
  const bool is_loading_survivors = is_survivor_step_expected(job) || has_unsaved_survivor_step(job);
  if (!is_generation_training(job) && !is_loading_survivors) {
    return false;
  }
  const std::optional<Outage>& outage = job.generation.outage;
  if (outage) {
    size_t process_count = 0;
    for (PartitionId partition = 0; partition < job.generation.partitions.size(); ++partition) {
      process_count += find_member_process(state, job, partition) != nullptr ? 1 : 0;
    }
    const bool needs_all_processes =
        !is_loading_survivors && !would_survivors_save(job, /*changes_block_map=*/false);
    if (process_count < (needs_all_processes ? job.generation.partitions.size() : 1) ||
        (outage->grace_period.has_expired(state) && !may_shrink_to_survivors(state, job))) {
      return false;
    }
  }
  if (is_survivor_step_expected(job)) {
    return true;
  }
  // A new leader without a report does not know whether the workers have passed the checkpoint.
  if (!compute_job_step(job)) {
    return true;
  }
  // A generation that began after the request has not been asked for a checkpoint, unless it ran a step.
  return outage || !job.stall_reason.empty() || job.record.requested_checkpoint_step() == 0
             ? has_unsaved_steps(job)
             : get_saved_step(job) < job.record.cancellation().step();
}

void finish_cancellation(ClusterState& state, Job& job, const std::string& user) {
  finish_job(state, job, proto::JobRecord::CANCELLED, "cancelled by " + user + describe_unsaved_steps(job));
}

}  // namespace

void request_stop(ClusterState& state, Job& job, proto::Cancellation::Cause cause) {
  if (!job.record.has_cancellation()) {
    const Step step =
        is_job_pausing(job) ? job.record.requested_checkpoint_step() : request_checkpoint(state, job);
    cancel_move(state, job);
    change_record(state, job).mutable_cancellation()->set_step(step);
  }
  change_record(state, job).mutable_cancellation()->set_cause(cause);
  mark_job_changed(state, job);
}

bool is_saving_before_stop(const ClusterState& state, const Job& job) {
  // A committed checkpoint needs no generation to become saved, and the commit of a final one has ended it.
  const bool is_storing_manifest = has_unsaved_commit(job) && has_two_live_machines(state) &&
                                   !has_lasted(state, job.repair.start_time, get_timeouts(state).failure);
  return can_save_steps(state, job) || is_storing_manifest;
}

bool is_checkpoint_stalled(const Job& job) {
  return (is_generation_training(job) || has_unsaved_survivor_step(job)) && !job.generation.outage &&
         !job.stall_reason.empty() && has_unsaved_steps(job);
}

std::string describe_unsaved_steps(const Job& job) {
  std::string text;
  const Step committed_step = get_committed_step(job);
  if (committed_step > std::max<Step>(get_saved_step(job), 0)) {
    text += fmt::format("; step {} was not saved yet, and will be once two machines store its manifest",
                        committed_step);
  }
  if (const Step step = compute_reached_step(job); step > committed_step) {
    text += fmt::format("; steps {} to {} were not saved", committed_step + 1, step);
  }
  return text;
}

void cancel_job(ClusterState& state, Job& job, const std::string& user, bool saves_first) {
  if (!saves_first) {
    finish_cancellation(state, job, user);
  } else if (!job.record.has_cancellation() ||
             job.record.cancellation().cause() != proto::Cancellation::USER) {
    request_stop(state, job, proto::Cancellation::USER);
    change_record(state, job).mutable_cancellation()->set_user(user);
  }
}

void advance_cancellation(ClusterState& state, Job& job) {
  if (!job.record.has_cancellation()) {
    return;
  }
  change_record_in_memory(job).mutable_cancellation()->set_reached_step(compute_reached_step(job));
  if (job.record.cancellation().cause() != proto::Cancellation::USER) {
    return;
  }
  Instant& deadline = job.generation.cancellation_deadline;
  deadline = std::min(deadline, state.now + get_timeouts(state).cancellation);
  if (!is_saving_before_stop(state, job) || state.now >= deadline) {
    finish_cancellation(state, job, job.record.cancellation().user());
  }
}

void renew_pause_checkpoint(ClusterState& state, Job& job) {
  const Step saved_step = std::max<Step>(get_saved_step(job), 0);
  if (!is_job_pausing(job) || saved_step < job.record.requested_checkpoint_step() ||
      compute_leading_step(job) <= saved_step || !is_generation_training(job)) {
    return;
  }
  const Step step = request_checkpoint(state, job);
  if (job.record.has_cancellation()) {
    change_record(state, job).mutable_cancellation()->set_step(step);
  }
}

bool is_job_pausing(const Job& job) {
  return job.record.has_cancellation() ||
         (job.generation.move && job.generation.move->phase == Move::Phase::kSaving);
}

}  // namespace halograph
