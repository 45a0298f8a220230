#include "common/parallel.h"

#include <oneapi/tbb/parallel_for.h>
#include <oneapi/tbb/task_arena.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <future>
#include <tuple>
#include <vector>

#include "common/background_thread.h"
#include "common/cgroup.h"
#include "common/compute_progress.h"
#include "common/cpu_affinity.h"
#include "common/error.h"

namespace halograph {
namespace {

thread_local bool is_background_thread = false;

}  // namespace

void make_background_thread() {
  constexpr int kNiceIncrement = 10;
  is_background_thread = true;
  // On Linux it affects one thread. Without it, the work only competes on equal terms.
  std::ignore = ::nice(kNiceIncrement);
}

struct ThreadPool::Arena : tbb::task_arena {
  using tbb::task_arena::task_arena;
};

ThreadPool::ThreadPool(int thread_count) : thread_count_(thread_count) {
  check_invariant(thread_count >= 1, "thread_count >= 1");
  register_compute_thread();
  if (thread_count > 1) {
    arena_ = std::make_unique<Arena>(std::min(thread_count, get_core_count()));
  }
}

ThreadPool::~ThreadPool() = default;

void ThreadPool::run_erased_tasks(size_t task_count, const void* context,
                                  void (*run_task)(const void*, size_t, int)) {
  std::atomic<size_t> next_task_index = 0;
  const auto run_remaining_tasks = [&](int thread_index) {
    register_compute_thread();
    for (size_t task_index = next_task_index++; task_index < task_count; task_index = next_task_index++) {
      record_task_start();
      run_task(context, task_index, thread_index);
    }
  };
  const int active_thread_count = static_cast<int>(std::min<size_t>(thread_count_, task_count));
  if (active_thread_count <= 1 || is_background_thread) {
    run_remaining_tasks(0);
    return;
  }
#ifdef __SANITIZE_THREAD__
  // ThreadSanitizer cannot see the synchronization inside an uninstrumented oneTBB, and a suppression would
  // also hide races between tasks.
  std::vector<std::future<void>> threads(active_thread_count);
  for (int thread_index = 0; thread_index < active_thread_count; ++thread_index) {
    threads[thread_index] = std::async(std::launch::async, run_remaining_tasks, thread_index);
  }
  std::ranges::for_each(threads, &std::future<void>::get);
#else
  arena_->execute(
      [&] { tbb::parallel_for(0, active_thread_count, run_remaining_tasks, tbb::simple_partitioner()); });
#endif
}

int get_core_count() { return count_usable_cores(get_cgroup_limits().core_count); }

}  // namespace halograph
