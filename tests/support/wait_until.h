// Polling for a condition that another thread or process establishes.
#pragma once

#include <functional>

#include "common/runtime.h"

namespace halograph {

// Returns false if `is_ready` is still false after a timeout that only a broken test reaches.
[[nodiscard]] inline bool wait_until(const std::function<bool()>& is_ready) {
  Runtime& runtime = get_system_runtime();
  const Instant deadline = runtime.get_time() + std::chrono::seconds(60);
  while (!is_ready()) {
    if (runtime.get_time() > deadline) {
      return false;
    }
    runtime.sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

}  // namespace halograph
