// Concurrency for tasks that mostly wait, so that their thread count is independent of the core count.
#pragma once

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

namespace halograph {

// Like ThreadPool::run_tasks, on the caller's thread and up to `thread_count` - 1 new ones. No task starts
// after one has thrown.
template <typename Body>
void run_blocking_tasks(size_t task_count, int thread_count, const Body& body) {
  std::atomic<size_t> next_task_index = 0;
  const auto run_remaining_tasks = [&](int thread_index) {
    try {
      for (size_t index = next_task_index++; index < task_count; index = next_task_index++) {
        body(index, thread_index);
      }
    } catch (...) {
      next_task_index = task_count;
      throw;
    }
  };
  // The destructor of each future joins its thread.
  std::vector<std::future<void>> threads;
  while (threads.size() + 1 < std::min<size_t>(task_count, thread_count)) {
    threads.push_back(std::async(std::launch::async, run_remaining_tasks, threads.size() + 1));
  }
  run_remaining_tasks(0);
  std::ranges::for_each(threads, &std::future<void>::get);
}

}  // namespace halograph
