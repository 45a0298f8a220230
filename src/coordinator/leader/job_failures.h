// Attributes crashes and failed runs to a worker or to the job itself, and delays a job that keeps failing.
#pragma once

#include "coordinator/leader/fault_diagnosis.h"

namespace halograph {

// After input errors that were common to the machines, the next one begins an outage only once the other
// members have had time to fail too. If they do not, the cause is no longer common.
bool is_awaiting_failed_runs(const ClusterState& state, const Job& job, const Fault& fault);

// Counts the crash or failed run that begins an outage. A job that is charged with several without progress
// returns to the queue for a backoff, and fails after about an hour of errors that are common to the
// machines. An unavailable dataset or checkpoint only stalls it.
void record_job_failure(ClusterState& state, Job& job, const Fault& fault);

// Once all members of the job's outage have crashed, on two or more machines, it counts against the job and
// none of them. That also holds for one grace period after a crash has returned the job to the queue.
void attribute_common_crash(ClusterState& state, Job& job);

// Notes which members report a failed run. Once runs have failed on three machines, or on all, the cause is
// common to them: it counts against no worker, and a damaged dataset fails the job.
void attribute_failed_runs(ClusterState& state, Job& job);

}  // namespace halograph
