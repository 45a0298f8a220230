// Chooses the workers that hold the metadata, and changes that set under the quorums of both sets.
#pragma once

#include <string>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Names the first holders of a store without any, and completes a change that both quorums have stored.
void advance_holder_change(ClusterState& state);

// Begins, redirects or abandons a change if other workers are now preferable. Call it periodically.
void plan_holder_change(ClusterState& state);

// Whether a change is under way, or due and possible, other than one that only improves the spread.
bool is_holder_change_pending(const ClusterState& state);

// Whether workers that are shutting down must wait until those that stay have a write quorum without them.
bool is_holder_handover_pending(const ClusterState& state);

// Workers that get SIGTERM at once do not report it at once.
bool may_further_shutdowns_follow(const ClusterState& state);

// Why the metadata does not allow the draining `machine` to be switched off, or empty.
std::string describe_holder_dependency(const ClusterState& state, const std::string& machine);

}  // namespace halograph
