// Exponential backoff between the attempts of an operation.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/runtime.h"

namespace halograph {

// `first_delay` doubled `failure_count` times, but at most `max_delay`.
inline Duration compute_backoff(Duration first_delay, Duration max_delay, int64_t failure_count) {
  Duration delay = first_delay;
  for (; failure_count > 0 && delay < max_delay; --failure_count) {
    delay *= 2;
  }
  return std::min(delay, max_delay);
}

}  // namespace halograph
