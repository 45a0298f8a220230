// The peak memory of a worker, as the sum of its arrays in the most demanding part of a job.
#pragma once

#include "training/job_shape.h"

namespace halograph {

// Without the memory of the tile scheduler, the preconditioner and the pairs.
double estimate_memory_bytes(const JobShape& job);

}  // namespace halograph
