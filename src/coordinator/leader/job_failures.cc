#include "coordinator/leader/job_failures.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "checkpoint/cache_segments.h"
#include "common/backoff.h"
#include "coordinator/leader/failed_placements.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/worker_exclusion.h"
#include "training/job_map.h"

namespace halograph {
namespace {

// From this many charged failures on, the job waits in the queue.
constexpr uint32_t kBackoffFailureCount = 4;
constexpr uint32_t kMaxFailedRunCount = 120;
constexpr size_t kCommonCauseMachineCount = 3;

// An assignment lists the holders and their addresses of its time, so the run could not ask such a holder.
// One that keeps restarting must not prevent a rebuild for ever.
bool has_cache_holder_returned(const ClusterState& state, const Job& job, PartitionId partition) {
  if (!job.manifest || job.failures.failure_count >= 2 * kBackoffFailureCount) {
    return false;
  }
  std::vector<const proto::Piece*> pieces;
  for (const BlockId block :
       get_partition_blocks(decode_partition_map(job.record.layout().partition_map()), partition)) {
    std::ranges::copy(find_cache_pieces(*job.manifest, block), std::back_inserter(pieces));
  }
  return std::ranges::any_of(pieces, [&](const proto::Piece* piece) {
    return std::ranges::any_of(
        state.replicas.get_piece_holders(job.record.job_id(), *piece), [&](const auto& holder) {
          return state.workers.at(holder.first).status_time > job.generation.start_time;
        });
  });
}

bool is_common_cause(const ClusterState& state, const std::set<std::string>& machines) {
  return machines.size() >= kCommonCauseMachineCount ||
         std::ranges::all_of(state.workers,
                             [&](const auto& item) { return machines.contains(item.second.info.machine()); });
}

// Whether `fault` is an input error whose cause was common to the machines, but which too few of them have
// reported in this generation.
bool is_common_cause_unconfirmed(const ClusterState& state, const Job& job, const Fault& fault) {
  if (fault.kind != Fault::Kind::kFailedRun || !is_common_cause(state, job.failures.failed_machines)) {
    return false;
  }
  const proto::RunReport& report = *job.generation.partitions[fault.partition].report;
  if (report.is_cache_undelivered() || !(report.is_input_unavailable() || report.is_dataset_damaged())) {
    return false;
  }
  std::set<std::string> reporting_machines;
  for (int partition = 0; partition < job.record.members_size(); ++partition) {
    if (job.generation.partitions[partition].failure_time != kNoDeadline) {
      reporting_machines.insert(job.record.members(partition).member().machine());
    }
  }
  return !is_common_cause(state, reporting_machines) &&
         std::ranges::any_of(job.record.members(), [&](const proto::JobMember& member) {
           const std::string& machine = member.member().machine();
           return job.failures.failed_machines.contains(machine) && !reporting_machines.contains(machine);
         });
}

// False if all members may have ended together with the previous leader. No worker is the suspect then.
bool has_observed_generation(const ClusterState& state, const Job& job) {
  for (PartitionId partition = 0; partition < job.generation.partitions.size(); ++partition) {
    const Worker* worker = find_member_process(state, job, partition);
    if (worker != nullptr && worker->status == WorkerStatus::kLive) {
      return true;
    }
  }
  return compute_job_step(job).has_value();
}

uint32_t get_highest_crash_count(const FailureSeries& failures) {
  uint32_t highest_count = 0;
  for (const uint32_t count : failures.partition_crash_counts) {
    highest_count = std::max(highest_count, count);
  }
  for (const uint32_t count : failures.machine_crash_counts | std::views::values) {
    highest_count = std::max(highest_count, count);
  }
  return highest_count;
}

// Returns whether the crash is charged to the job. A job that kills its workers keeps hitting the partition
// with the fatal data, or the machine with too little memory, whereas machine faults are spread over both.
// See journal/machine-faults.md.
bool count_member_crash(const ClusterState& state, Job& job, PartitionId partition) {
  FailureSeries& failures = job.failures;
  const uint32_t previous_count = get_highest_crash_count(failures);
  auto& partition_counts = failures.partition_crash_counts;
  partition_counts.resize(std::max<size_t>(partition_counts.size(), partition + 1));
  ++partition_counts[partition];
  // The loss of one machine may be noticed worker by worker.
  const std::string& machine = job.record.members(static_cast<int>(partition)).member().machine();
  const auto has_returned = [&](const std::string& name) {
    const Worker* worker = find_worker(state, name);
    return worker != nullptr && worker->status == WorkerStatus::kLive;
  };
  if (const auto entry = failures.crashed_workers.find(machine);
      entry == failures.crashed_workers.end() || std::ranges::any_of(entry->second, has_returned)) {
    ++failures.machine_crash_counts[machine];
  }
  return get_highest_crash_count(failures) > previous_count;
}

uint32_t count_charged_failures(const FailureSeries& failures) {
  return failures.failure_count - failures.machine_fault_count;
}

// Machine faults can look like a job that kills its workers, so the job does not fail. Its backoff keeps
// doubling, which bounds the workers that it can kill.
void begin_backoff(ClusterState& state, Job& job, const Fault& fault) {
  FailureSeries& failures = job.failures;
  const bool is_crash = fault.kind == Fault::Kind::kCrash;
  const Timeouts timeouts = get_timeouts(state);
  const uint32_t doubling_count = count_charged_failures(failures) - kBackoffFailureCount;
  const Duration backoff =
      compute_backoff(timeouts.min_job_backoff, is_crash ? timeouts.max_crash_backoff : timeouts.grace_period,
                      doubling_count);
  failures.backoff_deadline = state.now + backoff;
  // An attempt on idle workers costs nothing, but each preemption costs another job a checkpoint and a start.
  failures.preemption_deadline =
      state.now + compute_backoff(timeouts.min_job_backoff, timeouts.max_backoff, doubling_count);
  std::set<std::string> crashed_machines;
  for (const auto& [machine, names] : failures.crashed_workers) {
    crashed_machines.insert(machine);
  }
  job.failed_placements.avoided_workers.clear();
  if (is_crash && !is_common_cause(state, crashed_machines)) {
    avoid_crashed_workers(state, job);
  }
  failures.reason = fmt::format(
      "{}; workers {} {} times without progress beyond step {}, so the next attempt waits {:g} s{}",
      fault.cause, is_crash ? "crashed" : "failed", failures.failure_count, failures.highest_step,
      convert_to_seconds(backoff),
      is_crash ? ". If the job runs out of memory, cancel it and resume it on more workers" : "");
  failures.suspected_worker = job.generation.outage->suspected_worker;
  failures.common_crash_deadline = state.now + get_timeouts(state).grace_period;
  requeue_job(state, job);
}

}  // namespace

bool is_awaiting_failed_runs(const ClusterState& state, const Job& job, const Fault& fault) {
  return !job.generation.outage && is_common_cause_unconfirmed(state, job, fault) &&
         !has_lasted(state, job.generation.partitions[fault.partition].failure_time,
                     get_timeouts(state).slow_evidence);
}

void record_job_failure(ClusterState& state, Job& job, const Fault& fault) {
  FailureSeries& failures = job.failures;
  if (const Step step = compute_leading_step(job); step > failures.highest_step) {
    failures = {.highest_step = step};
  }
  if (is_common_cause_unconfirmed(state, job, fault)) {
    failures.failed_machines.clear();
  }
  const bool is_crash = fault.kind == Fault::Kind::kCrash;
  const proto::RunReport report =
      is_crash ? proto::RunReport() : *job.generation.partitions[fault.partition].report;
  failures.is_last_failure_machine_fault = is_crash && !count_member_crash(state, job, fault.partition);
  // A worker waits for its cache only after it has reached all its peers, so the holders are the suspects.
  if (Worker* worker = find_worker(state, get_member_name(job, fault.partition));
      worker != nullptr && has_observed_generation(state, job) && !report.is_cache_undelivered()) {
    if (is_crash) {
      failures.crashed_workers[worker->info.machine()].insert(worker->info.name());
    }
    if (is_crash && !worker->faults.is_excluded) {
      job.generation.outage->suspected_worker = worker->info.name();
    }
    record_worker_fault(
        state, *worker,
        is_crash ? fmt::format("worker {} was lost repeatedly", worker->info.name()) : fault.cause);
    // An idle worker does not read the dataset, so its time without a fault shows nothing.
    if (worker->faults.is_excluded && report.is_dataset_damaged()) {
      extend_exclusion(state, *worker);
    }
  }
  attribute_failed_runs(state, job);
  if (!is_job_unfinished(job)) {
    return;
  }
  ++failures.failure_count;
  failures.machine_fault_count += failures.is_last_failure_machine_fault ? 1 : 0;
  if (!is_crash && !report.is_input_unavailable() && ++failures.run_error_count >= kMaxFailedRunCount &&
      is_common_cause(state, failures.failed_machines)) {
    finish_job(state, job, proto::JobRecord::FAILED, fault.cause);
  } else if (count_charged_failures(failures) >= kBackoffFailureCount) {
    begin_backoff(state, job, fault);
  }
}

void attribute_common_crash(ClusterState& state, Job& job) {
  std::optional<Outage>& outage = job.generation.outage;
  if (!outage && state.now >= job.failures.common_crash_deadline) {
    return;
  }
  std::string& suspected_worker = outage ? outage->suspected_worker : job.failures.suspected_worker;
  std::set<std::string> machines;
  for (const proto::JobMember& member : job.record.members()) {
    if (const Worker* worker = find_worker(state, member.member().worker());
        worker != nullptr && worker->info.incarnation() == member.incarnation() &&
        worker->status != WorkerStatus::kLost) {
      return;
    }
    machines.insert(member.member().machine());
  }
  // A job that kills all its workers is first missed in any partition.
  if (std::exchange(job.failures.is_last_failure_machine_fault, false)) {
    --job.failures.machine_fault_count;
    mark_job_changed(state, job);
  }
  if (Worker* worker = find_worker(state, suspected_worker); worker != nullptr && machines.size() >= 2) {
    withdraw_worker_fault(state, *worker);
    suspected_worker.clear();
    job.failures.crashed_workers.clear();
    job.failed_placements.avoided_workers.clear();
  }
}

void attribute_failed_runs(ClusterState& state, Job& job) {
  FailureSeries& failures = job.failures;
  std::string dataset_error;
  for (const PartitionStatus& status : job.generation.partitions) {
    if (!status.report || status.report->phase() != proto::RunReport::FAILED) {
      continue;
    }
    const proto::Member& member = job.record.members(static_cast<int>(status.report->partition())).member();
    failures.failed_workers.insert(member.worker());
    failures.failed_machines.insert(member.machine());
    failures.failed_generations[member.machine()] = job.record.generation();
    if (status.report->is_cache_undelivered() &&
        !has_cache_holder_returned(state, job, status.report->partition())) {
      failures.undelivered_caches[status.report->partition()].insert(job.record.generation());
    }
    if (status.report->is_dataset_damaged()) {
      failures.damaged_dataset_machines.insert(member.machine());
      dataset_error = fmt::format("worker {}: {}", member.worker(), status.report->error());
    }
  }
  if (!is_common_cause(state, failures.failed_machines)) {
    return;
  }
  for (const std::string& name : std::exchange(failures.failed_workers, {})) {
    if (Worker* worker = find_worker(state, name)) {
      clear_worker_faults(state, *worker);
    }
  }
  if (!dataset_error.empty() && is_common_cause(state, failures.damaged_dataset_machines)) {
    finish_job(state, job, proto::JobRecord::FAILED, dataset_error);
  }
}

}  // namespace halograph
