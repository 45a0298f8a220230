// Brings the cluster state to what its jobs need, after any change.
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Examines the marked jobs and the schedule. Without a mark it takes constant time.
void reconcile_cluster(ClusterState& state);

// Does what depends on time alone, and what is too expensive to do after each heartbeat.
void run_periodic_checks(ClusterState& state);

}  // namespace halograph
