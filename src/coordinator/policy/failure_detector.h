// Decides which workers have been silent for the failure timeout.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/runtime.h"

namespace halograph {

// Silence counts only while the leader could have received heartbeats: after the leader starts, after it was
// paused, and after it received none at all, every worker gets a full timeout. Not thread-safe.
class FailureDetector {
 public:
  struct Verdict {
    std::vector<std::string> silent_workers;
    // Several workers sent heartbeats and then all fell silent, so the leader's own network is the likely
    // cause.
    bool is_leader_isolated = false;
  };

  FailureDetector(Duration failure_timeout, Instant now)
      : failure_timeout_(failure_timeout), observation_start_(now), last_check_time_(now) {}

  // Starts the timeout of a worker that has not connected to this leader yet.
  void add_worker(const std::string& worker, Instant now) { heartbeat_times_[worker] = now; }
  void remove_worker(const std::string& worker) { heartbeat_times_.erase(worker); }
  void record_heartbeat(const std::string& worker, Instant now);

  // Call it many times per timeout: a long interval between calls means that the leader was paused.
  Verdict check_timeouts(Instant now);

 private:
  bool is_every_worker_silent(Instant now) const;

  Duration failure_timeout_;
  Instant observation_start_;
  Instant last_check_time_;
  Instant last_heartbeat_time_ = kNoDeadline;
  std::map<std::string, Instant> heartbeat_times_;
};

}  // namespace halograph
