// Measures for how long the process was stopped or frozen, from how late a periodic thread wakes up.
#pragma once

#include <algorithm>
#include <mutex>

#include "common/runtime.h"

namespace halograph {

// Thread-safe. It misses the part of a stop that precedes the thread's deadline.
class StopDetector {
 public:
  void begin_sleep(Instant now, Instant deadline) {
    const std::lock_guard lock(mutex_);
    deadline_ = std::max(now, deadline);
  }

  void end_sleep(Instant now) {
    const std::lock_guard lock(mutex_);
    stopped_time_ += get_delay(now);
    deadline_ = kNoDeadline;
  }

  // Includes a stop after which the periodic thread has not run yet.
  Duration get_stopped_time(Instant now) const {
    const std::lock_guard lock(mutex_);
    return stopped_time_ + get_delay(now);
  }

 private:
  // The scheduler may delay a thread by this much.
  static constexpr Duration kTolerance = std::chrono::milliseconds(20);

  Duration get_delay(Instant now) const {
    return now - kTolerance > deadline_ ? now - deadline_ : Duration{};
  }

  mutable std::mutex mutex_;
  Instant deadline_ = kNoDeadline;
  Duration stopped_time_{};
};

}  // namespace halograph
