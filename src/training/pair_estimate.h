// What the decoder of node pairs adds to the estimates of one partition.
#pragma once

#include "training/resource_estimate.h"

namespace halograph {

// All members are 0 without pairs.
struct PairEstimate {
  double memory_bytes = 0;  // without the results
  double fetched_bytes_per_pass = 0;
  double sent_bytes_per_pass = 0;
  double multiply_adds_per_step = 0;
  double gathered_values_per_step = 0;
};

// With `is_upper_bound`, no two cut pairs share their source.
PairEstimate estimate_pair_costs(const ModelSpec& spec, const PartitionSize& partition, bool is_upper_bound);

}  // namespace halograph
