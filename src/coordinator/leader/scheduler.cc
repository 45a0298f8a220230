#include "coordinator/leader/scheduler.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/byte_count.h"
#include "coordinator/leader/job_failures.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/job_moves.h"
#include "coordinator/leader/job_replay.h"
#include "coordinator/leader/worker_exclusion.h"
#include "coordinator/leader/worker_pool.h"
#include "coordinator/policy/fair_queue.h"

namespace halograph {
namespace {

size_t get_planned_partition_count(const Job& job) {
  return job.record.layout().partition_map().partition_count();
}

// Since its submission or latest resumption.
bool has_job_run(const Job& job) { return job.record.generation() >= job.record.first_generation(); }

RestorePlan plan_queued_restore(const ClusterState& state, const Job& job) {
  return plan_restore(state, job, job.record.layout(),
                      !job.queue_grace_period || !job.queue_grace_period->has_expired(state));
}

std::string describe_first_exclusion(const ClusterState& state, const Job& job) {
  for (const auto& [name, worker] : state.workers) {
    if (is_worker_in_service(state, worker) && !get_exclusion_reason(worker, job).empty()) {
      return "; " + get_exclusion_reason(worker, job);
    }
  }
  return "";
}

// Why the job could not start even if no other job ran, or empty.
std::string find_start_error(const ClusterState& state, const Job& job, const ClusterCapacity& capacity) {
  if (state.now < job.failures.backoff_deadline) {
    return job.failures.reason;
  }
  if (has_outdated_estimate(job) && job.generation.move &&
      has_lasted(state, job.generation.move->phase_start_time, get_timeouts(state).grace_period)) {
    return "the leader is still reading the dataset to estimate the job's memory";
  }
  const size_t partition_count = get_planned_partition_count(job);
  if (capacity.get_worker_count() < partition_count) {
    return fmt::format("the job needs {} workers, but the cluster has {} usable ones{}", partition_count,
                       capacity.get_worker_count(), describe_first_exclusion(state, job));
  }
  const uint64_t memory_bytes = job.record.layout().worker_memory_bytes();
  if (const size_t count = capacity.count_fitting_workers(memory_bytes); count < partition_count) {
    return fmt::format("the job needs {} workers with {} of memory each, but only {} have that much",
                       partition_count, format_byte_count(memory_bytes), count);
  }
  return plan_queued_restore(state, job).error;
}

void update_queue_grace_period(const ClusterState& state, Job& job, size_t fitting_count) {
  if (fitting_count >= get_planned_partition_count(job) &&
      plan_restore(state, job, job.record.layout(), /*may_wait=*/true).error.empty()) {
    job.queue_grace_period.reset();
  } else if (job.queue_grace_period) {
    job.queue_grace_period->record_arrivals(state);
  } else {
    job.queue_grace_period.emplace(state);
  }
}

template <typename Predicate>
size_t count_usable_workers(const ClusterState& state, Predicate is_counted) {
  return std::ranges::count_if(state.workers, [&](const auto& item) {
    return is_worker_usable(state, item.second) && has_leader_build(item.second) && is_counted(item.second);
  });
}

// A job that has run continues on fewer workers, as it would have if it had never returned to the queue. Any
// other job takes excluded workers.
void handle_worker_shortage(ClusterState& state, Job& job, size_t fitting_count) {
  if (fitting_count >= get_planned_partition_count(job) || !job.queue_grace_period) {
    return;
  }
  const bool may_shrink = job.config.rebalance && (has_job_run(job) || job.record.accepts_fewer_workers());
  // A job that may shrink has tried that in vain if it still waits for its next move.
  if (!may_shrink || fitting_count == 0 || state.now < job.next_move_time) {
    if (state.now >= job.failures.backoff_deadline) {
      readmit_workers(state, job, get_planned_partition_count(job) - fitting_count);
    }
    return;
  }
  if (job.generation.move || !job.queue_grace_period->has_expired(state) ||
      !find_restore_error(state, job).empty()) {
    return;
  }
  // The job would soon lack a worker that keeps restarting.
  const size_t worker_count = std::min(fitting_count, count_usable_workers(state, [&](const Worker& worker) {
                                         return !has_recent_fault(state, worker);
                                       }));
  if (worker_count > 0) {
    Move move{.cause = fmt::format("the cluster has only {} usable workers", worker_count)};
    for (int64_t partition = 0; std::cmp_less(partition, worker_count); ++partition) {
      move.targets.push_back({partition});
    }
    begin_move(state, job, std::move(move));
  }
}

void examine_queued_job(ClusterState& state, Job& job, const ClusterCapacity& capacity) {
  attribute_common_crash(state, job);
  const size_t fitting_count = capacity.count_fitting_workers(job.record.layout().worker_memory_bytes());
  update_queue_grace_period(state, job, fitting_count);
  set_stall_reason(state, job, find_start_error(state, job, capacity));
  handle_worker_shortage(state, job, fitting_count);
}

bool try_start_job(ClusterState& state, Job& job) {
  std::vector<std::string> workers(get_planned_partition_count(job));
  if (!fill_vacancies(state, job, workers)) {
    return false;
  }
  const bool is_recovery = has_job_run(job);
  proto::JobTotals& totals = *job.record.mutable_totals();
  totals.set_recovery_count(totals.recovery_count() + (is_recovery ? 1 : 0));
  job.record.set_start_sequence_number(take_sequence_number(state));
  state.last_start_numbers[job.record.owner()] = job.record.start_sequence_number();
  start_generation(state, job, workers, job.record.layout(), plan_queued_restore(state, job).restores_caches,
                   is_recovery ? "recovery" : "scheduled");
  return true;
}

}  // namespace

void schedule_queued_jobs(ClusterState& state) {
  const ClusterCapacity capacity(state);
  const bool has_dataset_error = std::ranges::any_of(
      state.workers, [](const auto& item) { return !item.second.probe_errors.dataset_errors().empty(); });
  std::vector<QueueEntry> entries;
  for (const std::string& job_id : state.unfinished_job_ids) {
    Job& job = state.jobs.at(job_id);
    if (job.record.state() != proto::JobRecord::QUEUED || has_final_manifest(job)) {
      continue;
    }
    if (is_replay(job.record) || has_dataset_error) {
      examine_queued_job(state, job, ClusterCapacity(state, job));
    } else {
      examine_queued_job(state, job, capacity);
    }
    if (job.stall_reason.empty()) {
      entries.push_back(
          {job_id, job.record.owner(), job.record.submission_sequence_number(), job.record.overtake_count()});
    }
  }
  if (entries.empty()) {
    return;
  }
  size_t idle_count = count_usable_workers(state, [](const Worker& worker) { return worker.job_id.empty(); });
  const std::vector<QueueEntry> waiting =
      start_queued_jobs(std::move(entries), state.last_start_numbers, [&](const std::string& job_id) {
        Job& job = state.jobs.at(job_id);
        if (get_planned_partition_count(job) <= idle_count && has_outdated_estimate(job)) {
          request_new_estimate(state, job);
          idle_count -= get_planned_partition_count(job);  // The job keeps its turn.
          return false;
        }
        const bool is_started = get_planned_partition_count(job) <= idle_count && try_start_job(state, job);
        idle_count -= is_started ? get_planned_partition_count(job) : 0;
        return is_started;
      });
  for (size_t index = 0; index < waiting.size(); ++index) {
    Job& job = state.jobs.at(waiting[index].job_id);
    if (job.record.overtake_count() != waiting[index].overtake_count) {
      job.record.set_overtake_count(waiting[index].overtake_count);
      state.pending.changed_job_ids.insert(job.record.job_id());
    }
    job.queue_position = index + 1;
    job.queue_reason = fmt::format("waiting for {} workers at position {} of the queue; {} are idle",
                                   get_planned_partition_count(job), job.queue_position, idle_count);
  }
}

bool is_any_job_waiting_for_workers(const ClusterState& state) {
  return std::ranges::any_of(state.unfinished_job_ids, [&](const std::string& job_id) {
    const Job& job = state.jobs.at(job_id);
    return job.record.state() == proto::JobRecord::QUEUED && job.stall_reason.empty();
  });
}

}  // namespace halograph
