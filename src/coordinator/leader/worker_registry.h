// Applies heartbeats and losses of workers to the cluster state.
#pragma once

#include <string>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Throws kInvalidArgument unless the worker's name, machine and address are usable.
void validate_worker_info(const proto::WorkerInfo& info);

// Takes time in proportion to the jobs in `heartbeat`. The first one of a connection must have the inventory.
void apply_heartbeat(ClusterState& state, proto::Heartbeat heartbeat);

void mark_worker_lost(ClusterState& state, Worker& worker, const std::string& cause);

// Removes a worker that is not live from the state. If it holds the metadata, no quorum waits for it any
// more.
void unregister_worker(ClusterState& state, const std::string& name);

// Forgets the workers that have been lost for a long time.
void unregister_expired_workers(ClusterState& state);

}  // namespace halograph
