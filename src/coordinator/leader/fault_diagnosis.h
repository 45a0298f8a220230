// Finds what keeps a running generation from continuing.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

struct Fault {
  std::string cause;
  // Live members that a new generation must not use. The fault may also end by itself.
  std::set<PartitionId> excluded_partitions;
  // The partition whose worker reported that its run failed.
  std::optional<PartitionId> failed_partition;
  bool is_permanent = false;
  // The process of a member ended or is silent.
  bool is_crash = false;
};

std::optional<Fault> diagnose_fault(const ClusterState& state, const Job& job);

// Why the job cannot save a checkpoint although its generation can continue, or empty.
std::string diagnose_storage(const ClusterState& state, const Job& job);

// Whether a member received SIGTERM and has steps or results that are not saved yet.
bool is_shutdown_checkpoint_pending(const ClusterState& state, const Job& job);

}  // namespace halograph
