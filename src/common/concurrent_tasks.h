// Runs blocking functions at the same time. ThreadPool is for those that compute.
#pragma once

#include "common/runtime.h"

namespace halograph {

// Calls run_task(index) for each index below `task_count`: index 0 on the calling thread, and each other on
// its own. Once all have ended, rethrows the exception of the lowest index, and a kAborted only if there is
// no other.
void run_concurrent_tasks(Runtime& runtime, const std::string& thread_name, size_t task_count,
                          const std::function<void(size_t index)>& run_task);

}  // namespace halograph
