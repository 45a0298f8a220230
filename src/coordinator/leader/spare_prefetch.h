// Lets a spare read the shards of a silent member while that member's failure timeout runs.
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Sets Worker::prefetched_partition of the spares that a recovery would choose now, and clears it of all
// other workers. It reserves no worker. Call it periodically.
void plan_spare_prefetches(ClusterState& state);

}  // namespace halograph
