// Lets a destructor interrupt the sleeps of a background thread.
#pragma once

#include <condition_variable>
#include <mutex>

#include "common/runtime.h"

namespace halograph {

// Thread-safe.
class StopSignal {
 public:
  void request_stop() {
    const std::lock_guard lock(mutex_);
    is_stop_requested_ = true;
    condition_.notify_all();
  }

  // Returns false, possibly early, once a stop has been requested.
  bool sleep_for(Duration duration) {
    std::unique_lock lock(mutex_);
    return !condition_.wait_for(lock, duration, [this] { return is_stop_requested_; });
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  bool is_stop_requested_ = false;
};

}  // namespace halograph
