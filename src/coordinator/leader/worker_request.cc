#include "coordinator/leader/worker_request.h"

#include <algorithm>

namespace halograph {

bool request_workers(ClusterState& state, Job& job, const std::vector<std::string>& workers, bool can_shrink,
                     const std::optional<WorkerRequest>& previous_request) {
  const size_t worker_count = std::ranges::count_if(workers, [&](const std::string& name) {
    return name.empty() || state.workers.at(name).job_id != job.record.job_id();
  });
  WorkerRequest& request = job.generation.worker_request.emplace(
      previous_request.value_or(WorkerRequest{.start_time = state.now}));
  if (request.worker_count != worker_count || request.can_shrink != can_shrink) {
    request = {worker_count, can_shrink, request.start_time};
    state.pending.is_schedule_outdated = true;
  }
  // The checkpoint of a preempted job has no deadline.
  const bool has_expired =
      can_shrink && has_lasted(state, request.start_time, get_timeouts(state).grace_period);
  if (has_expired) {
    request.status = WorkerRequest::Status::kExpired;
  }
  return request.status == WorkerRequest::Status::kPending ||
         request.status == WorkerRequest::Status::kGranted;
}

void decide_worker_request(ClusterState& state, Job& job, WorkerRequest::Status status) {
  if (std::exchange(job.generation.worker_request->status, status) != status) {
    state.pending.outdated_job_ids.insert(job.record.job_id());
  }
}

}  // namespace halograph
