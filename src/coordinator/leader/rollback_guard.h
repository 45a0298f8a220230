// Keeps a leader from serving until the holders have shown that its store has every confirmed change, and
// finds the copy to adopt if it has not. docs/design/metadata.md has the rule.
#pragma once

#include <string>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Takes the worker's term, the status of its metadata and a requested part from `heartbeat`. Starts the guard
// again if they show a change that the store lacks.
void apply_metadata_report(ClusterState& state, Worker& worker, proto::Heartbeat& heartbeat);

// Restarts the job if the worker has run a later generation, which only a history that was given up can have
// started. The worker would refuse the job's own. Starts the guard instead if an earlier release ran it.
void compare_generation_with_store(ClusterState& state, const Worker& worker, const std::string& job_id);

// The worker with the latest copy if that must replace the store's contents, or null.
const Worker* find_later_copy_holder(const ClusterState& state);

// Ends the guard once a rollback is excluded.
void update_rollback_guard(ClusterState& state);

// What the active guard waits for, and the remedy.
std::string describe_rollback_guard(const ClusterState& state);

// The holders for which the guard waits, or all holders while they have no write quorum.
Holders list_awaited_metadata_holders(const ClusterState& state);

// Whether the active guard waits for `machine`, or for an administrator to give up what it has or had.
bool does_guard_await_machine(const ClusterState& state, const std::string& machine);

// Gives up the changes of earlier terms that only `machine` holds, and stops waiting for those of its workers
// that are not registered. Does nothing unless the guard is active.
void give_up_machine(ClusterState& state, const std::string& machine);

// Whether the store is empty, and no administrator has declared that the cluster is new or starts again.
bool is_bootstrap_required(const ClusterState& state);

// Whether two emptied machines may have connected before a live one that knows the cluster.
bool is_new_store_awaiting_workers(const ClusterState& state);

// Throws kUnavailable while the store may have been emptied, so that its lack of a user or job proves
// nothing.
void require_initialized_store(const ClusterState& state);

// Whether an earlier leader may have reported a higher saved step of `job` than this one can confirm.
bool is_saved_step_uncertain(const Job& job);

}  // namespace halograph
