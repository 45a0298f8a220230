// Keeps a checkpoint from waiting for its slowest pair of machines. See journal/checkpoint-replication.md.
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Once half of the partitions have sent their replicas, asks for another target for each one whose transfer
// would end sooner if it started again at their rate.
void replace_slow_replica_targets(const ClusterState& state, Job& job);

}  // namespace halograph
