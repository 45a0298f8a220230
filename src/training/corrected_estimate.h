// What the corrected exchange changes in the estimates of one partition.
#pragma once

#include "training/job_shape.h"
#include "training/pair_estimate.h"

namespace halograph {

// The defaults describe a job without corrected steps.
struct CorrectedEstimate {
  double memory_bytes = 0;
  double checkpoint_bytes = 0;
  double size_ratio = 1;  // of a step's frames, to exact ones
};

CorrectedEstimate estimate_corrected_exchange(const JobShape& job, const PairEstimate& pairs);

}  // namespace halograph
