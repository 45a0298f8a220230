// A worker: it follows the leader, trains the partitions assigned to it and stores checkpoint replicas.
#pragma once

#include <memory>

#include "worker/worker_environment.h"

namespace halograph {
// The leader has a Worker too, whose destructor must have another symbol.
inline namespace worker_process {

// Thread-safe. The constructor reads the directory and starts the worker's threads. The destructor aborts the
// run without saving anything and joins them.
class Worker {
 public:
  Worker(WorkerOptions options, WorkerEnvironment environment);
  ~Worker();

  // Saves a checkpoint of the running job, stops stepping and asks the leader for permission to exit.
  void request_shutdown();

  // Returns true once a requested shutdown is complete or has timed out, and false at `deadline`.
  bool wait_for_shutdown(Instant deadline);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace worker_process
}  // namespace halograph
