// Finds the two groups of machines of a cut network, so that a job leaves one of them at once.
//
// A generation stops at its first broken links, so it reveals few of them. The job's members and the idle
// workers therefore probe both ends of one such link. A worker that reaches exactly one end is on its side.
#pragma once

#include <string>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Call it during an outage, before the job's next workers are chosen.
void locate_network_cut(const ClusterState& state, Job& job);

// Why the job avoids the worker, or empty. That ends once the worker reaches both ends.
std::string describe_separated_worker(const Worker& worker, const Job& job);

void remove_expired_network_cut(const ClusterState& state, Job& job);

}  // namespace halograph
