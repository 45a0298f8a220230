// A thread that repeats a function whenever it is woken or a deadline passes.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>

#include "common/runtime.h"

namespace halograph {

// Thread-safe, except that one thread starts and stops it.
class BackgroundLoop {
 public:
  BackgroundLoop(Runtime& runtime, std::string name);
  ~BackgroundLoop() { stop_loop(); }

  // Calls `run_iteration` at once, and again after each wake_loop and at the time that it last returned. If
  // it throws, the exception is logged and the call is repeated a second later.
  void start_loop(std::function<Instant()> run_iteration);

  // Never blocks. A call during an iteration causes one more.
  void wake_loop();

  // Waits for the current iteration, which may poll throw_if_stopping, and starts no other.
  void stop_loop();

  // Throws kAborted once stop_loop has been called.
  void throw_if_stopping() const;

 private:
  void run_until_stopped(const std::function<Instant()>& run_iteration);

  Runtime& runtime_;
  std::string name_;
  std::mutex mutex_;
  std::unique_ptr<ConditionVariable> condition_;
  bool is_woken_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::unique_ptr<Thread> thread_;
};

}  // namespace halograph
