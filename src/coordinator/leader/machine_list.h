// Issues the MachineList that every worker stores.
#pragma once

#include <set>
#include <string>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Of all known workers, also the lost ones.
std::set<std::string> list_machines(const ClusterState& state);

// Of the latest list that a leader has issued, as far as this one knows.
uint64_t get_known_machine_list_version(const ClusterState& state);

// Issues a list if its contents have changed or one was requested. A burst of changes gives few lists.
void update_machine_list(ClusterState& state);

// Returns a version that only lists issued after this call reach.
uint64_t request_new_machine_list(ClusterState& state);

// Returns a version from which lists have every change so far.
uint64_t request_current_machine_list(ClusterState& state);

}  // namespace halograph
