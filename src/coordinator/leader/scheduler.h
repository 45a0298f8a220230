// Starts and preempts jobs as the scheduling policy decides.
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Also sets the reason of every job that keeps waiting. A job that the whole cluster could not run is stalled
// and holds up no other. Call it after the active jobs have taken the spares that they need.
void schedule_queued_jobs(ClusterState& state);

// Whether a queued job, or the update of a running one, waits only for other jobs to free workers.
bool is_any_job_waiting_for_workers(const ClusterState& state);

}  // namespace halograph
