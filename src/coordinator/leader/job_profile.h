// Adds the rounds that a job's workers report to its profile.
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// The profile reaches the store with the record's next change, at the latest with the next commit.
void record_rounds(const ClusterState& state, Job& job, PartitionId partition,
                   const proto::RoundBatch& batch);

}  // namespace halograph
