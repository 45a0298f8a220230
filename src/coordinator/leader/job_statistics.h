// Sums the statistics that a job's workers report.
#pragma once

#include "coordinator/leader/job.h"

namespace halograph {

// The totals of the ended generations plus the latest reports of the running one. Bytes are summed over
// partitions; step times are the median partition's, and phase times and memory the highest.
proto::RunStatistics compute_job_statistics(const Job& job);

}  // namespace halograph
