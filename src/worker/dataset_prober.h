// Tests whether this worker can open the datasets of a ProbeOrder, and which versions of them it has.
#pragma once

#include <atomic>
#include <functional>
#include <map>

#include "worker/worker_environment.h"

namespace halograph {

// For the control thread; no method blocks, except the destructor. `environment` must outlive the prober.
class DatasetProber {
 public:
  // A probe that is blocked for `timeout` counts as failed. A probe's thread calls `notify_answer` when it
  // has the answer to a version request.
  DatasetProber(const WorkerEnvironment& environment, Duration timeout, std::function<void()> notify_answer)
      : environment_(environment), timeout_(timeout), notify_answer_(std::move(notify_answer)) {}

  // Starts the probes whose predecessors began `interval` ago, and adds the latest errors to `errors`.
  void update_probes(const proto::ProbeOrder& order, Duration interval, proto::ProbeErrors& errors);

  // Adds the answers that the latest update_probes has collected for the version requests of `order`.
  void fill_heartbeat(const proto::ProbeOrder& order, proto::Heartbeat& heartbeat) const;

 private:
  struct Result {
    std::string error;
    std::string checksum;
    double modification_time = 0;
    uint64_t request_number = 0;  // of the latest version request before the probe began
  };

  // A location has at most one thread, so a blocked file system delays no other probe.
  struct Probe {
    Instant start_time = Instant::min();
    Result result;
    // The thread sets these two, in this order.
    Result thread_result;
    std::atomic<bool> is_finished = false;
    std::unique_ptr<Thread> thread;
  };

  // `request_number` is 0 without a version request.
  void update_probe(const proto::ProbeOrder& order, const std::string& location, uint64_t request_number,
                    Duration interval);
  Result probe_dataset(const std::string& location, const std::vector<std::string>& roots) const;

  const WorkerEnvironment& environment_;
  Duration timeout_;
  std::function<void()> notify_answer_;
  std::map<std::string, Probe> probes_;  // by location
};

}  // namespace halograph
