// Decides which workers have been silent for the failure timeout, or for unusually long.
#pragma once

#include <algorithm>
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
    // Of the other workers: the silences of at least min_silence and twice the longest recent gap between a
    // worker's heartbeats. Overloaded hosts have many such gaps, so their workers get more time.
    std::map<std::string, Duration> unusual_silences;
    // Several workers sent heartbeats and then all fell silent, so the leader's own network is the likely
    // cause.
    bool is_leader_isolated = false;
  };

  FailureDetector(Duration failure_timeout, Duration min_silence, Instant now)
      : failure_timeout_(failure_timeout),
        min_silence_(min_silence),
        observation_start_(now),
        last_check_time_(now) {}

  // Starts the timeout of a worker that has not connected to this leader yet.
  void add_worker(const std::string& worker, Instant now) { workers_[worker] = {now}; }
  void remove_worker(const std::string& worker) { workers_.erase(worker); }
  void record_heartbeat(const std::string& worker, Instant now);
  // Call it before record_heartbeat for the first heartbeat of a connection. Workers that lost their
  // connections together queue for their handshakes, so each one that joins gives the others at least half a
  // timeout more.
  void record_join(const std::string& worker, Instant now);
  // The same for a worker without a connection, while the leader is too slow to complete its join. A lasting
  // overload delays the verdict by a bounded time.
  void extend_join_deadline(const std::string& worker, Instant now);

  // Call it many times per timeout: a long interval between calls means that the leader was paused.
  // Heartbeats of the last `input_delay` may still wait in the leader's sockets.
  Verdict check_timeouts(Instant now, Duration input_delay = {});

  // When a worker that stays silent is among the silent_workers, or kNoDeadline for an unknown one.
  Instant get_deadline(const std::string& worker) const;

 private:
  struct WorkerTimes {
    Instant heartbeat_time;
    Instant join_deadline = Instant::min();
  };

  Instant get_silence_start(Instant heartbeat_time) const {
    return std::max(heartbeat_time, observation_start_);
  }
  bool is_every_worker_silent(Instant now) const;

  Duration failure_timeout_;
  Duration min_silence_;
  Duration longest_gap_{};  // It decays by a tenth of the elapsed time.
  Instant observation_start_;
  Instant last_check_time_;
  Instant last_heartbeat_time_ = kNoDeadline;
  std::map<std::string, WorkerTimes> workers_;
};

}  // namespace halograph
