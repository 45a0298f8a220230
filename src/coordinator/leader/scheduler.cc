#include "coordinator/leader/scheduler.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/byte_count.h"
#include "coordinator/leader/job_failures.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/job_moves.h"
#include "coordinator/leader/job_replay.h"
#include "coordinator/leader/job_resize.h"
#include "coordinator/leader/link_diagnosis.h"
#include "coordinator/leader/preemption.h"
#include "coordinator/leader/scheduling_state.h"
#include "coordinator/leader/worker_exclusion.h"
#include "coordinator/leader/worker_pool.h"
#include "coordinator/leader/worker_request.h"

namespace halograph {
namespace {

size_t get_planned_partition_count(const Job& job) {
  return job.record.layout().partition_map().partition_count();
}

// Since its submission or latest resumption.
bool has_job_run(const Job& job) { return job.record.generation() >= job.record.first_generation(); }

RestorePlan plan_queued_restore(const ClusterState& state, const Job& job) {
  return plan_piece_restore(state, job, job.record.layout(),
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
std::string find_start_error(const ClusterState& state, const Job& job, const ClusterCapacity& capacity,
                             const std::string& storage_error) {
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
  const MemoryDemand memory = get_min_memory_demand(job.record.layout());
  if (const size_t count = capacity.count_fitting_workers(memory); count < partition_count) {
    return fmt::format("the job needs {} workers with {} of memory each, but only {} have that much",
                       partition_count, format_byte_count(memory.largest_bytes), count);
  }
  if (std::string error = describe_missing_instruction_set(state, job); !error.empty()) {
    return error;
  }
  return storage_error.empty() ? plan_queued_restore(state, job).error : storage_error;
}

void update_queue_grace_period(const ClusterState& state, Job& job, size_t fitting_count, bool can_store) {
  if (can_store && fitting_count >= get_planned_partition_count(job) &&
      plan_piece_restore(state, job, job.record.layout(), /*may_wait=*/true).error.empty()) {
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

// A job that has run continues on fewer workers, as it would have if it had never returned to the queue.
bool may_shrink_in_queue(const Job& job) {
  return job.config.rebalance && (has_job_run(job) || job.record.accepts_fewer_workers());
}

// Of the error of find_start_error.
WaitDeadline find_start_deadline(const ClusterState& state, const Job& job, size_t fitting_count,
                                 bool can_store) {
  if (state.now < job.failures.backoff_deadline) {
    return {job.failures.backoff_deadline, "the job may start again"};
  }
  if (!job.queue_grace_period || !can_store ||
      !plan_piece_restore(state, job, proto::Layout(), /*may_wait=*/false).error.empty()) {
    return {};
  }
  const Instant expiry_time = job.queue_grace_period->get_expiry_time(state);
  if (fitting_count >= get_planned_partition_count(job)) {
    return make_cache_deadline(state, job, expiry_time);
  }
  const bool can_shrink =
      may_shrink_in_queue(job) && fitting_count > 0 && !is_waiting_for_preemptor(state, job);
  return {can_shrink ? std::max(expiry_time, job.next_move_time) : kNoDeadline,
          "the job tries fewer workers"};
}

// A job that may not shrink takes excluded workers.
void handle_worker_shortage(ClusterState& state, Job& job, size_t fitting_count) {
  if (fitting_count >= get_planned_partition_count(job) || !job.queue_grace_period ||
      is_waiting_for_preemptor(state, job)) {
    return;
  }
  // A job that may shrink has tried that in vain if it still waits for its next move.
  if (!may_shrink_in_queue(job) || fitting_count == 0 || state.now < job.next_move_time) {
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

// `storage_error` is that of find_cluster_storage_error, which is too slow for each job of a long queue.
void examine_queued_job(ClusterState& state, Job& job, const ClusterCapacity& capacity,
                        const std::string& storage_error) {
  attribute_common_crash(state, job);
  const size_t fitting_count = capacity.count_fitting_workers(get_min_memory_demand(job.record.layout()));
  update_queue_grace_period(state, job, fitting_count, storage_error.empty());
  set_stall_reason(state, job, find_start_error(state, job, capacity, storage_error),
                   find_start_deadline(state, job, fitting_count, storage_error.empty()));
  handle_worker_shortage(state, job, fitting_count);
}

void wait_for_new_estimate(ClusterState& state, Job& job) {
  request_new_estimate(state, job);
  job.queue_position = 1;
  job.queue_reason = job.generation.move->cause;
}

// `memory_delay` is that of an earlier job, or is set to this one's. No later job starts meanwhile, because a
// preempted one would take its memory back.
bool try_start_job(ClusterState& state, Job& job, std::string& memory_delay) {
  std::vector<std::string> workers(get_planned_partition_count(job));
  if (!fill_vacancies(state, job, workers)) {
    return false;
  }
  // Workers that joined after the submission may give the job more threads than its estimate assumed.
  if (const int64_t thread_count = resolve_config_for_workers(state, job, workers).threads;
      job.config.threads == 0 && job.record.generation() == 0 &&
      thread_count > job.record.layout().thread_count()) {
    change_record(state, job).mutable_layout()->set_thread_count(thread_count);
    change_record(state, job).mutable_layout()->clear_version();
    mark_job_changed(state, job);
    wait_for_new_estimate(state, job);
    return false;
  }
  if (memory_delay.empty()) {
    memory_delay = find_memory_delay(state, job, workers, job.record.layout());
  }
  if (!memory_delay.empty()) {
    job.queue_position = 1;
    job.queue_reason = memory_delay;
    return false;
  }
  const bool is_recovery = has_job_run(job);
  proto::JobTotals& totals = *change_record(state, job).mutable_totals();
  totals.set_recovery_count(totals.recovery_count() + (is_recovery ? 1 : 0));
  change_record(state, job).mutable_scheduling()->clear_preemptor_job_id();
  if (has_time_slice_expired(state, job)) {
    reset_time_slice(state, job);
  }
  start_generation(state, job, workers, job.record.layout(), plan_queued_restore(state, job).restores_caches,
                   is_recovery ? "recovery" : "scheduled");
  return true;
}

std::string_view describe_wait_cause(WaitCause cause) {
  switch (cause) {
    case WaitCause::kStoppingJobs:
      return "other jobs are saving a checkpoint to free theirs";
    case WaitCause::kEarlierJob:
      return "earlier jobs of the queue get workers first";
    case WaitCause::kFairShare:
      return "the running jobs are within their time slices or fair shares";
    case WaitCause::kHigherPriority:
      break;
  }
  return "the running jobs have a higher priority or cannot be preempted now";
}

// Whether enough idle workers and workers of `released_job_ids` for the job's request are on machines that
// have had no recent broken link with a member that stays.
bool has_reachable_spares(const ClusterState& state, const Job& job,
                          const std::set<std::string>& released_job_ids) {
  const FailedPlacements& placements = job.failed_placements;
  if (placements.link_failure_counts.empty() || state.now >= placements.link_expiry_time) {
    return true;
  }
  std::set<PartitionId> suspects;
  for (const BrokenLink& link : find_broken_links(state, job)) {
    suspects.insert(link.suspect);
  }
  std::set<std::string> unreachable_machines;
  for (const auto& [name, worker] : state.workers) {
    const auto peers = placements.link_failure_counts.find(worker.info.machine());
    if (worker.job_id == job.record.job_id() && worker.partition && !suspects.contains(*worker.partition) &&
        is_worker_usable(state, worker) && peers != placements.link_failure_counts.end()) {
      for (const auto& [machine, failure_count] : peers->second) {
        unreachable_machines.insert(machine);
      }
    }
  }
  return count_usable_workers(state, [&](const Worker& worker) {
           return (worker.job_id.empty() || released_job_ids.contains(worker.job_id)) &&
                  !unreachable_machines.contains(worker.info.machine());
         }) >= job.generation.worker_request->worker_count;
}

void set_overtake_count(ClusterState& state, Job& job, uint32_t overtake_count) {
  if (job.record.overtake_count() != overtake_count) {
    change_record(state, job).set_overtake_count(overtake_count);
  }
}

// Applies all of `decision` but its start to the state and to `input`.
void apply_decision(ClusterState& state, SchedulingInput& input, const SchedulingDecision& decision) {
  const auto get_job = [&](size_t index) -> Job& { return state.jobs.at(input.entries[index].job_id); };
  for (const auto& [victim, preemptor] : decision.preemptions) {
    preempt_job(state, get_job(victim), get_job(preemptor));
    input.entries[victim].phase = SchedulingPhase::kStopping;
  }
  size_t position = 0;
  for (const auto& [index, cause, overtake_count] : decision.waiting) {
    Job& job = get_job(index);
    if (is_requesting_workers(job)) {
      decide_worker_request(state, job,
                            cause == WaitCause::kStoppingJobs ? WorkerRequest::Status::kGranted
                                                              : WorkerRequest::Status::kRefused);
      continue;
    }
    set_overtake_count(state, job, overtake_count);
    input.entries[index].overtake_count = overtake_count;
    job.queue_position = ++position;
    const std::string& preemptor = job.record.scheduling().preemptor_job_id();
    const bool has_unsuitable_workers = cause != WaitCause::kEarlierJob &&
                                        input.idle_worker_count >= input.entries[index].worker_count &&
                                        select_workers_for_layout(state, job, job.record.layout()).empty();
    job.queue_reason =
        fmt::format("{}waiting for {} workers at position {} of the queue; {} {} idle{}, and {}",
                    preemptor.empty() ? "" : fmt::format("preempted by {}; ", preemptor),
                    input.entries[index].worker_count, position, input.idle_worker_count,
                    input.idle_worker_count == 1 ? "is" : "are",
                    has_unsuitable_workers ? ", but too few can run it or have the free memory" : "",
                    describe_wait_cause(cause));
  }
}

// A job that cannot start after all, as while its memory is estimated again, keeps its turn: its workers stay
// idle for the rest of this pass.
void start_entry(ClusterState& state, SchedulingInput& input, size_t index, std::string& memory_delay) {
  SchedulingEntry& entry = input.entries[index];
  entry.phase = SchedulingPhase::kUnpreemptible;
  input.idle_worker_count -= entry.worker_count;
  Job& job = state.jobs.at(entry.job_id);
  if (is_requesting_workers(job)) {
    // The job takes idle workers by itself, if it can use them.
    decide_worker_request(state, job, WorkerRequest::Status::kRefused);
  } else if (has_outdated_estimate(job)) {
    wait_for_new_estimate(state, job);
  } else if (job.record.is_generation_running()) {
    if (count_workers_to_add(state, job) > 0 && try_begin_resize(state, job)) {
      set_overtake_count(state, job, 0);
    }
  } else if (try_start_job(state, job, memory_delay)) {
    set_overtake_count(state, job, 0);
    entry.phase = SchedulingPhase::kWithinSlice;
  }
}

}  // namespace

void schedule_queued_jobs(ClusterState& state) {
  const ClusterCapacity capacity(state);
  const std::string storage_error = find_cluster_storage_error(state);
  const bool has_dataset_error = std::ranges::any_of(
      state.workers, [](const auto& item) { return !item.second.probe_errors.dataset_errors().empty(); });
  std::string memory_delay;
  for (const std::string& job_id : state.unfinished_job_ids) {
    Job& job = state.jobs.at(job_id);
    if (job.generation.outage && memory_delay.empty()) {
      memory_delay = job.generation.outage->memory_delay;
    }
    if (job.record.state() != proto::JobRecord::QUEUED || has_final_manifest(job)) {
      continue;
    }
    if (is_replay(job.record) || has_dataset_error || !job.failed_placements.avoided_workers.empty()) {
      examine_queued_job(state, job, ClusterCapacity(state, job), storage_error);
    } else {
      examine_queued_job(state, job, capacity, storage_error);
    }
  }
  SchedulingInput input = make_scheduling_input(state);
  input.has_memory = [&](size_t index, std::span<const size_t> released) {
    std::set<std::string> released_job_ids;
    for (const size_t released_index : released) {
      released_job_ids.insert(input.entries[released_index].job_id);
    }
    const Job& job = state.jobs.at(input.entries[index].job_id);
    if (is_requesting_workers(job) && !has_reachable_spares(state, job, released_job_ids)) {
      return false;
    }
    const proto::Layout& layout = is_requesting_workers(job) ? job.record.layout() : get_target_layout(job);
    return !select_workers_for_layout(state, job, layout, released_job_ids).empty();
  };
  input.start_entry = [&](size_t index) { start_entry(state, input, index, memory_delay); };
  const UsageMap usage = read_usage(state);
  while (true) {
    const SchedulingDecision decision = decide_schedule(input, usage);
    apply_decision(state, input, decision);
    if (decision.started_indices.empty()) {
      return;
    }
  }
}

bool is_any_job_waiting_for_workers(const ClusterState& state) {
  return std::ranges::any_of(state.unfinished_job_ids, [&](const std::string& job_id) {
    const Job& job = state.jobs.at(job_id);
    const proto::Layout& layout = get_target_layout(job);
    return is_job_in_queue(job) ||
           (count_workers_to_add(state, job) > 0 &&
            ClusterCapacity(state, job).count_fitting_workers(get_min_memory_demand(layout)) >=
                layout.partition_map().partition_count());
  });
}

}  // namespace halograph
