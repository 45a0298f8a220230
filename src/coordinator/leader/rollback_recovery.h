// Detects that the metadata store lost writes, and restores jobs from the manifests that workers hold.
#pragma once

#include <set>
#include <string>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Both start the rollback guard again if the worker knows more than the store does.
void compare_term_with_store(ClusterState& state, const Worker& worker);
void compare_inventory_with_store(ClusterState& state, Worker& worker);

// Replaces the record and the manifest of every job of which `manifests` has a later one.
void adopt_stored_manifests(ClusterState& state, Worker& worker,
                            const google::protobuf::RepeatedPtrField<proto::Manifest>& manifests);

// The machines that the guard waits for.
std::set<std::string> list_missing_machines(const ClusterState& state);

// Ends the guard once a rollback is excluded or repaired.
void update_rollback_guard(ClusterState& state);

// Records, also for later leaders, that the store may have lost the mark that the job's manifest was saved.
void distrust_saved_step(ClusterState& state, Job& job);

// Whether an earlier leader may have reported a higher saved step of `job` than this one can confirm.
bool is_saved_step_uncertain(const ClusterState& state, const Job& job);

// Whether a worker that has had no time to connect may hold the manifest of this unknown job. A store that
// has lost everything looks like that of a new cluster, for which the guard ends at once.
bool may_job_be_adopted(const ClusterState& state, const std::string& job_id);

}  // namespace halograph
