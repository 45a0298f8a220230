#include "coordinator/leader/scheduling_state.h"

#include <algorithm>

#include "coordinator/leader/cancellation.h"
#include "coordinator/leader/job_resize.h"
#include "coordinator/leader/job_statistics.h"
#include "coordinator/leader/worker_exclusion.h"

namespace halograph {
namespace {

constexpr Duration kUsageCommitInterval = std::chrono::minutes(1);
// They bound the size of the cluster's record. An entry that is dropped counts as 0.
constexpr int kMaxUsageRecordCount = 1000;
constexpr double kMinStoredWorkerSeconds = 1;
constexpr double kMaxLowPriorityWaitInTimeSlices = 24;

void write_usage(ClusterState& state, const UsageMap& usage) {
  change_record_in_memory(state).clear_usage();
  for (const auto& [key, worker_seconds] : usage) {
    proto::UsageRecord& record = *change_record_in_memory(state).add_usage();
    record.set_owner(key.owner);
    record.set_priority(static_cast<int>(key.priority));
    record.set_is_short(key.is_short);
    record.set_worker_seconds(worker_seconds);
  }
}

void drop_smallest_usage(ClusterState& state) {
  auto& records = *change_record_in_memory(state).mutable_usage();
  std::stable_sort(records.begin(), records.end(), [](const auto& left, const auto& right) {
    return left.worker_seconds() > right.worker_seconds();
  });
  while (records.size() > kMaxUsageRecordCount ||
         (!records.empty() && records.rbegin()->worker_seconds() < kMinStoredWorkerSeconds)) {
    records.RemoveLast();
  }
}

// A stop copies the checkpoint that a start reads, so it is assumed to take at most as long as a start.
double estimate_switch_seconds(const ClusterState& state, const Job& job) {
  const GenerationStatus& generation = job.generation;
  const double startup_seconds = generation.has_trained || generation.is_inherited
                                     ? job.record.totals().startup_seconds()
                                     : convert_to_seconds(state.now - generation.start_time);
  return 2 * startup_seconds + job.checkpoint_cost_seconds;
}

SchedulingPhase get_running_phase(const ClusterState& state, const Job& job, bool has_unconfirmed_worker) {
  if (job.record.has_cancellation() && !is_checkpoint_stalled(job)) {
    return SchedulingPhase::kStopping;
  }
  // An unconfirmed worker may be idle, and make a preemption needless.
  if (has_unconfirmed_worker || is_checkpoint_stalled(job)) {
    return SchedulingPhase::kUnpreemptible;
  }
  return has_time_slice_expired(state, job) ? SchedulingPhase::kAfterSlice : SchedulingPhase::kWithinSlice;
}

// Returns the IDs of the jobs whose wait has grown.
std::vector<std::string> account_low_priority_waits(ClusterState& state, const SchedulingInput& input,
                                                    double elapsed_seconds) {
  std::map<std::string_view, Job*> earliest_jobs;  // by owner
  for (const SchedulingEntry& entry : input.entries) {
    if (Job& job = state.jobs.at(entry.job_id); get_job_priority(job) == Priority::kLow) {
      Job*& earliest = earliest_jobs.try_emplace(entry.owner, &job).first->second;
      earliest = entry.sequence_number < earliest->record.submission_sequence_number() ? &job : earliest;
    }
  }
  std::vector<std::string> job_ids;
  for (const auto& [owner, job] : earliest_jobs) {
    if (!job->record.is_generation_running()) {
      proto::JobScheduling& scheduling = *change_record_in_memory(*job).mutable_scheduling();
      scheduling.set_low_priority_wait_seconds(scheduling.low_priority_wait_seconds() + elapsed_seconds);
      job_ids.push_back(job->record.job_id());
    }
  }
  return job_ids;
}

// At least the time for which the generation has run, by the monotonic clocks of its workers.
double compute_reported_seconds(const Job& job) {
  double max_seconds = 0;
  for (const PartitionStatus& status : job.generation.partitions) {
    if (status.report) {
      double seconds = 0;
      for (const auto& [phase, phase_seconds] : status.report->statistics().phase_seconds()) {
        seconds += phase_seconds;
      }
      max_seconds = std::max(max_seconds, seconds);
    }
  }
  return max_seconds;
}

// The run time of the running job since its previous accounting. For a new leader that is the time since the
// job's last commit, once a report shows that the generation has continued.
double take_run_seconds(const ClusterState& state, Job& job, double elapsed_seconds) {
  GenerationStatus& generation = job.generation;
  const double accounting_time = job.record.scheduling().accounting_time();
  const double added_seconds =
      std::max(0.0, compute_reported_seconds(job) - job.record.scheduling().reported_seconds());
  if (generation.is_inherited && !generation.is_run_time_restored && !generation.outage &&
      accounting_time > 0) {
    if (!compute_job_step(job)) {
      return 0;
    }
    // The workers' figure bounds the error of the two leaders' wall clocks. It omits the step in progress, so
    // it replaces their difference only if that is negative.
    const double wall_seconds = state.wall_time - accounting_time;
    const double max_seconds = added_seconds + compute_job_statistics(job).step_seconds_p99();
    elapsed_seconds =
        std::max(elapsed_seconds, wall_seconds < 0 ? added_seconds : std::min(wall_seconds, max_seconds));
  }
  generation.is_run_time_restored = true;
  proto::JobScheduling& scheduling = *change_record_in_memory(job).mutable_scheduling();
  scheduling.set_accounting_time(state.wall_time);
  scheduling.set_reported_seconds(scheduling.reported_seconds() + added_seconds);
  return generation.outage ? 0 : elapsed_seconds;
}

// Otherwise jobs that start in a lower priority and then rise could keep the first job of the queue waiting.
void count_overtake(ClusterState& state, Priority priority) {
  Job* first_job = nullptr;
  for (const std::string& job_id : state.unfinished_job_ids) {
    Job& job = state.jobs.at(job_id);
    if (is_job_in_queue(job) && get_effective_priority(state, job) == priority &&
        (first_job == nullptr || job.queue_position < first_job->queue_position)) {
      first_job = &job;
    }
  }
  if (first_job != nullptr) {
    change_record(state, *first_job)
        .set_overtake_count(std::min(first_job->record.overtake_count() + 1, kMaxOvertakeCount));
  }
}

}  // namespace

bool is_job_in_queue(const Job& job) {
  return job.record.state() == proto::JobRecord::QUEUED && !has_final_manifest(job) &&
         job.stall_reason.empty();
}

bool is_requesting_workers(const Job& job) {
  const std::optional<WorkerRequest>& request = job.generation.worker_request;
  return request && request->status != WorkerRequest::Status::kExpired;
}

Priority get_job_priority(const Job& job) {
  return static_cast<Priority>(job.record.scheduling().priority());
}

Priority get_effective_priority(const ClusterState& state, const Job& job) {
  const bool is_promoted = job.record.scheduling().low_priority_wait_seconds() >=
                           kMaxLowPriorityWaitInTimeSlices * state.config.time_slice_seconds;
  return std::max(get_job_priority(job), is_promoted ? Priority::kNormal : Priority::kLow);
}

bool is_short_job(const Job& job) { return job.config.steps == 0; }

bool has_time_slice_expired(const ClusterState& state, const Job& job) {
  const proto::JobScheduling& scheduling = job.record.scheduling();
  return scheduling.slice_run_seconds() >=
         compute_time_slice_seconds(scheduling.switch_seconds(), state.config.time_slice_seconds);
}

void reset_time_slice(ClusterState& state, Job& job) {
  change_record(state, job).mutable_scheduling()->clear_slice_run_seconds();
  change_record(state, job).mutable_scheduling()->clear_switch_seconds();
}

void set_job_priority(ClusterState& state, Job& job, Priority priority) {
  if (priority > get_job_priority(job)) {
    change_record(state, job).clear_overtake_count();
    if (job.record.is_generation_running()) {
      count_overtake(state, priority);
    }
  }
  change_record(state, job).mutable_scheduling()->set_priority(static_cast<int>(priority));
}

void charge_switching_time(ClusterState& state, const Job& victim, const Job& short_job) {
  UsageMap usage = read_usage(state);
  usage[{short_job.record.owner(), get_effective_priority(state, short_job), true}] +=
      victim.record.scheduling().switch_seconds() * victim.record.members_size();
  write_usage(state, usage);
  change_record(state);
}

SchedulingInput make_scheduling_input(const ClusterState& state) {
  std::map<std::string_view, size_t> worker_counts;  // by job ID
  bool has_unconfirmed_worker = false;
  for (const auto& [name, worker] : state.workers) {
    worker_counts[worker.job_id] += is_worker_usable(state, worker) && has_leader_build(worker) ? 1 : 0;
    has_unconfirmed_worker |= worker.status == WorkerStatus::kUnconfirmed && worker.job_id.empty();
  }
  const bool has_worker_request = std::ranges::any_of(
      state.unfinished_job_ids,
      [&](const std::string& job_id) { return is_requesting_workers(state.jobs.at(job_id)); });
  SchedulingInput input{.idle_worker_count = worker_counts[""],
                        .time_slice_seconds = state.config.time_slice_seconds};
  for (const std::string& job_id : state.unfinished_job_ids) {
    const Job& job = state.jobs.at(job_id);
    const auto add_entry = [&](size_t worker_count, SchedulingPhase phase) {
      input.entries.push_back({job_id, job.record.owner(), worker_count, phase,
                               get_effective_priority(state, job), is_short_job(job),
                               job.record.overtake_count(), job.record.submission_sequence_number()});
    };
    if (job.record.is_generation_running()) {
      // One crash usually hits several jobs. A stop in an outage would discard the survivors' steps.
      const bool is_recovering =
          has_worker_request && job.generation.outage && !job.record.has_cancellation();
      add_entry(worker_counts[job_id], is_recovering ? SchedulingPhase::kUnpreemptible
                                                     : get_running_phase(state, job, has_unconfirmed_worker));
      if (is_requesting_workers(job)) {
        const WorkerRequest& request = *job.generation.worker_request;
        add_entry(request.worker_count, SchedulingPhase::kQueued);
        SchedulingEntry& entry = input.entries.back();
        entry.overtake_count = kMaxOvertakeCount;
        // A job that is stopping gives up its own workers.
        entry.preemption_scope = job.record.has_cancellation() ? PreemptionScope::kNone
                                 : request.can_shrink          ? PreemptionScope::kLowerPriorities
                                                               : PreemptionScope::kAll;
      } else if (const size_t added_count = count_workers_to_add(state, job); added_count > 0) {
        add_entry(added_count, SchedulingPhase::kQueued);
      }
    } else if (is_job_in_queue(job)) {
      add_entry(job.record.layout().partition_map().partition_count(), SchedulingPhase::kQueued);
      if (state.now < job.failures.preemption_deadline) {
        input.entries.back().preemption_scope = PreemptionScope::kNone;
      }
    }
  }
  return input;
}

UsageMap read_usage(const ClusterState& state) {
  UsageMap usage;
  for (const proto::UsageRecord& record : state.record.usage()) {
    usage[{record.owner(), static_cast<Priority>(record.priority()), record.is_short()}] =
        record.worker_seconds();
  }
  return usage;
}

void account_run_time(ClusterState& state) {
  const Instant previous_time = std::exchange(state.accounting_time, state.now).value_or(state.now);
  const double elapsed_seconds = convert_to_seconds(state.now - previous_time);
  const SchedulingInput input = make_scheduling_input(state);
  UsageMap usage = read_usage(state);
  accumulate_usage(usage, input.entries, input.idle_worker_count, elapsed_seconds, input.time_slice_seconds);
  write_usage(state, usage);

  const bool is_commit_due = previous_time.time_since_epoch() / kUsageCommitInterval !=
                             state.now.time_since_epoch() / kUsageCommitInterval;
  if (is_commit_due) {
    drop_smallest_usage(state);
  }
  bool is_committed = false;
  for (const std::string& job_id : state.unfinished_job_ids) {
    Job& job = state.jobs.at(job_id);
    if (!job.record.is_generation_running()) {
      continue;
    }
    proto::JobScheduling& scheduling = *change_record_in_memory(job).mutable_scheduling();
    const double run_seconds = take_run_seconds(state, job, elapsed_seconds);
    scheduling.set_run_seconds(scheduling.run_seconds() + run_seconds);
    scheduling.set_slice_run_seconds(scheduling.slice_run_seconds() + run_seconds);
    scheduling.set_switch_seconds(std::max(scheduling.switch_seconds(), estimate_switch_seconds(state, job)));
    if (has_time_slice_expired(state, job)) {
      scheduling.clear_low_priority_wait_seconds();
    }
    // A lasting fault must not keep writing to the store.
    if (is_commit_due && is_generation_training(job) && job.stall_reason.empty()) {
      change_record(state, job);
      is_committed = true;
    }
  }
  const std::vector<std::string> waiting_job_ids = account_low_priority_waits(state, input, elapsed_seconds);
  if (is_committed) {
    for (const std::string& job_id : waiting_job_ids) {
      change_record(state, state.jobs.at(job_id));
    }
    change_record(state);
  }
}

}  // namespace halograph
