#include "coordinator/leader/job_moves.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/build_info.h"
#include "common/byte_count.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/worker_exclusion.h"
#include "coordinator/leader/worker_pool.h"
#include "training/job_map.h"

namespace halograph {
namespace {

void abandon_move(ClusterState& state, Job& job, const std::string& reason) {
  add_job_event(state, job, "the move is abandoned: " + reason);
  cancel_move(state, job);
  job.next_move_time = std::max(job.next_move_time, state.now + get_timeouts(state).grace_period);
}

bool is_move_prepared(const ClusterState& state, const Job& job) {
  const Move& move = *job.generation.move;
  // Preparation only saves time, so the move does not wait long for a worker that fails at it.
  const Duration timeout =
      get_timeouts(state).grace_period + convert_to_duration(4 * job.record.totals().startup_seconds());
  const std::pair upcoming_run(job.record.job_id(), job.record.generation() + 1);
  return move.has_slow_link || state.now - move.phase_start_time > timeout ||
         std::ranges::all_of(move.workers, [&](const std::string& name) {
           const Worker& worker = state.workers.at(name);
           return !needs_move_preparation(job, worker) || worker.prepared_run == upcoming_run;
         });
}

void complete_move(ClusterState& state, Job& job) {
  const Move move = *job.generation.move;
  const RestorePlan plan = plan_restore(state, job, move.layout, /*may_wait=*/true);
  if (!plan.error.empty()) {
    abandon_move(state, job, plan.error);
    return;
  }
  proto::JobTotals& totals = *change_record(state, job).mutable_totals();
  totals.set_rebalance_count(totals.rebalance_count() + 1);
  for (const std::string& name : move.stragglers) {
    exclude_worker(state, state.workers.at(name), move.cause);
  }
  start_generation(state, job, move.workers, move.layout, plan.restores_caches, move.cause);
}

// A queued job has no workers to move. It only asks for fewer, if it still has to and if they have the
// memory.
void shrink_queued_job(ClusterState& state, Job& job, const proto::Layout& layout, const std::string& error) {
  const ClusterCapacity capacity(state, job);
  cancel_move(state, job);
  job.next_move_time = state.now + get_timeouts(state).grace_period;
  if (job.record.state() == proto::JobRecord::QUEUED && error.empty() &&
      capacity.count_fitting_workers(get_min_memory_demand(job.record.layout())) <
          job.record.layout().partition_map().partition_count() &&
      capacity.count_fitting_workers(get_min_memory_demand(layout)) >=
          layout.partition_map().partition_count()) {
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
  cancel_move(state, job);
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
  if (!job.generation.move) {
    job.generation.move = Move{.sequence_number = take_sequence_number(state),
                               .cause = "estimating the job's memory",
                               .phase_start_time = state.now};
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

Move make_shrinking_move(const Job& job, const std::vector<std::string>& workers) {
  Move move;
  for (PartitionId partition = 0; partition < workers.size(); ++partition) {
    if (!workers[partition].empty()) {
      const bool is_member = workers[partition] == get_member_name(job, partition);
      move.workers.push_back(workers[partition]);
      move.targets.push_back(
          {partition, is_member ? job.record.layout().relative_speeds(static_cast<int>(partition)) : 1.0});
    }
  }
  return move;
}

bool are_move_workers_available(const ClusterState& state, const Job& job) {
  return std::ranges::all_of(job.generation.move->workers, [&](const std::string& name) {
    const Worker* worker = find_worker(state, name);
    return worker != nullptr && worker->status == WorkerStatus::kLive && !worker->is_shutting_down &&
           !worker->faults.is_excluded && is_worker_compatible(*worker, job) &&
           (worker->partition || !is_machine_draining(state, worker->info.machine()));
  });
}

void apply_move_layout(ClusterState& state, Job& job, const proto::Layout& layout, std::string error) {
  if (has_outdated_estimate(job)) {
    apply_new_estimate(state, job, layout, error);
    return;
  }
  if (!job.record.is_generation_running()) {
    shrink_queued_job(state, job, layout, error);
    return;
  }
  Move& move = *job.generation.move;
  state.pending.outdated_job_ids.insert(job.record.job_id());
  if (!are_move_workers_available(state, job)) {
    cancel_move(state, job);
    return;
  }
  if (error.empty() && !has_memory_for_layout(state, job, move.workers, layout)) {
    error = fmt::format("{} workers would need {} of memory each, which their machines do not have",
                        move.workers.size(), format_byte_count(layout.worker_memory_bytes()));
  }
  if (error.empty() && !move.is_recovery && move.workers.size() == job.generation.partitions.size() &&
      is_same_partition_map(layout.partition_map(), job.record.layout().partition_map())) {
    error = "no shard can move to a better balance";
    // The present blocks are the closest to these shares, and the next shares follow from the recorded ones.
    if (keeps_block_map(job.config, layout.partition_map(), move.workers.size())) {
      *change_record(state, job).mutable_layout()->mutable_relative_speeds() = layout.relative_speeds();
      mark_job_changed(state, job);
    }
  }
  if (!error.empty()) {
    (move.is_recovery ? job.generation.outage->shrink_error : job.drain_error) = error;
    abandon_move(state, job, error);
    return;
  }
  move.layout = layout;
  move.phase = Move::Phase::kPreparing;
  move.phase_start_time = state.now;
  mark_members_outdated(state, job);
}

void advance_move(ClusterState& state, Job& job) {
  if (!job.generation.move) {
    return;
  }
  Move& move = *job.generation.move;
  if (!are_move_workers_available(state, job)) {
    abandon_move(state, job, "one of its workers is no longer available");
  } else if (!job.stall_reason.empty()) {
    abandon_move(state, job, job.stall_reason);
  } else if (move.phase == Move::Phase::kPreparing && is_move_prepared(state, job) &&
             find_memory_delay(state, job, move.workers, move.layout).empty()) {
    move.phase = Move::Phase::kSaving;
    add_job_event(state, job,
                  fmt::format("the move is prepared; pausing at step {} or soon after",
                              request_checkpoint(state, job)));
  } else if (move.phase == Move::Phase::kSaving && is_manifest_saved(job) &&
             get_saved_step(job) >= job.record.requested_checkpoint_step()) {
    complete_move(state, job);
  }
}

bool needs_move_preparation(const Job& job, const Worker& worker) {
  const Move& move = *job.generation.move;
  return move.phase != Move::Phase::kPlanning && !move.is_recovery &&
         (!worker.partition || !move.targets.empty() ||
          move.workers.size() != job.generation.partitions.size());
}

}  // namespace halograph
