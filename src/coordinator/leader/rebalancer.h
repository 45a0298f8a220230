// Decides when a healthy job should move: off a draining machine, away from a straggler, or onto workers that
// have returned.
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Samples the timings of a job that is training, and begins a move if one is needed or worth its cost.
// Call it periodically.
void consider_rebalance(ClusterState& state, Job& job);

}  // namespace halograph
