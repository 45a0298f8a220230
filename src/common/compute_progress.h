// Evidence that the computation of this process advances. Every function is thread-safe.
#pragma once

#include <cstdint>

#include "common/runtime.h"

namespace halograph {

// Only changes of these values have a meaning.
struct ComputeProgress {
  Duration cpu_time{};        // of the registered threads
  uint64_t task_version = 0;  // rises between two readings if a task has started
};

// Registers the calling thread until it ends. Repeated calls have no effect.
void register_compute_thread();

// Writes to shared memory only once per reading, so every task of a ThreadPool can call it.
void record_task_start();

ComputeProgress read_compute_progress();

}  // namespace halograph
