// Remembers the links and workers with which a job's generations have failed, so that it tries others or
// shrinks instead of repeating them. The record outlasts the job's commits, expires, and is not stored.
#pragma once

#include <string>
#include <vector>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Counts the generation once for each pair of machines between which it has a broken link, and looks
// for a cut between groups of machines.
void record_failed_links(const ClusterState& state, Job& job);

// Whether one of `workers` is a spare whose machine has had a broken link to a kept member's in two
// generations.
bool has_spare_behind_failed_link(const ClusterState& state, const Job& job,
                                  const std::vector<std::string>& workers);

// Call it when a crash starts the job's backoff, which outlasts the exclusion of each crashed worker. A job
// that may shrink then avoids the workers that crashed, and every machine on which several did.
void avoid_crashed_workers(const ClusterState& state, Job& job);

// Why the job avoids the worker, or empty.
std::string describe_avoided_worker(const Worker& worker, const Job& job);

void remove_expired_placement_failures(const ClusterState& state, Job& job);

}  // namespace halograph
