// Records what a member reports about its partition.
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Ignores a report of anything but the worker's partition in the job's running generation, which fences a
// replaced worker. The job is marked for examination only if more than the step and the times changed.
void apply_run_report(ClusterState& state, const Worker& worker, proto::RunReport report);

}  // namespace halograph
