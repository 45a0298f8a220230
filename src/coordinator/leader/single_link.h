// Finds the end at fault if the only link of a job of two workers is slow.
//
// Both ends measure the same round trip, and there is no third worker to compare them with. So each in turn
// is presented to the straggler detector as the slow one, and a spare replaces it, which keeps the partition
// map. If the link between the two spares is slow too, the network is the cause, and they stay.
#pragma once

#include <span>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// If the link determines the time of the step of `timings`, clears the round trip of the end that is not
// the present suspect.
void attribute_single_link(const ClusterState& state, Job& job, std::span<PartitionTiming> timings);

// Whether `move` replaces such a suspect. It may be healthy, so it is not excluded.
bool is_move_speculative(const Job& job, const Move& move);

// Whether `move` keeps the partition map and the instruction sets, which a speculative move must.
bool does_move_keep_digest(const ClusterState& state, const Job& job, const Move& move);

}  // namespace halograph
