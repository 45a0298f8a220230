// Brings every piece and manifest to its intended holders (see replica_placement.h): it copies the file to
// those that lack it, has them verify it, and then deletes the surplus. It also chooses where new pieces go.
#pragma once

#include <vector>

#include "coordinator/leader/cluster_state.h"
#include "coordinator/policy/replica_planner.h"

namespace halograph {

// All known workers in the order of their names, ranked for storing files of `job`.
std::vector<StorageCandidate> list_storage_candidates(const ClusterState& state, const Job& job);

// Gives every member a replica target on another machine, if the membership or a target has changed.
void update_replica_targets(ClusterState& state, Job& job);

// Orders copies of the committed manifest until its intended holders have its latest revision.
void plan_manifest_copies(ClusterState& state, Job& job);

// Whether the committed manifest, in any revision, and those of its irreplaceable pieces that can be read are
// on their intended holders.
bool are_irreplaceable_files_placed(const ClusterState& state, const Job& job);

// Replaces the job's orders to copy, verify and delete, and updates its manifest's replica lists.
void repair_job_replicas(ClusterState& state, Job& job);

// Repairs ClusterState::repair_job_ids and a bounded part of the repair_backlog, which a job leaves when
// nothing is missing, and enters again when the membership changes. Call it periodically.
void repair_replicas(ClusterState& state);

}  // namespace halograph
