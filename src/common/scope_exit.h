// Cleanup that also runs when an exception leaves the scope.
#pragma once

#include <functional>
#include <utility>

namespace halograph {

class ScopeExit {
 public:
  // The destructor calls `run_cleanup`, which must not throw.
  explicit ScopeExit(std::function<void()> run_cleanup) : run_cleanup_(std::move(run_cleanup)) {}
  ScopeExit(const ScopeExit&) = delete;
  ScopeExit& operator=(const ScopeExit&) = delete;
  ~ScopeExit() { run_cleanup_(); }

 private:
  std::function<void()> run_cleanup_;
};

}  // namespace halograph
