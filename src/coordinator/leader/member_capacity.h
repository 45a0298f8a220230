// What each member of a job with blocks may use of its own machine (docs/design/blocks.md#uneven-machines).
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Sets the thread count and the block limit of each member, and reserves the memory for that limit. The job's
// record has the members and the layout of its new generation.
void assign_member_capacities(ClusterState& state, Job& job);

int64_t get_member_thread_count(const Job& job, PartitionId partition);

}  // namespace halograph
