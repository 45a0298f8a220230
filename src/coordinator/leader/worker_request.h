// Puts the workers that a running job lacks, after a fault or on a draining machine, in the queue, so that it
// gets them no later than a queued job would. The job keeps its other workers meanwhile.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Requests a worker for each entry of `workers` that is empty or idle. The caller removes the job's request
// before each examination of the job and passes it as `previous_request`, so a request ends with its cause.
// Returns true if the job should wait for the scheduler's decision or for the jobs that stop for it.
bool request_workers(ClusterState& state, Job& job, const std::vector<std::string>& workers, bool can_shrink,
                     const std::optional<WorkerRequest>& previous_request);

// Records the scheduler's decision about the job's request.
void decide_worker_request(ClusterState& state, Job& job, WorkerRequest::Status status);

}  // namespace halograph
