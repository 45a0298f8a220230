// A cancelled job first saves the steps that it has computed, where it can.
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Makes the unfinished job pause at a checkpoint. Ends it at once without `saves_first`.
void cancel_job(ClusterState& state, Job& job, const std::string& user, bool saves_first);

// Ends a job with a pending cancellation once that checkpoint is saved, or cannot be saved in time.
void advance_cancellation(ClusterState& state, Job& job);

// Requests a later checkpoint if a pausing job has steps after the saved one. Workers run such steps before
// they learn of the pause, and while no leader answers.
void renew_pause_checkpoint(ClusterState& state, Job& job);

// Whether the job runs no step after record.requested_checkpoint_step, for a cancellation or a move.
bool is_job_pausing(const Job& job);

}  // namespace halograph
