// Compares all workers' copies of a dataset after a submission that selects no version.
//
// Without a checksum, nothing says which of two versions is meant, so the job fails if any copy differs. With
// requires_latest_dataset, the checksum is that of the client's copy, which may be outdated too. A different
// copy then fails the job unless it is older, and so has merely missed an update.
//
// The job trains meanwhile, so that a slow disk delays no start, but does not succeed before every worker has
// answered or the failure timeout has passed. A different checksum may also follow an update of all copies
// since the submission, so the job fails only if a second round of requests still finds its own version.
#pragma once

#include <vector>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// For every worker's ProbeOrder: one request per location.
std::vector<proto::DatasetVersion> list_dataset_version_requests(const ClusterState& state);

// One step of the comparison of a job that awaits_dataset_comparison.
void compare_job_dataset(ClusterState& state, Job& job);

// Fails the jobs whose dataset differs on a worker, and ends the comparisons that lack no answer. Call it
// periodically.
void compare_dataset_copies(ClusterState& state);

}  // namespace halograph
