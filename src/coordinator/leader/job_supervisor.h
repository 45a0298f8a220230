// Keeps an active job running: recovers it from faults, or stalls it with the reason.
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Acts on the present state of an ACTIVE job. It may be called at any time and any number of times.
void supervise_job(ClusterState& state, Job& job);

// Decides whether workers that are shutting down may exit.
void update_shutdown_permission(ClusterState& state);

}  // namespace halograph
