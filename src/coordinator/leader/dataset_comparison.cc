#include "coordinator/leader/dataset_comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/worker_exclusion.h"

namespace halograph {
namespace {

uint64_t get_request_number(const Job& job) {
  return std::max(job.record.submission_sequence_number(), job.dataset_comparison.request_number);
}

// An answer to an earlier request may predate an update of the copy.
const proto::DatasetVersion* find_current_answer(const Worker& worker, const Job& job) {
  const auto answer =
      std::ranges::find_if(worker.dataset_versions, [&](const proto::DatasetVersion& version) {
        return version.request_number() >= get_request_number(job) &&
               version.location() == job.record.dataset_location();
      });
  return answer == worker.dataset_versions.end() ? nullptr : &*answer;
}

// An outdated version may have been copied to some machines late, so its earliest copy dates it.
double compute_min_conflicting_time(const ClusterState& state, const Job& job) {
  if (!job.record.has_dataset_modification_time()) {
    return -std::numeric_limits<double>::infinity();
  }
  double time = job.record.dataset_modification_time();
  for (const auto& [name, worker] : state.workers) {
    const proto::DatasetVersion* answer = find_current_answer(worker, job);
    if (answer != nullptr && answer->checksum() == job.record.dataset_checksum()) {
      time = std::min(time, answer->modification_time());
    }
  }
  return time;
}

std::string describe_mismatch(const Job& job, const std::string& worker, const std::string& checksum) {
  return fmt::format(
      "the machines have different versions of dataset {}: it has checksum {} on worker {}, expected {}{}; "
      "update every copy and submit the job again, or give each version its own path",
      job.record.dataset_location(), checksum, worker, job.record.dataset_checksum(),
      job.record.has_dataset_modification_time() ? ", and that worker's copy is not older" : "");
}

}  // namespace

void compare_job_dataset(ClusterState& state, Job& job) {
  DatasetComparison& comparison = job.dataset_comparison;
  comparison.start_time = std::min(comparison.start_time, state.now);
  const std::string& checksum = job.record.dataset_checksum();
  const double min_conflicting_time = compute_min_conflicting_time(state, job);
  bool is_complete = true;
  for (const auto& [name, worker] : state.workers) {
    const proto::DatasetVersion* answer = find_current_answer(worker, job);
    if (answer == nullptr) {
      // A worker of an earlier release ignores the request.
      is_complete &= worker.status == WorkerStatus::kLost || !has_leader_build(worker);
    } else if (comparison.mismatch_error.empty()) {
      if (!answer->checksum().empty() && answer->checksum() != checksum &&
          answer->modification_time() >= min_conflicting_time) {
        comparison = {state.now, describe_mismatch(job, name, answer->checksum()),
                      take_sequence_number(state)};
        return;
      }
    } else if (answer->checksum() == checksum) {
      finish_job(state, job, proto::JobRecord::FAILED, comparison.mismatch_error);
      return;
    }
  }
  if (is_complete || has_lasted(state, comparison.start_time, get_timeouts(state).failure)) {
    change_record(state, job).set_awaits_dataset_comparison(false);
  }
}

std::vector<proto::DatasetVersion> list_dataset_version_requests(const ClusterState& state) {
  std::map<std::string_view, uint64_t> request_numbers;
  for (const std::string& job_id : state.unfinished_job_ids) {
    if (const Job& job = state.jobs.at(job_id); job.record.awaits_dataset_comparison()) {
      uint64_t& request_number = request_numbers[job.record.dataset_location()];
      request_number = std::max(request_number, get_request_number(job));
    }
  }
  std::vector<proto::DatasetVersion> requests;
  for (const auto& [location, request_number] : request_numbers) {
    requests.emplace_back().set_location(std::string(location));
    requests.back().set_request_number(request_number);
  }
  return requests;
}

void compare_dataset_copies(ClusterState& state) {
  for (const std::string& job_id : std::set(state.unfinished_job_ids)) {
    if (Job& job = state.jobs.at(job_id); job.record.awaits_dataset_comparison()) {
      compare_job_dataset(state, job);
    }
  }
}

}  // namespace halograph
