// Keeps a failure that is retried for days from filling the log.
#pragma once

#include <spdlog/spdlog.h>

#include <string_view>

#include "common/runtime.h"

namespace halograph {

// Not thread-safe.
class LogLimiter {
 public:
  explicit LogLimiter(Runtime& runtime) : runtime_(runtime) {}

  // Logs `message` unless this object logged one within the last minute.
  void log_warning(std::string_view message) {
    if (const Instant now = runtime_.get_time(); now >= next_log_time_) {
      next_log_time_ = now + std::chrono::minutes(1);
      spdlog::warn("{}", message);
    }
  }

 private:
  Runtime& runtime_;
  Instant next_log_time_ = Instant::min();
};

}  // namespace halograph
