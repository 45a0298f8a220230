// Data parallelism on oneTBB.
#pragma once

#include <cstddef>
#include <memory>

namespace halograph {

// Runs loops on a fixed number of threads, the caller's included. With one thread it starts none.
// One loop runs at a time.
class ThreadPool {
 public:
  explicit ThreadPool(int thread_count);
  ~ThreadPool();

  int get_thread_count() const { return thread_count_; }

  // Calls body(task_index, thread_index) for every task_index in [0, task_count), scheduled dynamically.
  // No two concurrent calls share a thread_index, which is below get_thread_count().
  template <typename Body>
  void run_tasks(size_t task_count, const Body& body) {
    run_erased_tasks(task_count, &body, [](const void* context, size_t task_index, int thread_index) {
      (*static_cast<const Body*>(context))(task_index, thread_index);
    });
  }

 private:
  struct Arena;

  void run_erased_tasks(size_t task_count, const void* context, void (*run_task)(const void*, size_t, int));

  int thread_count_;
  std::unique_ptr<Arena> arena_;
};

// The number of cores that this process may use, within its affinity mask.
int get_core_count();

}  // namespace halograph
