// Passes the step timings in a job's run reports to its straggler detector.
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Adds the steps that every partition has reported. Call it periodically for a job that is training.
void sample_step_timings(const ClusterState& state, Job& job);

// Whether the detector can tell a slow worker of the job from the scheduler's order of threads. It cannot if
// a member with several threads is on a heavily oversubscribed host: only the training thread's wait for a
// core is measured, and that thread also waits for the others.
bool are_step_timings_attributable(const ClusterState& state, const Job& job);

}  // namespace halograph
