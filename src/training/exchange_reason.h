// Explains a job's exchange mode to its user.
#pragma once

#include <string>

#include "common/ids.h"
#include "common/job_config.h"
#include "control.pb.h"

namespace halograph {

// One sentence on why the job is fresh or stale after `step`, and until when. `summary` is that of `step`.
std::string describe_exchange_reason(const JobConfig& config, size_t partition_count, Step step,
                                     const proto::StepSummary& summary);

}  // namespace halograph
