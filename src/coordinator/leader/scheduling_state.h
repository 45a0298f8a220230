// The jobs and the usage that the scheduling policy reads, and the accounting of their run time.
#pragma once

#include "coordinator/leader/cluster_state.h"
#include "coordinator/policy/scheduling_policy.h"

namespace halograph {

// Whether the job is queued and waits only for other jobs to free workers.
bool is_job_in_queue(const Job& job);

// Whether the queue has the running job's WorkerRequest.
bool is_requesting_workers(const Job& job);

Priority get_job_priority(const Job& job);

// That of get_job_priority, except that a job of priority low counts as normal for one time slice after each
// long wait. Every user may use normal, so that gives nobody a further share.
Priority get_effective_priority(const ClusterState& state, const Job& job);

// Whether the job is one forward pass, as those of export and predict.
bool is_short_job(const Job& job);

bool has_time_slice_expired(const ClusterState& state, const Job& job);

void reset_time_slice(ClusterState& state, Job& job);

// A reservation that the job got in one priority is not valid in a higher one. A running job keeps the rest
// of its time slice, and counts as overtaking the first queued job of the higher priority.
void set_job_priority(ClusterState& state, Job& job, Priority priority);

// Counts the stop and the next start of `victim` against the allowance for short jobs of `short_job`'s owner.
void charge_switching_time(ClusterState& state, const Job& victim, const Job& short_job);

// Stalled queued jobs have no entry. The result has the default has_memory.
SchedulingInput make_scheduling_input(const ClusterState& state);

UsageMap read_usage(const ClusterState& state);

// Adds the time since the previous call to the run times of the running jobs, unless they have an outage, and
// to their owners' usage. A failover loses up to a minute of the usage.
void account_run_time(ClusterState& state);

}  // namespace halograph
