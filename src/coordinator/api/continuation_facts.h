// What the leader knows about a job's model state without reading its checkpoint.
#pragma once

#include "coordinator/leader/job.h"
#include "training/continuation.h"

namespace halograph {

// Describes the committed step of a job that has ended. The workers check what these facts lack.
ContinuationFacts collect_continuation_facts(const Job& job);

// kNone unless the job has succeeded.
StopReason find_job_stop_reason(const Job& job);

}  // namespace halograph
