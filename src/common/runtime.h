// Time, threads and waiting. Distributed code uses these only through a Runtime, so that a test can replace
// them with a deterministic simulation. Such code holds no mutex while it sleeps, joins a thread or does I/O.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <mutex>
#include <string>

namespace halograph {

using Duration = std::chrono::nanoseconds;
// Monotonic, so changes of the wall clock do not affect it.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

constexpr Instant kNoDeadline = Instant::max();

inline double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration convert_to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

// The destructor joins the thread.
class Thread {
 public:
  virtual ~Thread() = default;
};

class ConditionVariable {
 public:
  virtual ~ConditionVariable() = default;

  virtual void notify_all() = 0;

  // Returns false once `deadline` has passed. May return true spuriously.
  virtual bool wait_for_notification(std::unique_lock<std::mutex>& lock, Instant deadline) = 0;

  // Returns the final value of `is_ready()`.
  template <typename Predicate>
  bool wait_until(std::unique_lock<std::mutex>& lock, Instant deadline, Predicate is_ready) {
    while (!is_ready()) {
      if (!wait_for_notification(lock, deadline)) {
        return is_ready();
      }
    }
    return true;
  }
};

// Thread-safe.
class Runtime {
 public:
  virtual ~Runtime() = default;

  virtual Instant get_time() = 0;
  virtual void sleep_for(Duration duration) = 0;
  // `body` must not throw.
  virtual std::unique_ptr<Thread> start_thread(const std::string& name, std::function<void()> body) = 0;
  virtual std::unique_ptr<ConditionVariable> make_condition_variable() = 0;
  // For identifiers and jitter; not for secrets.
  virtual uint64_t generate_random_number() = 0;
};

// The operating system's clock and threads.
Runtime& get_system_runtime();

}  // namespace halograph
