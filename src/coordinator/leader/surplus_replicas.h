// Frees the replicas of caches and results that repairs leave behind.
#pragma once

#include <string>
#include <vector>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Sorts the `holders` of `piece` so that those who should keep it come first.
void sort_holders_by_preference(const ClusterState& state, const Job& job, const proto::Piece& piece,
                                std::vector<std::string>& holders);

// Orders the deletion of the replicas of `piece` outside of `intended_holders`, once each of those holds it
// and has verified it. Spares irreplaceable pieces, unsaved ones, and those that a download or a starting
// generation may be reading.
void release_surplus_replicas(ClusterState& state, Job& job, const proto::Piece& piece,
                              const Holders& intended_holders);

}  // namespace halograph
