// Frees the replicas that repairs leave behind when a lost holder returns.
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Orders the deletion of all but two replicas of each partition's pieces, once the holders of those two
// have verified them. The job's ReplicaStatus must be safe. Does nothing for an unfinished job, whose
// checkpoints expire anyway, or for one that is being downloaded.
void release_surplus_replicas(ClusterState& state, Job& job);

}  // namespace halograph
