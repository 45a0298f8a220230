// Changes a job's worker count at a user's request. The request is stored, so it outlasts a failover, a
// recovery and a preemption.
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Replaces any earlier request. `layout` is ignored if the job has that many partitions already.
void request_resize(ClusterState& state, Job& job, const proto::Layout& layout);

// Gives a queued job its requested layout, and begins the move of a running job that needs no more workers.
void advance_resize(ClusterState& state, Job& job);

// How many more workers a running job could take now for its requested layout.
size_t count_workers_to_add(const ClusterState& state, const Job& job);

// Begins the move to the requested layout. Returns false if the job's and the idle workers cannot hold it.
bool try_begin_resize(ClusterState& state, Job& job);

// Workers for the requested layout, from the job's and the idle ones. Empty without a request, or if too few.
std::vector<std::string> select_requested_workers(const ClusterState& state, const Job& job);

// The requested layout if there is one, and otherwise the present one.
const proto::Layout& get_target_layout(const Job& job);

}  // namespace halograph
