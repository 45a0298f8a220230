// What a job waits for, and until when.
#pragma once

#include <string>
#include <vector>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

struct JobReason {
  std::string text;  // empty while the job advances
  // When the leader ends the wait by itself, unless a worker joins or returns before. `text` names that time.
  Instant deadline = kNoDeadline;
};

JobReason explain_job_state(const ClusterState& state, const Job& job);

Duration get_report_age(const ClusterState& state, const Job& job, const PartitionStatus& status);

// Long before the leader gives such a worker up, the job's steps have stopped.
bool is_partition_unresponsive(const ClusterState& state, const Job& job, const PartitionStatus& status);

std::vector<std::string> list_unresponsive_workers(const ClusterState& state, const Job& job);

}  // namespace halograph
