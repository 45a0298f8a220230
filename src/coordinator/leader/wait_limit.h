// The cost rule: how long a job waits for a worker before it continues without it.
//
// The leader cannot know whether a worker will return. So a job waits until the wait has cost as much as the
// alternative, which loses at most twice the time of the better choice. See journal/wait-limit.md.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// The wait after which the job may shrink to `remaining_worker_count` workers, or rebuild its caches. Both
// change its numbers, so this is the whole grace period unless the job is running, may be rebalanced, and has
// ended its synchronous start.
Duration compute_wait_limit(const ClusterState& state, const Job& job, size_t remaining_worker_count);

// When the job's outage reaches that limit, or kNoDeadline without one.
Instant get_wait_limit_time(const ClusterState& state, const Job& job, size_t remaining_worker_count);

// From when the job's outage lets it continue without its lost members. A job that keeps its
// blocks may do so once all workers have had the time to report a common fault: that changes no number, and
// costs little more than the recovery that the workers' return would need.
Instant get_continuation_time(const ClusterState& state, const Job& job, size_t remaining_worker_count);

// The members for which no job should await the failure timeout: a peer receives nothing from them either,
// and their job would at once continue on spares or on fewer workers, or yield the others to its preemptor.
// `silences` is by worker name.
std::vector<std::string> list_replaceable_members(const ClusterState& state,
                                                  const std::map<std::string, Duration>& silences);

}  // namespace halograph
