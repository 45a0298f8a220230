#include "coordinator/leader/job_supervisor.h"

#include <fmt/format.h>

#include <algorithm>

#include "coordinator/leader/fault_diagnosis.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/job_moves.h"
#include "coordinator/leader/replica_repair.h"
#include "coordinator/leader/scheduler.h"
#include "coordinator/leader/worker_pool.h"

namespace halograph {
namespace {

// With the backoff below and the default failure timeout, a job fails after about an hour of retries.
constexpr uint32_t kMaxFailureCount = 120;
// From this many failures on, the job counts as stalled and a spare replaces the failing worker.
constexpr uint32_t kPersistentFailureCount = 3;
// From this many crashes without progress on, the job waits in the queue: half a failure timeout at first,
// and at most about a day with the default timeout.
constexpr uint32_t kCrashLoopCount = 4;
constexpr uint32_t kMaxCrashBackoffExponent = 14;

void begin_outage(ClusterState& state, Job& job, const Fault& fault) {
  cancel_move(state, job);
  job.generation.outage = Outage{.cause = fault.cause, .grace_deadline = state.now + get_grace_period(state)};
  job.restart_time = state.now;
  job.next_move_time = std::min(job.next_move_time, state.now);
  if (fault.failed_partition) {
    const Duration backoff = get_failure_timeout(state) / 100 * (1 << std::min(job.failure_count++, 10U));
    job.restart_time += std::min(backoff, get_grace_period(state));
  }
  add_job_event(state, job, fault.cause);
}

// Counts one crash per outage, and returns whether the job is in a crash loop.
bool record_crash(Job& job) {
  CrashLoop& loop = job.crash_loop;
  if (!std::exchange(job.generation.outage->is_crash_counted, true)) {
    if (const Step step = compute_leading_step(job); step > loop.highest_step) {
      loop = {.highest_step = step};
    }
    ++loop.crash_count;
  }
  return loop.crash_count >= kCrashLoopCount;
}

// A job that kills its workers looks the same as a series of machine faults, so it does not fail. The wait
// doubles, which bounds both the workers that it can kill and the delay relative to the duration of the
// faults.
void begin_crash_backoff(ClusterState& state, Job& job, const Fault& fault) {
  CrashLoop& loop = job.crash_loop;
  const Duration backoff = get_failure_timeout(state) / 2 *
                           (1 << std::min(loop.crash_count - kCrashLoopCount, kMaxCrashBackoffExponent));
  loop.backoff_deadline = state.now + backoff;
  loop.reason = fmt::format(
      "{}; workers crashed {} times without progress beyond step {}, so the next attempt waits {:g} s. If "
      "the "
      "job runs out of memory, cancel it and resume it on more workers",
      fault.cause, loop.crash_count, loop.highest_step, convert_to_seconds(backoff));
  requeue_job(state, job);
}

// Machines that lost power together return one by one, so each new arrival restarts the grace period.
void extend_grace_period(const ClusterState& state, Outage& outage) {
  const size_t live_count = std::ranges::count_if(
      state.workers, [](const auto& item) { return item.second.status == WorkerStatus::kLive; });
  if (live_count > outage.highest_live_worker_count) {
    outage.highest_live_worker_count = live_count;
    outage.grace_deadline = state.now + get_grace_period(state);
  }
}

bool has_unconfirmed_member(const ClusterState& state, const Job& job) {
  return std::ranges::any_of(job.record.members(), [&](const proto::JobMember& member) {
    const Worker* worker = find_worker(state, member.member().worker());
    return worker != nullptr && worker->status == WorkerStatus::kUnconfirmed;
  });
}

// A new leader cannot tell the step of a generation that nobody runs any more.
void abort_unobservable_generation(ClusterState& state, Job& job) {
  if (compute_job_step(job)) {
    return;
  }
  for (PartitionId partition = 0; partition < job.generation.partitions.size(); ++partition) {
    const Worker* worker = find_member_process(state, job, partition);
    if (worker != nullptr && worker->status != WorkerStatus::kLost) {
      return;
    }
  }
  abort_generation(state, job);
}

// Survivors and returned workers keep their partitions, and spares take the others.
std::vector<std::string> choose_recovery_workers(const ClusterState& state, const Job& job,
                                                 const Fault& fault) {
  std::vector<std::string> workers(job.generation.partitions.size());
  for (PartitionId partition = 0; partition < workers.size(); ++partition) {
    const Worker* worker = find_worker(state, get_member_name(job, partition));
    if (worker != nullptr && worker->status == WorkerStatus::kLive && !worker->is_shutting_down &&
        worker->job_id == job.record.job_id() && !fault.excluded_partitions.contains(partition)) {
      workers[partition] = worker->info.name();
    }
  }
  if (fault.failed_partition && job.failure_count >= kPersistentFailureCount) {
    std::vector<std::string> replaced = workers;
    replaced[*fault.failed_partition].clear();
    if (fill_vacancies(state, job, replaced)) {
      return replaced;
    }
  }
  fill_vacancies(state, job, workers);
  return workers;
}

void restart_generation(ClusterState& state, Job& job, const std::vector<std::string>& workers,
                        proto::Layout layout) {
  const Outage outage = *job.generation.outage;
  const RestorePlan plan = plan_restore(state, job, layout, state.now < outage.grace_deadline);
  if (!plan.obstacle.empty()) {
    set_stall_reason(state, job, outage.cause + "; " + plan.obstacle);
    return;
  }
  proto::JobTotals& totals = *job.record.mutable_totals();
  totals.set_recovery_count(totals.recovery_count() + 1);
  if (!is_same_partition_map(layout.partition_map(), job.record.layout().partition_map())) {
    totals.set_rebalance_count(totals.rebalance_count() + 1);
  }
  for (const proto::JobMember& member : job.record.members()) {
    Worker* worker = find_worker(state, member.member().worker());
    if (worker != nullptr && worker->status == WorkerStatus::kLive &&
        std::ranges::count(workers, worker->info.name()) == 0) {
      ++worker->fault_count;
    }
  }
  start_generation(state, job, workers, std::move(layout), plan.restores_caches, outage.cause);
}

// Two stalled jobs must not each hold workers that would let the other run.
bool should_release_workers(const ClusterState& state, const Job& job) {
  return is_any_job_waiting_for_workers(state) ||
         std::ranges::any_of(state.unfinished_job_ids, [&](const std::string& job_id) {
           return job_id != job.record.job_id() && state.jobs.at(job_id).generation.outage;
         });
}

void wait_for_workers(ClusterState& state, Job& job, const Fault& fault,
                      const std::vector<std::string>& workers) {
  const Outage& outage = *job.generation.outage;
  const size_t vacancy_count = std::ranges::count(workers, "");
  const bool may_shrink = job.config.rebalance && fault.excluded_partitions.empty();
  std::string reason = fmt::format("{}; {} of {} partitions have no worker and no spare is idle", fault.cause,
                                   vacancy_count, workers.size());
  if (!outage.shrink_error.empty()) {
    reason += "; " + outage.shrink_error;
  }
  set_stall_reason(state, job, reason);
  if (state.now < outage.grace_deadline || vacancy_count == workers.size() ||
      !fault.excluded_partitions.empty()) {
    return;
  }
  if ((!may_shrink || !outage.shrink_error.empty()) && should_release_workers(state, job)) {
    add_job_event(state, job, "the job returns to the queue so that other jobs can use its workers");
    requeue_job(state, job);
  } else if (may_shrink && state.now >= job.next_move_time && has_two_live_machines(state)) {
    Move move = make_shrinking_move(job, workers);
    move.cause = fmt::format("{}; continuing on {} workers", fault.cause, move.workers.size());
    move.is_recovery = true;
    begin_move(state, job, std::move(move));
  }
}

void recover_job(ClusterState& state, Job& job, const Fault& fault) {
  extend_grace_period(state, *job.generation.outage);
  abort_unobservable_generation(state, job);
  if (state.now < job.restart_time || has_unconfirmed_member(state, job)) {
    set_stall_reason(state, job, job.failure_count >= kPersistentFailureCount ? fault.cause : "");
    return;
  }
  if (job.generation.move && !are_move_workers_available(state, job)) {
    cancel_move(state, job);
  }
  if (const std::optional<Move> move = job.generation.move) {
    if (move->phase != Move::Phase::kPlanning) {
      restart_generation(state, job, move->workers, move->layout);
    }
    return;
  }
  const std::vector<std::string> workers = choose_recovery_workers(state, job, fault);
  if (std::ranges::count(workers, "") == 0) {
    restart_generation(state, job, workers, job.record.layout());
  } else {
    wait_for_workers(state, job, fault, workers);
  }
}

void continue_job(ClusterState& state, Job& job) {
  GenerationStatus& generation = job.generation;
  if (generation.outage) {
    cancel_move(state, job);
    generation.outage.reset();
  }
  if (!generation.has_trained && is_generation_training(job)) {
    generation.has_trained = true;
    if (!generation.is_inherited) {
      const double seconds = convert_to_seconds(state.now - generation.start_time);
      job.record.mutable_totals()->set_startup_seconds(seconds);
      add_job_event(state, job, fmt::format("training after {:.3f} s of loading and setup", seconds));
    }
  }
  set_stall_reason(state, job, diagnose_storage(state, job));
  advance_move(state, job);
}

}  // namespace

void supervise_job(ClusterState& state, Job& job) {
  if (!job.record.is_generation_running()) {
    set_stall_reason(state, job, diagnose_storage(state, job));
    return;
  }
  const std::optional<Fault> fault = diagnose_fault(state, job);
  if (!fault) {
    continue_job(state, job);
  } else if (fault->is_permanent || (fault->failed_partition && job.failure_count >= kMaxFailureCount)) {
    finish_job(state, job, proto::JobRecord::FAILED, fault->cause);
  } else {
    if (!job.generation.outage) {
      begin_outage(state, job, *fault);
    }
    if (fault->is_crash && record_crash(job)) {
      begin_crash_backoff(state, job, *fault);
    } else {
      recover_job(state, job, *fault);
    }
  }
  if (job.record.is_generation_running()) {
    update_replica_targets(state, job);
  }
}

void update_shutdown_permission(ClusterState& state) {
  const auto is_shutting_down = [](const auto& item) { return item.second.is_shutting_down; };
  // When every process gets SIGTERM at once, an idle replica target may report it before the members do.
  const bool may_others_follow = state.now < state.last_shutdown_time + get_failure_timeout(state) / 20;
  const bool is_pending =
      std::ranges::any_of(state.workers, is_shutting_down) && has_two_live_machines(state) &&
      std::ranges::any_of(state.unfinished_job_ids, [&](const std::string& job_id) {
        const Job& job = state.jobs.at(job_id);
        const bool can_save = job.record.is_generation_running() && !job.generation.outage;
        return (job.manifest && !is_manifest_saved(job)) ||
               (can_save && (may_others_follow || is_shutdown_checkpoint_pending(state, job)));
      });
  if (std::exchange(state.is_shutdown_checkpoint_pending, is_pending) != is_pending) {
    for (const auto& item : state.workers) {
      if (is_shutting_down(item)) {
        state.pending.outdated_workers.insert(item.first);
      }
    }
  }
}

}  // namespace halograph
