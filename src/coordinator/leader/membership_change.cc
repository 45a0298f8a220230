#include "coordinator/leader/membership_change.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/build_info.h"
#include "common/byte_count.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/worker_pool.h"
#include "training/job_map.h"

namespace halograph {
namespace {

bool is_change_prepared(const ClusterState& state, const Job& job) {
  const MembershipChange& change = *job.generation.change;
  const std::pair upcoming_run(job.record.job_id(), job.record.generation() + 1);
  return change.has_slow_link || state.now >= get_preparation_deadline(state, job) ||
         std::ranges::all_of(change.workers, [&](const std::string& name) {
           const Worker& worker = state.workers.at(name);
           return !needs_preparation(job, worker) || worker.prepared_run == upcoming_run;
         });
}

// With one block per worker, a job's memory can be divided evenly among fewer workers only by a new block
// map.
void record_memory_shortage(Job& job, const proto::Layout& layout) {
  job.new_block_map_worker_count = job.config.blocks == 0 ? layout.partition_map().partition_count() : 0;
}

// A queued job has no workers to move. It only asks for fewer, if it still has to and if they have the
// memory.
void shrink_queued_job(ClusterState& state, Job& job, const proto::Layout& layout, const std::string& error) {
  const ClusterCapacity capacity(state, job);
  cancel_change(state, job);
  job.next_change_time = state.now + get_timeouts(state).grace_period;
  if (job.record.state() != proto::JobRecord::QUEUED || !error.empty() ||
      capacity.count_fitting_workers(get_min_memory_demand(job.record.layout())) >=
          job.record.layout().partition_map().partition_count()) {
    return;
  }
  if (capacity.count_fitting_workers(get_min_memory_demand(layout)) <
      layout.partition_map().partition_count()) {
    record_memory_shortage(job, layout);
  } else {
    const bool changes_block_map =
        !is_same_block_map(layout.partition_map(), job.record.layout().partition_map());
    *change_record(state, job).mutable_layout() = layout;
    proto::JobTotals& totals = *change_record(state, job).mutable_totals();
    totals.set_rebalance_count(totals.rebalance_count() + 1);
    totals.set_has_numerical_change(totals.has_numerical_change() || changes_block_map);
    mark_job_changed(state, job);
  }
}

void apply_new_estimate(ClusterState& state, Job& job, const proto::Layout& layout,
                        const std::string& error) {
  cancel_change(state, job);
  if (error.empty()) {
    *change_record(state, job).mutable_layout() = layout;
  } else {
    job.failures.backoff_deadline = state.now + get_timeouts(state).grace_period;
    job.failures.reason = abbreviate_text("cannot estimate the job's memory: " + error, kMaxReasonBytes);
  }
  mark_job_changed(state, job);
}

}  // namespace

bool has_outdated_estimate(const Job& job) {
  return job.record.generation() == 0 && job.record.layout().version() != get_version();
}

void request_new_estimate(ClusterState& state, Job& job) {
  if (!job.generation.change) {
    job.generation.change = MembershipChange{.cause = MembershipChange::Cause::kQueue,
                                             .description = "estimating the job's memory",
                                             .sequence_number = take_sequence_number(state),
                                             .stage_start_time = state.now};
    state.pending.layout_request_job_ids.push_back(job.record.job_id());
  }
}

void update_memory_reservation(ClusterState& state, Job& job, const proto::Layout& layout) {
  if (is_same_partition_map(layout.partition_map(), job.record.layout().partition_map())) {
    std::vector<std::string> workers;
    for (const proto::JobMember& member : job.record.members()) {
      if (state.workers.contains(member.member().worker())) {
        workers.push_back(member.member().worker());
      }
    }
    // A reservation above the members' memory would also refuse every equal spare.
    if (has_memory_for_layout(state, job, workers, layout)) {
      proto::Layout& stored_layout = *change_record(state, job).mutable_layout();
      stored_layout.set_worker_memory_bytes(layout.worker_memory_bytes());
      stored_layout.set_activation_memory_bytes(layout.activation_memory_bytes());
      *stored_layout.mutable_sorted_memory_bytes() = layout.sorted_memory_bytes();
      *stored_layout.mutable_sorted_full_memory_bytes() = layout.sorted_full_memory_bytes();
    } else {
      add_job_event(state, job,
                    fmt::format("this release would reserve {} per worker, which its workers do not have; if "
                                "they run out of memory, cancel the job and resume it on more workers",
                                format_byte_count(layout.worker_memory_bytes())));
    }
    change_record(state, job).mutable_layout()->set_version(layout.version());
    mark_job_changed(state, job);
  }
}

MembershipChange make_membership_change(const Job& job, MembershipChange::Cause cause,
                                        std::string description, const std::vector<std::string>& workers) {
  MembershipChange change{cause, std::move(description)};
  for (PartitionId partition = 0; partition < workers.size(); ++partition) {
    if (!workers[partition].empty()) {
      change.workers.push_back(workers[partition]);
      change.targets.push_back({partition});
    }
  }
  if (change.workers.size() == workers.size()) {
    change.targets.clear();
    change.layout = job.record.layout();
  }
  return change;
}

bool are_change_workers_available(const ClusterState& state, const Job& job) {
  return std::ranges::all_of(job.generation.change->workers, [&](const std::string& name) {
    const Worker* worker = find_worker(state, name);
    return worker != nullptr && worker->status == WorkerStatus::kLive && !worker->is_shutting_down &&
           !worker->faults.is_excluded && is_worker_compatible(*worker, job) &&
           (worker->partition || !is_machine_draining(state, worker->info.machine()));
  });
}

void apply_change_layout(ClusterState& state, Job& job, const proto::Layout& layout, std::string error) {
  if (has_outdated_estimate(job)) {
    apply_new_estimate(state, job, layout, error);
    return;
  }
  if (!job.record.is_generation_running()) {
    shrink_queued_job(state, job, layout, error);
    return;
  }
  MembershipChange& change = *job.generation.change;
  state.pending.outdated_job_ids.insert(job.record.job_id());
  if (!are_change_workers_available(state, job)) {
    cancel_change(state, job);
    return;
  }
  if (error.empty() && !has_memory_for_layout(state, job, change.workers, layout)) {
    error = fmt::format("{} workers would need {} of memory each, which their machines do not have",
                        change.workers.size(), format_byte_count(layout.worker_memory_bytes()));
    if (change.cause != MembershipChange::Cause::kGrowth &&
        change.cause != MembershipChange::Cause::kStraggler) {
      record_memory_shortage(job, layout);
    }
  }
  if (!error.empty()) {
    (change.cause == MembershipChange::Cause::kFault ? job.generation.outage->shrink_error
                                                     : job.drain_error) = error;
    apply_job_edits(state, job, {job_edit::AbandonChange{error}});
    return;
  }
  change.layout = layout;
  change.stage = MembershipChange::Stage::kPreparing;
  change.stage_start_time = state.now;
  mark_members_outdated(state, job);
}

JobEdits plan_next_stage(const ClusterState& state, const Job& job) {
  if (!job.generation.change) {
    return {};
  }
  const MembershipChange& change = *job.generation.change;
  if (!are_change_workers_available(state, job)) {
    return {job_edit::AbandonChange{"one of its workers is no longer available"}};
  }
  if (!job.stall_reason.empty()) {
    return {job_edit::AbandonChange{job.stall_reason}};
  }
  if (change.stage == MembershipChange::Stage::kPreparing && is_change_prepared(state, job) &&
      find_memory_delay(state, job, change.workers, change.layout).empty()) {
    return {job_edit::PauseForChange{}};
  }
  if (!is_change_saved(job)) {
    return {};
  }
  const RestorePlan plan = plan_restore(state, job, change.layout, /*may_wait=*/true);
  return {plan.error.empty() ? JobEdit(job_edit::CompleteChange{change, plan.restores_caches})
                             : job_edit::AbandonChange{plan.error}};
}

// Preparation only saves time, so the change does not wait long for a worker that fails at it.
Instant get_preparation_deadline(const ClusterState& state, const Job& job) {
  const MembershipChange& change = *job.generation.change;
  if (change.stage != MembershipChange::Stage::kPreparing ||
      change.cause == MembershipChange::Cause::kFault) {
    return kNoDeadline;
  }
  const Timeouts timeouts = get_timeouts(state);
  return change.stage_start_time +
         (job.generation.awaits_handover
              ? timeouts.report
              : timeouts.grace_period + convert_to_duration(4 * job.record.totals().startup_seconds()));
}

bool is_change_saved(const Job& job) {
  return get_job_phase(job) == JobPhase::kPausing && is_manifest_saved(job) &&
         get_saved_step(job) >= job.record.requested_checkpoint_step();
}

bool needs_preparation(const Job& job, const Worker& worker) {
  const MembershipChange& change = *job.generation.change;
  return change.stage != MembershipChange::Stage::kPlanning &&
         change.cause != MembershipChange::Cause::kFault &&
         (!worker.partition || !change.targets.empty() ||
          change.workers.size() != job.generation.partitions.size());
}

}  // namespace halograph
