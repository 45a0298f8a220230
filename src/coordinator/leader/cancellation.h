// A cancelled job first saves the steps that it has computed, where it can.
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Makes the job pause at a checkpoint, or changes the cause of its pending stop.
void request_stop(ClusterState& state, Job& job, proto::Cancellation::Cause cause);

// Whether a job with a pending stop may still save further steps.
bool is_saving_before_stop(const ClusterState& state, const Job& job);

// Whether the job's generation has no fault, but has steps that it cannot save now.
bool is_checkpoint_stalled(const Job& job);

// What a stop would lose now, as clauses that start with "; ", or empty.
std::string describe_unsaved_steps(const Job& job);

// Makes the unfinished job pause at a checkpoint. Ends it at once without `saves_first`.
void cancel_job(ClusterState& state, Job& job, const std::string& user, bool saves_first);

// Ends a job that a user cancelled once that checkpoint is saved, or cannot be saved in time.
void advance_cancellation(ClusterState& state, Job& job);

// Requests a later checkpoint if a pausing job has steps after the saved one. Workers run such steps before
// they learn of the pause, and while no leader answers.
void renew_pause_checkpoint(ClusterState& state, Job& job);

// Whether the job runs no step after record.requested_checkpoint_step, for a cancellation or a move.
bool is_job_pausing(const Job& job);

}  // namespace halograph
