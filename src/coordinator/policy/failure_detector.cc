#include "coordinator/policy/failure_detector.h"

#include <algorithm>

namespace halograph {

void FailureDetector::record_heartbeat(const std::string& worker, Instant now) {
  if (is_every_worker_silent(now)) {
    observation_start_ = now;
  }
  last_heartbeat_time_ = now;
  // Until the next check, a pause of the leader would look like a gap.
  if (const auto entry = workers_.find(worker); entry != workers_.end()) {
    longest_gap_ = std::max(longest_gap_, last_check_time_ - get_silence_start(entry->second.heartbeat_time));
  }
  workers_[worker] = {now};
}

void FailureDetector::record_join(const std::string& worker, Instant now) {
  const auto entry = workers_.find(worker);
  if (entry == workers_.end()) {
    return;
  }
  // A worker that has been heard since another fell silent says nothing about that one, so a worker that
  // keeps reconnecting delays no verdict for long.
  const Instant silence_start = get_silence_start(entry->second.heartbeat_time);
  for (auto& [name, times] : workers_) {
    if (silence_start <= get_silence_start(times.heartbeat_time) + failure_timeout_ / 10) {
      times.join_deadline = now + failure_timeout_ / 2;
    }
  }
}

void FailureDetector::extend_join_deadline(const std::string& worker, Instant now) {
  constexpr int kMaxJoinTimeouts = 12;
  if (const auto entry = workers_.find(worker);
      entry != workers_.end() &&
      now - get_silence_start(entry->second.heartbeat_time) < kMaxJoinTimeouts * failure_timeout_) {
    entry->second.join_deadline = now + failure_timeout_ / 2;
  }
}

FailureDetector::Verdict FailureDetector::check_timeouts(Instant now, Duration input_delay) {
  if (now - last_check_time_ > failure_timeout_ / 4) {
    observation_start_ = now;
  }
  longest_gap_ = std::max(Duration{}, longest_gap_ - (now - last_check_time_) / 10);
  last_check_time_ = now;
  Verdict verdict;
  for (const auto& [worker, times] : workers_) {
    const Instant deadline = get_silence_start(times.heartbeat_time) + failure_timeout_;
    // A leader that reads nothing must resign, whatever the cause.
    verdict.is_leader_isolated |= now >= deadline && is_every_worker_silent(now);
    if (now - input_delay < times.join_deadline) {
      continue;
    }
    const Duration silence = now - input_delay - get_silence_start(times.heartbeat_time);
    if (silence >= failure_timeout_) {
      verdict.silent_workers.push_back(worker);
    } else if (silence >= std::max(min_silence_, 2 * longest_gap_)) {
      verdict.unusual_silences.emplace(worker, silence);
    }
  }
  return verdict;
}

Instant FailureDetector::get_deadline(const std::string& worker) const {
  const auto entry = workers_.find(worker);
  return entry == workers_.end()
             ? kNoDeadline
             : std::max(get_silence_start(entry->second.heartbeat_time) + failure_timeout_,
                        entry->second.join_deadline);
}

bool FailureDetector::is_every_worker_silent(Instant now) const {
  return workers_.size() >= 2 && last_heartbeat_time_ <= now - failure_timeout_ / 2;
}

}  // namespace halograph
