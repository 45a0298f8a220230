// Predictions of what one worker needs for a job.
#pragma once

#include <cstdint>

#include "dataset/partition/partition_map.h"
#include "model/model_spec.h"

namespace halograph {

struct ResourceEstimate {
  uint64_t memory_bytes = 0;  // peak resident size, loading and checkpoints included
  uint64_t checkpoint_bytes = 0;
  uint64_t boundary_bytes_per_step = 0;
  uint64_t all_reduce_bytes_per_step = 0;
  double compute_seconds_per_step = 0;
};

// `spec.config` is resolved. The time assumes workers with this host's instruction set.
ResourceEstimate estimate_resources(const ModelSpec& spec, const PartitionSize& partition,
                                    uint32_t partition_count);

}  // namespace halograph
