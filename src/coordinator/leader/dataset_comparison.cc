#include "coordinator/leader/dataset_comparison.h"

#include <fmt/format.h>

#include <algorithm>

#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/worker_exclusion.h"

namespace halograph {
namespace {

// An answer to an earlier submission's request may predate an update of the copy.
const proto::DatasetVersion* find_current_answer(const Worker& worker, const Job& job) {
  const auto answer =
      std::ranges::find_if(worker.dataset_versions, [&](const proto::DatasetVersion& version) {
        return version.request_number() >= job.record.submission_sequence_number() &&
               version.location() == job.record.dataset_location();
      });
  return answer == worker.dataset_versions.end() ? nullptr : &*answer;
}

void compare_job_dataset(ClusterState& state, Job& job) {
  bool is_complete = true;
  for (const auto& [name, worker] : state.workers) {
    const proto::DatasetVersion* answer = find_current_answer(worker, job);
    if (answer == nullptr) {
      // A worker of an earlier release ignores the request.
      is_complete &= worker.status == WorkerStatus::kLost || !has_leader_build(worker);
    } else if (!answer->checksum().empty() && answer->checksum() != job.record.dataset_checksum()) {
      finish_job(state, job, proto::JobRecord::FAILED,
                 fmt::format(
                     "the machines have different versions of dataset {}: it has checksum {} on worker "
                     "{}, expected {}; update every copy and submit the job again, or select a version "
                     "with dataset_checksum",
                     job.record.dataset_location(), answer->checksum(), name, job.record.dataset_checksum()));
      return;
    }
  }
  if (is_complete) {
    change_record(state, job).set_awaits_dataset_comparison(false);
  }
}

}  // namespace

std::vector<proto::DatasetVersion> list_dataset_version_requests(const ClusterState& state) {
  std::map<std::string_view, uint64_t> request_numbers;
  for (const std::string& job_id : state.unfinished_job_ids) {
    if (const proto::JobRecord& record = state.jobs.at(job_id).record; record.awaits_dataset_comparison()) {
      uint64_t& request_number = request_numbers[record.dataset_location()];
      request_number = std::max(request_number, record.submission_sequence_number());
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
