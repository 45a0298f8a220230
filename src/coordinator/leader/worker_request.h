// Puts the workers that a running job lacks, after a fault or on a draining machine, in the queue, so that it
// gets them no later than a queued job would. The job keeps its other workers meanwhile.
#pragma once

#include <string>
#include <vector>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// The job's request, renewed for each entry of `workers` that is empty or idle. While it is open, the job
// waits for the scheduler's decision or for the jobs that stop for it. Each examination of the job renews or
// removes it, so a request ends with its cause.
WorkerRequest make_worker_request(const ClusterState& state, const Job& job,
                                  const std::vector<std::string>& workers, bool can_shrink);

// Records the scheduler's decision about the job's request.
void decide_worker_request(ClusterState& state, Job& job, WorkerRequest::Status status);

}  // namespace halograph
