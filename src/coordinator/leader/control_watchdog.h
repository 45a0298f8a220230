// Keeps a coordinator from holding the lease while a thread that a leader needs is blocked, as by a write to
// its log.
#pragma once

#include <atomic>

#include "common/background_loop.h"
#include "common/scope_exit.h"
#include "coordinator/interfaces/metadata_store.h"

namespace halograph {

// A little longer than the lease that a paused leader loses.
inline constexpr Duration kWatchdogTimeout = std::chrono::seconds(5);

// Watches one thread. Its own thread neither logs nor does I/O. The references must outlive it.
class ControlWatchdog {
 public:
  ControlWatchdog(Runtime& runtime, MetadataStore& store)
      : runtime_(runtime), store_(store), progress_time_(runtime.get_time()), loop_(runtime, "watchdog") {}

  // From then on, the coordinator resigns and does not campaign while it has made no progress for `timeout`.
  void start_watching(Duration timeout);

  // For the watched thread.
  void record_progress() { progress_time_ = runtime_.get_time(); }

  // For work of the watched thread that may be slow but always ends, such as a request to the store.
  template <typename Function>
  auto run_bounded_operation(const Function& function) {
    progress_time_ = kNoDeadline;
    const ScopeExit resume_watching([this] { record_progress(); });
    return function();
  }

 private:
  Runtime& runtime_;
  MetadataStore& store_;
  std::atomic<Instant> progress_time_;
  BackgroundLoop loop_;
};

}  // namespace halograph
