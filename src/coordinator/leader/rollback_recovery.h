// Detects that the metadata store lost writes, and restores jobs from the manifests that workers hold.
#pragma once

#include <set>
#include <string>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Each starts the rollback guard again if the worker knows more than the store does.
void compare_term_with_store(ClusterState& state, const Worker& worker);
void compare_stored_job_with_store(ClusterState& state, Worker& worker, const std::string& job_id);
void compare_machine_list_with_store(ClusterState& state, Worker& worker, const proto::MachineList& list);
// The same for the list in this coordinator's directory.
void compare_own_machine_list_with_store(ClusterState& state, const proto::MachineList& list);

// Whether the worker has a manifest or a list of machines that the leader must ask for.
bool has_unknown_metadata(const ClusterState& state, const Worker& worker);
bool has_unknown_machine_list(const ClusterState& state, const Worker& worker);

// Replaces the record and the manifest of every job of which `manifests` has a later one.
void adopt_stored_manifests(ClusterState& state, Worker& worker,
                            const google::protobuf::RepeatedPtrField<proto::Manifest>& manifests);

// The machines and workers that the guard waits for.
std::string describe_missing_workers(const ClusterState& state);

// Gives up the absent workers on `machine` that only the guard knows. Returns whether there was one.
bool forget_awaited_workers(ClusterState& state, const std::string& machine);

// A worker without which the guard ended may hold the manifest of a checkpoint that the store has lost. Its
// pieces are retained until that worker replies or is given up, or the job saves a later step.
void retain_possibly_saved_checkpoints(const Job& job, proto::Retention& retention);
void update_unverified_workers(ClusterState& state);

// Ends the guard once a rollback is excluded or repaired.
void update_rollback_guard(ClusterState& state);

// Records, also for later leaders, that the store may have lost the mark that the job's manifest was saved.
void distrust_saved_step(ClusterState& state, Job& job);

// Whether an earlier leader may have reported a higher saved step of `job` than this one can confirm.
bool is_saved_step_uncertain(const ClusterState& state, const Job& job);

// Whether two emptied machines may have connected before a live one that knows the cluster.
bool is_new_store_awaiting_workers(const ClusterState& state);

// Throws kUnavailable unless the store lists workers on two machines. Until then it looks like a new
// cluster's, for which the guard ends at once, but it may have lost jobs whose workers are down. A new store
// also waits until the workers that are up have had time to connect.
void require_known_machines(const ClusterState& state);

// Throws kUnavailable while the store may have been emptied, so that its lack of a user or job proves
// nothing.
void require_initialized_store(const ClusterState& state);

// Throws kUnavailable if a worker that has not connected yet may hold the manifest of this unknown job.
void require_absent_job(const ClusterState& state, const std::string& job_id);

}  // namespace halograph
