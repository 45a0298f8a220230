// Frees the replicas of pieces that repairs leave behind.
#pragma once

#include <string>
#include <vector>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Sorts the `holders` of `piece` so that those who should keep it come first.
void sort_holders_by_preference(const ClusterState& state, const Job& job, const proto::Piece& piece,
                                std::vector<std::string>& holders);

// Call it before each pass over the job's pieces.
void reset_verification_orders(const ClusterState& state, Job& job);

// Orders the deletion of the replicas of `piece` outside of `intended_holders`, once each of those has
// confirmed it since that decision, and within Timeouts::verification. Spares unsaved pieces, and those that
// a download or a starting generation may be reading. An irreplaceable piece loses replicas only while its
// job is finished, and keeps as many as its save could have given it.
void release_surplus_replicas(ClusterState& state, Job& job, const proto::Piece& piece,
                              const Holders& intended_holders);

}  // namespace halograph
