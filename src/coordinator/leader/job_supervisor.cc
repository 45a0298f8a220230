#include "coordinator/leader/job_supervisor.h"

#include <fmt/format.h>

#include <algorithm>

#include "coordinator/leader/candidate_probes.h"
#include "coordinator/leader/data_availability.h"
#include "coordinator/leader/failed_placements.h"
#include "coordinator/leader/fault_diagnosis.h"
#include "coordinator/leader/holder_selection.h"
#include "coordinator/leader/job_failures.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/job_moves.h"
#include "coordinator/leader/job_replay.h"
#include "coordinator/leader/job_resize.h"
#include "coordinator/leader/link_diagnosis.h"
#include "coordinator/leader/metadata_replication.h"
#include "coordinator/leader/preemption.h"
#include "coordinator/leader/recovery_cost.h"
#include "coordinator/leader/replica_repair.h"
#include "coordinator/leader/scheduler.h"
#include "coordinator/leader/unsaved_commit.h"
#include "coordinator/leader/wait_limit.h"
#include "coordinator/leader/worker_exclusion.h"
#include "coordinator/leader/worker_pool.h"
#include "coordinator/leader/worker_request.h"

namespace halograph {
namespace {

void begin_outage(ClusterState& state, Job& job, const Fault& fault) {
  cancel_move(state, job);
  job.generation.worker_request.reset();
  const PartitionStatus& status = job.generation.partitions[fault.partition];
  const Instant stop_time = status.report ? status.report_time : state.now;
  job.generation.outage =
      Outage{.cause = fault.cause,
             .grace_period = GracePeriod(state, std::max(state.now, job.wait_expiry_time) - stop_time)};
  const bool is_failed_run = fault.kind == Fault::Kind::kFailedRun;
  job.next_move_time = std::min(job.next_move_time, state.now);
  add_job_event(state, job, fault.cause);
  const bool is_inherited = job.record.has_outage();
  change_record(state, job).set_has_outage(true);
  if (!is_inherited && (is_failed_run || fault.kind == Fault::Kind::kCrash)) {
    record_job_failure(state, job, fault);
  }
}

bool has_unconfirmed_member(const ClusterState& state, const Job& job) {
  return std::ranges::any_of(job.record.members(), [&](const proto::JobMember& member) {
    const Worker* worker = find_worker(state, member.member().worker());
    return worker != nullptr && worker->status == WorkerStatus::kUnconfirmed;
  });
}

// A new leader cannot tell the step of a generation that nobody runs, and that no member can enter because
// too few holders remain to confirm it.
bool is_generation_unobservable(const ClusterState& state, const Job& job) {
  if (compute_job_step(job)) {
    return false;
  }
  const bool can_assign =
      is_index_confirmed(state, job.generation_index) || describe_missing_quorum(state).empty();
  for (PartitionId partition = 0; partition < job.generation.partitions.size(); ++partition) {
    const Worker* worker = find_member_process(state, job, partition);
    if (worker != nullptr && worker->status != WorkerStatus::kLost &&
        (can_assign || worker->status == WorkerStatus::kUnconfirmed ||
         worker->current_run == std::pair(job.record.job_id(), job.record.generation()))) {
      return false;
    }
  }
  return true;
}

// Gives the partition of a failed run to a spare on a machine that has not failed. Without one, it exchanges
// the partition with a member's if that tests the same shards or cache from another machine.
void retry_on_another_machine(const ClusterState& state, const Job& job, PartitionId partition,
                              std::vector<std::string>& workers) {
  const proto::RunReport& report = *job.generation.partitions[partition].report;
  const std::set<std::string>& tried_machines =
      report.is_dataset_damaged() ? job.failures.damaged_dataset_machines : job.failures.failed_machines;
  const auto is_untried = [&](const std::string& name) {
    return !name.empty() && !tried_machines.contains(state.workers.at(name).info.machine());
  };
  std::vector<std::string> replaced = workers;
  replaced[partition].clear();
  if (fill_vacancies(state, job, replaced) && is_untried(replaced[partition])) {
    workers = std::move(replaced);
  } else if (const auto member = std::ranges::find_if(workers, is_untried);
             member != workers.end() && (report.is_dataset_damaged() || report.is_cache_undelivered())) {
    std::swap(*member, workers[partition]);
  }
}

// Without a spare such a worker keeps its partition, because the reservation has a margin.
void release_workers_without_memory(const ClusterState& state, const Job& job,
                                    std::vector<std::string>& workers) {
  for (PartitionId partition = 0; partition < workers.size(); ++partition) {
    const Worker* worker = find_worker(state, workers[partition]);
    if (worker == nullptr || get_memory_limit(worker->info) >= job.record.layout().worker_memory_bytes()) {
      continue;
    }
    std::vector<std::string> replaced = workers;
    replaced[partition].clear();
    if (fill_vacancies(state, job, replaced)) {
      workers[partition].clear();
    }
  }
}

// Survivors and returned workers keep their partitions, and spares take the others.
std::vector<std::string> choose_recovery_workers(const ClusterState& state, const Job& job,
                                                 const Fault& fault) {
  std::vector<std::string> workers(job.generation.partitions.size());
  for (PartitionId partition = 0; partition < workers.size(); ++partition) {
    const Worker* worker = find_worker(state, get_member_name(job, partition));
    if (worker != nullptr && worker->status == WorkerStatus::kLive && !worker->is_shutting_down &&
        worker->job_id == job.record.job_id() && !worker->faults.is_excluded &&
        can_run_partition(*worker, job, partition)) {
      workers[partition] = worker->info.name();
    }
  }
  for (const BrokenLink& link : find_broken_links(state, job)) {
    workers[link.suspect].clear();
  }
  release_workers_without_memory(state, job, workers);
  if (fault.kind == Fault::Kind::kFailedRun && !workers[fault.partition].empty()) {
    retry_on_another_machine(state, job, fault.partition, workers);
  }
  fill_vacancies(state, job, workers);
  return workers;
}

// For a job that can only wait. Two stalled jobs must not each hold workers that would let the other run.
bool release_workers_if_needed(ClusterState& state, Job& job) {
  const auto is_another_outage = [&](const std::string& job_id) {
    return job_id != job.record.job_id() && state.jobs.at(job_id).generation.outage;
  };
  const bool is_draining = has_draining_member(state, job);
  const bool can_leave = is_draining && can_run_after_drain(state, job);
  job.drain_error = is_draining && !can_leave ? "it is stalled, and the other machines cannot hold it" : "";
  if (!job.generation.outage->grace_period.has_expired(state) ||
      !(can_leave || is_any_job_waiting_for_workers(state) ||
        std::ranges::any_of(state.unfinished_job_ids, is_another_outage))) {
    return false;
  }
  add_job_event(state, job,
                can_leave ? "the job returns to the queue, because a machine of it is draining"
                          : "the job returns to the queue so that other jobs can use its workers");
  requeue_job(state, job);
  return true;
}

void restart_generation(ClusterState& state, Job& job, const std::vector<std::string>& workers,
                        proto::Layout layout, const std::string& cause) {
  const Instant limit_time = get_wait_limit_time(state, job, workers.size());
  const RestorePlan plan = plan_restore(state, job, layout, /*may_wait=*/state.now < limit_time);
  if (!plan.error.empty()) {
    set_stall_reason(state, job, cause + "; " + plan.error, make_cache_deadline(state, job, limit_time));
    release_workers_if_needed(state, job);
    return;
  }
  if (const std::string reason = find_memory_delay(state, job, workers, layout); !reason.empty()) {
    job.generation.outage->memory_delay = reason;
    set_stall_reason(state, job, cause + "; " + reason);
    return;
  }
  proto::JobTotals& totals = *change_record(state, job).mutable_totals();
  totals.set_recovery_count(totals.recovery_count() + 1);
  if (!is_same_partition_map(layout.partition_map(), job.record.layout().partition_map())) {
    totals.set_rebalance_count(totals.rebalance_count() + 1);
  }
  record_broken_links(state, job, workers);
  start_generation(state, job, workers, std::move(layout), plan.restores_caches, cause);
}

std::string describe_incompatible_worker(const ClusterState& state, const Job& job) {
  for (const auto& [name, worker] : state.workers) {
    if (is_worker_in_service(state, worker) &&
        (!has_leader_build(worker) || !describe_dataset_error(worker, job).empty())) {
      return "; " + get_exclusion_reason(worker, job);
    }
  }
  return "";
}

void wait_for_workers(ClusterState& state, Job& job, const Fault& fault,
                      const std::vector<std::string>& workers,
                      const std::optional<WorkerRequest>& previous_request) {
  const Outage& outage = *job.generation.outage;
  const size_t vacancy_count = std::ranges::count(workers, "");
  const Worker* worker = find_worker(state, get_member_name(job, fault.partition));
  const std::string cause =
      worker != nullptr && worker->faults.is_excluded ? worker->faults.cause : fault.cause;
  std::string reason = fmt::format("{}; {} of {} partitions have no worker and no spare is idle", cause,
                                   vacancy_count, workers.size());
  const std::string restore_error = find_restore_error(state, job);
  if (const std::string& error = restore_error.empty() ? outage.shrink_error : restore_error;
      !error.empty()) {
    reason += "; " + error;
  }
  const bool may_shrink = job.config.rebalance && vacancy_count < workers.size() && restore_error.empty();
  const bool needs_all_workers = !may_shrink || !outage.shrink_error.empty();
  const Instant continuation_time = get_continuation_time(state, job, workers.size() - vacancy_count);
  set_stall_reason(state, job, reason + describe_incompatible_worker(state, job),
                   {needs_all_workers ? kNoDeadline : std::max(continuation_time, job.next_move_time),
                    "the job preempts another or continues on fewer workers"});
  if (needs_all_workers) {
    readmit_workers(state, job, vacancy_count);
  }
  const bool has_waited = state.now >= continuation_time;
  if (has_waited && restore_error.empty() &&
      request_workers(state, job, workers, !needs_all_workers, previous_request)) {
    return;
  }
  if (needs_all_workers && release_workers_if_needed(state, job)) {
    return;
  }
  if (may_shrink && has_waited && state.now >= job.next_move_time) {
    job.generation.worker_request.reset();
    Move move = make_shrinking_move(job, workers);
    move.cause = fmt::format("{}; continuing on {} workers", cause, move.workers.size());
    move.is_recovery = true;
    begin_move(state, job, std::move(move));
  }
}

// A job that cannot shrink repeats a failed link only if no preemption gives it other workers. The scheduler
// decides that at once.
bool wait_for_reachable_workers(ClusterState& state, Job& job, const std::vector<std::string>& workers,
                                const std::optional<WorkerRequest>& previous_request) {
  if (!has_spare_behind_failed_link(state, job, workers) || !find_restore_error(state, job).empty() ||
      !request_workers(state, job, workers, /*can_shrink=*/false, previous_request)) {
    return false;
  }
  if (job.generation.worker_request->status == WorkerRequest::Status::kGranted) {
    set_stall_reason(state, job, job.generation.outage->cause + "; the idle workers are behind broken links");
  }
  return true;
}

void recover_job(ClusterState& state, Job& job, const Fault& fault) {
  const std::optional<WorkerRequest> previous_request = std::exchange(job.generation.worker_request, {});
  job.generation.outage->memory_delay.clear();
  GracePeriod& grace_period = job.generation.outage->grace_period;
  // The return of a worker restarts the period, but the wait until then still counts towards the next outage.
  job.wait_expiry_time =
      std::max(job.wait_expiry_time,
               state.now + std::min(grace_period.get_wait_time(state), get_timeouts(state).grace_period));
  grace_period.record_arrivals(state);
  attribute_common_crash(state, job);
  if (is_generation_unobservable(state, job)) {
    abort_generation(state, job);
  }
  // Other members may be about to report the same error.
  const bool is_error_recent =
      fault.kind == Fault::Kind::kFailedRun &&
      state.now - get_timeouts(state).common_event < job.generation.partitions[fault.partition].failure_time;
  if (is_error_recent || has_unconfirmed_member(state, job)) {
    set_stall_reason(state, job, "");
    return;
  }
  if (job.generation.move && !are_move_workers_available(state, job)) {
    cancel_move(state, job);
  }
  record_failed_links(state, job);
  const std::vector<std::string> workers = choose_recovery_workers(state, job, fault);
  const std::optional<Move> move = job.generation.move;
  if (std::ranges::count(workers, "") == 0) {
    if (!wait_for_reachable_workers(state, job, workers, previous_request)) {
      restart_generation(state, job, workers, job.record.layout(), std::string(job.generation.outage->cause));
    }
  } else if (const auto requested_workers = select_requested_workers(state, job);
             !requested_workers.empty()) {
    restart_generation(state, job, requested_workers, get_target_layout(job),
                       fmt::format("{}; an update asked for {} workers", job.generation.outage->cause,
                                   requested_workers.size()));
  } else if (!move) {
    wait_for_workers(state, job, fault, workers, previous_request);
  } else if (move->phase != Move::Phase::kPlanning) {
    restart_generation(state, job, move->workers, move->layout, move->cause);
  }
}

void continue_job(ClusterState& state, Job& job) {
  GenerationStatus& generation = job.generation;
  if (generation.outage) {
    cancel_move(state, job);
    generation.outage.reset();
    generation.worker_request.reset();
    change_record(state, job).set_has_outage(false);
  }
  if (!generation.has_trained && is_generation_training(job)) {
    generation.has_trained = true;
    if (!generation.is_inherited) {
      const double seconds = convert_to_seconds(state.now - generation.start_time);
      record_startup(state, job, seconds);
      add_job_event(state, job, fmt::format("training after {:.3f} s of loading and setup", seconds));
    }
  }
  set_stall_reason(
      state, job,
      generation.segment_plan_error.empty() ? diagnose_storage(state, job) : generation.segment_plan_error);
  advance_move(state, job);
}

}  // namespace

void supervise_job(ClusterState& state, Job& job) {
  if (!job.record.is_generation_running()) {
    const DataAvailability availability = compute_job_availability(state, job);
    set_stall_reason(
        state, job,
        availability.state >= DataState::kUnavailable ? availability.error : diagnose_storage(state, job));
    return;
  }
  exclude_overdue_members(state, job);
  if (advance_replay(state, job)) {
    return;
  }
  std::optional<Fault> fault = diagnose_fault(state, job);
  if (!fault && is_generation_unobservable(state, job)) {
    fault = Fault{fmt::format("generation {} could not start", job.record.generation())};
  }
  if (!fault) {
    continue_job(state, job);
  } else if (fault->kind == Fault::Kind::kPermanentError) {
    finish_job(state, job, proto::JobRecord::FAILED, fault->cause);
  } else if (is_awaiting_failed_runs(state, job, *fault)) {
    set_stall_reason(state, job, fault->cause);
  } else {
    job.generation.outage ? attribute_failed_runs(state, job) : begin_outage(state, job, *fault);
    if (job.record.is_generation_running()) {
      recover_job(state, job, *fault);
    }
  }
  if (job.record.is_generation_running()) {
    update_replica_targets(state, job);
    if (!job.config.archive_directory.empty() && job.generation.replay_maps_json.empty()) {
      job.generation.replay_maps_json = format_replay_maps(job);
    }
  }
}

void update_shutdown_permission(ClusterState& state) {
  const auto is_shutting_down = [](const auto& item) { return item.second.is_shutting_down; };
  // When every process gets SIGTERM at once, an idle replica target may report it before the members do.
  const bool may_others_follow = may_further_shutdowns_follow(state);
  const auto is_saving = [&](const std::string& job_id) {
    const Job& job = state.jobs.at(job_id);
    const bool can_save = job.record.is_generation_running() && !job.generation.outage;
    return (has_unsaved_commit(job) && !has_missing_piece(job)) ||
           (can_save && (may_others_follow || is_shutdown_checkpoint_pending(state, job)));
  };
  const bool is_pending =
      std::ranges::any_of(state.workers, is_shutting_down) && has_two_live_machines(state) &&
      describe_missing_holders(state).empty() &&
      (std::ranges::any_of(state.unfinished_job_ids, is_saving) || is_holder_handover_pending(state));
  if (std::exchange(state.is_shutdown_checkpoint_pending, is_pending) != is_pending) {
    for (const auto& item : state.workers) {
      if (is_shutting_down(item)) {
        state.pending.outdated_workers.insert(item.first);
      }
    }
  }
}

}  // namespace halograph
