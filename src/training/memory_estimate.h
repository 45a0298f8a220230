// The peak memory of a worker, as the sum of its arrays in the most demanding part of a job.
#pragma once

#include "training/job_shape.h"

namespace halograph {

double estimate_memory_bytes(const JobShape& job);

}  // namespace halograph
