// The floating-point type of a job's passes (docs/kernels.md#precision).
#pragma once

#include "common/job_config.h"
#include "kernels/matrix.h"

namespace halograph {

// Of every pass that is neither in int8 nor the final evaluation. An int8 job takes the type of its caches,
// so one that release 0.2.0 started with 4-bit rows stays within the memory that it was admitted with.
inline ElementType get_floating_point_type(const JobConfig& config) {
  return config.precision == "bf16" || (config.precision == "int8" && config.wire_bits < 32)
             ? ElementType::kBfloat16
             : ElementType::kFloat32;
}

}  // namespace halograph
