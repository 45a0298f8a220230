// Tests whether this worker can open the datasets of a ProbeOrder.
#pragma once

#include <atomic>
#include <map>

#include "worker/worker_environment.h"

namespace halograph {

// For the control thread; no method blocks, except the destructor. `environment` must outlive the prober.
class DatasetProber {
 public:
  // A probe that is blocked for `timeout` counts as failed.
  DatasetProber(const WorkerEnvironment& environment, Duration timeout)
      : environment_(environment), timeout_(timeout) {}

  // Starts the probes whose predecessors began `interval` ago, and adds the latest errors to `errors`.
  void update_probes(const proto::ProbeOrder& order, Duration interval, proto::ProbeErrors& errors);

 private:
  // A location has at most one thread, so a blocked file system delays no other probe.
  struct Probe {
    Instant start_time = Instant::min();
    std::string error;
    // The thread sets these two, in this order.
    std::string thread_error;
    std::atomic<bool> is_finished = false;
    std::unique_ptr<Thread> thread;
  };

  const WorkerEnvironment& environment_;
  Duration timeout_;
  std::map<std::string, Probe> probes_;  // by location
};

}  // namespace halograph
