#include "coordinator/policy/failure_detector.h"

#include <algorithm>

namespace halograph {

void FailureDetector::record_heartbeat(const std::string& worker, Instant now) {
  if (is_every_worker_silent(now)) {
    observation_start_ = now;
  }
  last_heartbeat_time_ = now;
  heartbeat_times_[worker] = now;
}

FailureDetector::Verdict FailureDetector::check_timeouts(Instant now) {
  if (now - last_check_time_ > failure_timeout_ / 4) {
    observation_start_ = now;
  }
  last_check_time_ = now;
  Verdict verdict;
  for (const auto& [worker, heartbeat_time] : heartbeat_times_) {
    if (now - std::max(heartbeat_time, observation_start_) >= failure_timeout_) {
      verdict.silent_workers.push_back(worker);
    }
  }
  verdict.is_leader_isolated = !verdict.silent_workers.empty() && is_every_worker_silent(now);
  return verdict;
}

bool FailureDetector::is_every_worker_silent(Instant now) const {
  return heartbeat_times_.size() >= 2 && last_heartbeat_time_ <= now - failure_timeout_ / 2;
}

}  // namespace halograph
