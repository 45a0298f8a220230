// Derives what the leader requires of a worker from the cluster state.
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// During the rollback guard, this is the keep-alive directive.
proto::Directive build_directive(const ClusterState& state, const Worker& worker);

// A directive that leaves the previous one in force.
proto::Directive build_keep_alive_directive(const ClusterState& state);

}  // namespace halograph
