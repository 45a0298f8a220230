// Measures the processor's speed with work that is the same on every worker.
#pragma once

#include "common/runtime.h"

namespace halograph {

// The shortest of a few runs of a dense product of about 10 microseconds, so waits for the core do not count.
Duration measure_reference_time();

}  // namespace halograph
