#include "common/compute_progress.h"

#include <pthread.h>

#include <atomic>
#include <ctime>
#include <set>

#include "common/error.h"

namespace halograph {
namespace {

struct ThreadRegistry {
  std::mutex mutex;
  std::set<clockid_t> cpu_clocks;
  uint64_t task_version = 0;
};

std::atomic<bool> has_task_started = false;

// It is never destroyed, because the threads of oneTBB may end after the static destructors have run.
ThreadRegistry& get_registry() {
  static auto* registry = new ThreadRegistry;
  return *registry;
}

class ThreadRegistration {
 public:
  ThreadRegistration() {
    check_invariant(::pthread_getcpuclockid(::pthread_self(), &cpu_clock_) == 0, "a thread has a CPU clock");
    const std::lock_guard lock(get_registry().mutex);
    get_registry().cpu_clocks.insert(cpu_clock_);
  }

  ~ThreadRegistration() {
    const std::lock_guard lock(get_registry().mutex);
    get_registry().cpu_clocks.erase(cpu_clock_);
  }

 private:
  clockid_t cpu_clock_ = 0;
};

}  // namespace

void register_compute_thread() { thread_local const ThreadRegistration registration; }

void record_task_start() {
  if (!has_task_started.load(std::memory_order_relaxed)) {
    has_task_started.store(true, std::memory_order_relaxed);
  }
}

ComputeProgress read_compute_progress() {
  ThreadRegistry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  registry.task_version += has_task_started.exchange(false) ? 1 : 0;
  ComputeProgress progress{.task_version = registry.task_version};
  for (const clockid_t cpu_clock : registry.cpu_clocks) {
    // The call fails only in a forked process, for the threads of its parent.
    if (timespec time{}; ::clock_gettime(cpu_clock, &time) == 0) {
      progress.cpu_time += std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
    }
  }
  return progress;
}

}  // namespace halograph
