// Puts a timeout on calls that cannot be interrupted, such as a write to a frozen disk.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "common/runtime.h"

namespace halograph {

// Thread-safe. Each operation runs on a helper thread, which is started on demand and then reused. The
// destructor waits for every operation. `runtime` must outlive the executor.
class DeadlineExecutor {
 public:
  explicit DeadlineExecutor(Runtime& runtime);
  ~DeadlineExecutor();

  // Runs `operation` and rethrows its exception. Throws kTimeout, naming `description`, once it has run for
  // `timeout` without a change of `progress_count`, which may be null. The operation is then overdue and
  // continues, so it must own all that it uses.
  void run_operation(std::string_view description, Duration timeout, std::function<void()> operation,
                     const std::atomic<uint64_t>* progress_count = nullptr);

  // While timeouts are off, an operation runs on the calling thread.
  void set_timeouts_enabled(bool is_enabled) { are_timeouts_enabled_ = is_enabled; }

  // Throws kTimeout while an operation is overdue. Callers use it to bound the number of blocked threads.
  void throw_if_overdue() const;

  // The time at which the latest call of run_operation has continued or will continue, unless its thread
  // hangs.
  Instant get_wakeup_time() const { return wakeup_time_; }

 private:
  struct Helper;

  Helper& start_operation(std::unique_lock<std::mutex>& lock, std::function<void()> operation);
  void run_helper(Helper& helper);

  Runtime& runtime_;
  std::atomic<bool> are_timeouts_enabled_ = true;
  std::atomic<Instant> wakeup_time_ = Instant::min();
  mutable std::mutex mutex_;
  bool is_stopping_ = false;
  std::vector<Helper*> idle_helpers_;
  std::vector<std::unique_ptr<Helper>> helpers_;
};

}  // namespace halograph
