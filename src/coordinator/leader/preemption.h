// Stops that the leader requests by itself, for another job or at a time limit. Both save a checkpoint as a
// cancellation does, and are stored as one, so a new leader completes them.
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Makes the running `job` pause at a checkpoint, after which it returns to the queue.
void preempt_job(ClusterState& state, Job& job, const Job& preemptor);

// The same for a job that cannot move off a draining machine. It is stored as a preemption without a
// preemptor.
void preempt_job_for_drain(ClusterState& state, Job& job);

// Requests a stop at the job's time limit, and completes or withdraws either kind of stop.
// Unlike a user's cancellation, neither gives up the steps of a generation that can continue.
void advance_automatic_stop(ClusterState& state, Job& job);

// Whether the running job's preemptor can use its workers. As with an idle spare, the job then does not wait
// for a silent or lost one to return.
bool is_yielding_workers(const ClusterState& state, const Job& job);

// Whether the queued job could not run even with all its workers, because its preemptor keeps them.
bool is_waiting_for_preemptor(const ClusterState& state, const Job& job);

bool has_draining_member(const ClusterState& state, const Job& job);

// Whether the queue could start the job on the machines that remain, once other jobs have freed them.
bool can_run_after_drain(const ClusterState& state, const Job& job);

}  // namespace halograph
