// What each member of a job with blocks may use of its own machine (docs/design/blocks.md#uneven-machines).
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Sets the thread count and the block limit of each member, and reserves the memory for that limit. The job's
// record has the members and the layout of its new generation.
void assign_member_capacities(ClusterState& state, Job& job);

// JobMember.thread_count of a worker with `core_share`, as from compute_core_shares.
uint32_t choose_member_thread_count(const Job& job, uint32_t core_share);

int64_t get_member_thread_count(const Job& job, PartitionId partition);

}  // namespace halograph
