#include "coordinator/leader/worker_exclusion.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/backoff.h"
#include "common/build_info.h"
#include "coordinator/leader/candidate_probes.h"
#include "coordinator/leader/failed_placements.h"

namespace halograph {
namespace {

constexpr uint32_t kExcludingFaultCount = 3;
constexpr uint32_t kExtensionFaultCount = 3;

Instant get_backoff_deadline(const ClusterState& state, const WorkerFaults& faults) {
  const Timeouts timeouts = get_timeouts(state);
  return faults.last_fault_time + compute_backoff(timeouts.failure, timeouts.max_backoff,
                                                  int64_t{faults.fault_count} - kExcludingFaultCount);
}

bool is_last_fault_recent(const ClusterState& state, const Worker& worker) {
  return state.now < worker.faults.last_fault_time + get_timeouts(state).failure;
}

void mark_faults_changed(ClusterState& state, const Worker& worker) {
  state.pending.changed_workers.insert(worker.info.name());
}

void set_excluded(ClusterState& state, Worker& worker, bool is_excluded) {
  if (std::exchange(worker.faults.is_excluded, is_excluded) != is_excluded) {
    spdlog::warn("worker {} is {}", worker.info.name(),
                 is_excluded ? "excluded: " + worker.faults.cause : "no longer excluded");
    mark_faults_changed(state, worker);
    mark_membership_changed(state);
  }
}

std::string describe_storage_error(const Worker& worker) {
  return fmt::format("worker {} cannot store checkpoints: {}", worker.info.name(), worker.storage_error);
}

}  // namespace

void exclude_worker(ClusterState& state, Worker& worker, const std::string& cause) {
  worker.faults.fault_count = std::max(worker.faults.fault_count, kExcludingFaultCount - 1);
  record_worker_fault(state, worker, cause);
}

void record_worker_fault(ClusterState& state, Worker& worker, const std::string& cause) {
  WorkerFaults& faults = worker.faults;
  faults.last_fault_time = state.now;
  if (!faults.is_excluded) {
    faults.cause = abbreviate_text(cause, kMaxReasonBytes);
    set_excluded(state, worker, ++faults.fault_count >= kExcludingFaultCount);
    mark_faults_changed(state, worker);
  }
}

void withdraw_worker_fault(ClusterState& state, Worker& worker) {
  WorkerFaults& faults = worker.faults;
  if (faults.fault_count > 0) {
    --faults.fault_count;
    set_excluded(state, worker, false);
    mark_faults_changed(state, worker);
  }
}

void count_broken_link(ClusterState& state, Worker& worker) {
  worker.faults.last_fault_time = state.now;
  ++worker.faults.broken_link_count;
  mark_faults_changed(state, worker);
}

void extend_exclusion(ClusterState& state, Worker& worker) {
  worker.faults.fault_count += kExtensionFaultCount;
  mark_faults_changed(state, worker);
}

void clear_worker_faults(ClusterState& state, Worker& worker) {
  set_excluded(state, worker, false);
  if (std::exchange(worker.faults, {}).last_fault_time != Instant::min()) {
    mark_faults_changed(state, worker);
  }
}

bool has_recent_fault(const ClusterState& state, const Worker& worker) {
  return worker.probe_errors.is_isolated() || is_last_fault_recent(state, worker);
}

void readmit_workers(ClusterState& state, const Job& job, size_t worker_count) {
  std::vector<Worker*> candidates;
  for (auto& [name, worker] : state.workers) {
    if (worker.faults.is_excluded && worker.storage_error.empty() && has_leader_build(worker) &&
        is_worker_in_service(state, worker) && !is_last_fault_recent(state, worker) &&
        (worker.job_id.empty() || worker.job_id == job.record.job_id())) {
      candidates.push_back(&worker);
    }
  }
  std::ranges::stable_sort(candidates, {}, [](const Worker* worker) {
    return std::pair(worker->job_id.empty(), worker->faults.fault_count);
  });
  for (size_t index = 0; index < worker_count && worker_count <= candidates.size(); ++index) {
    set_excluded(state, *candidates[index], false);
  }
}

void update_exclusions(ClusterState& state) {
  for (const std::string& job_id : state.unfinished_job_ids) {
    remove_expired_placement_failures(state, state.jobs.at(job_id));
  }
  for (auto& [name, worker] : state.workers) {
    if (worker.status != WorkerStatus::kLive) {
      continue;
    }
    const Instant deadline = get_backoff_deadline(state, worker.faults);
    if (worker.has_storage_failed) {
      exclude_worker(state, worker, describe_storage_error(worker));
    } else if (!worker.hang_reason.empty()) {
      exclude_worker(state, worker, fmt::format("worker {} hangs: {}", name, worker.hang_reason));
    } else if (state.now >= deadline + get_timeouts(state).expiry) {
      clear_worker_faults(state, worker);
    } else if (state.now >= deadline) {
      set_excluded(state, worker, false);
    }
  }
}

bool has_leader_build(const Worker& worker) {
  const proto::WorkerInfo& info = worker.info;
  // A worker names no build if it is a part of the leader's process, as in the simulation.
  return info.build_commit().empty() ||
         (info.build_commit() == get_build_commit() && info.version() == get_version());
}

std::string get_exclusion_reason(const Worker& worker, const Job& job) {
  if (!has_leader_build(worker)) {
    return fmt::format("worker {} runs build {:.12}, expected the leader's build {:.12} of version {}",
                       worker.info.name(), worker.info.build_commit(), get_build_commit(), get_version());
  }
  if (!worker.storage_error.empty()) {
    return describe_storage_error(worker);
  }
  if (worker.faults.is_excluded) {
    return worker.faults.cause;
  }
  const std::string error = describe_dataset_error(worker, job);
  return error.empty() ? describe_avoided_worker(worker, job) : error;
}

}  // namespace halograph
