// Completes the records of jobs that release 0.1.0 finished, which lack the best step and its metrics.
#pragma once

#include "coordinator/leader/leader.h"

namespace halograph {

// Copies those from each job's saved model. It blocks, so call it on a thread of its own. Returns when to
// call it again for the models that could not be read, or kNoDeadline.
Instant migrate_job_records(const CoordinatorEnvironment& environment, Leader& leader);

}  // namespace halograph
