// Keeps a loop's data on the NUMA node of the threads that use it. Linux puts a page on the node that touches
// it first, so it suffices that every loop over an array gives the same part of it to the same node.
#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "common/parallel.h"

namespace halograph {

// The cores in this process's affinity mask, by NUMA node. A system without NUMA has one node.
std::span<const int> get_numa_core_counts();

// The node of the core that runs the calling thread.
size_t get_current_numa_node();

// Divides tasks into one consecutive range per NUMA node, in proportion to its cores. Thread-safe.
class NumaTaskQueue {
 public:
  NumaTaskQueue(size_t task_count, std::span<const int> core_counts);

  // Returns the next task of `node` or, if it has none left, of another node. At most task_count calls are
  // valid.
  size_t take_task(size_t node);

 private:
  struct TaskRange {
    std::atomic<size_t> next_index = 0;
    size_t end_index = 0;
  };

  std::vector<TaskRange> ranges_;
};

// Like pool.run_tasks, but the tasks start in no particular order.
template <typename Body>
void run_tasks_by_numa_node(ThreadPool& pool, size_t task_count, const Body& body) {
  if (pool.get_thread_count() == 1) {
    pool.run_tasks(task_count, body);
    return;
  }
  NumaTaskQueue queue(task_count, get_numa_core_counts());
  pool.run_tasks(task_count, [&](size_t /*task_index*/, int thread_index) {
    body(queue.take_task(get_current_numa_node()), thread_index);
  });
}

}  // namespace halograph
