// Keeps every piece and manifest on two machines, and chooses where new pieces go.
#pragma once

#include <vector>

#include "coordinator/leader/cluster_state.h"
#include "coordinator/policy/replica_planner.h"

namespace halograph {

enum StorageRank : uint8_t { kOwnOrIdle, kOtherJob, kSlowNetwork, kExcluded, kLeaving, kStorageError };

// The live workers, ranked for storing files of `job`.
std::vector<StorageCandidate> list_storage_candidates(const ClusterState& state, const Job& job);

// Gives every member a replica target on another machine, if the membership or a target has changed.
void update_replica_targets(ClusterState& state, Job& job);

// Orders copies of the committed manifest, or else of the record manifest, until a write quorum holds its
// latest revision, with two machines that are not draining. Returns whether they do.
bool plan_manifest_copies(ClusterState& state, Job& job);

// Orders copies of the pieces and manifests that are not safe (see replica_status.h), and
// updates the manifest's replica lists. It covers ClusterState::repair_job_ids and a bounded part of the
// repair_backlog, which a job leaves when nothing is missing. Call it periodically.
void repair_replicas(ClusterState& state);

}  // namespace halograph
