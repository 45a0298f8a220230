// Tells a broken link between two members from one that is slow to open, and chooses the end that must leave.
// See journal/exclusion.md.
#pragma once

#include <string>
#include <vector>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

struct BrokenLink {
  // The end whose machine has had more broken links, in this generation and in earlier ones.
  PartitionId suspect = 0;
  PartitionId peer = 0;
};

// The links that stay silent although both ends report to the leader, and no link of the job is opening.
std::vector<BrokenLink> find_broken_links(const ClusterState& state, const Job& job);

std::string describe_broken_link(const Job& job, const BrokenLink& link);

// Call it before the generation is replaced by one on `next_workers`. Counts each broken link against both of
// its ends, and one fault against each suspect that leaves.
void record_broken_links(ClusterState& state, Job& job, const std::vector<std::string>& next_workers);

}  // namespace halograph
