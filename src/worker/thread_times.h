// What the kernel accounts to the training thread and to its surroundings.
#pragma once

#include "common/runtime.h"

namespace halograph {

// A time that the system does not report is 0.
struct ThreadTimes {
  Duration cpu_time{};
  Duration run_queue_time{};  // runnable, without a core
  // Of the process's threads that run no ThreadPool tasks: the network's, the checkpoints' and the loaders'.
  Duration background_cpu_time{};
  // Taken by the hypervisor from the mean allowed core. It advances about ten times a second.
  Duration steal_time{};

  ThreadTimes operator-(const ThreadTimes& earlier) const {
    return {cpu_time - earlier.cpu_time, run_queue_time - earlier.run_queue_time,
            background_cpu_time - earlier.background_cpu_time, steal_time - earlier.steal_time};
  }
};

}  // namespace halograph
