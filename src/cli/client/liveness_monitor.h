// Distinguishes a coordinator that is busy with a long request from one that is paused or cut off.
#pragma once

#include <atomic>
#include <string>
#include <thread>

#include "common/http_client.h"

namespace halograph {

// Requests the coordinator's health at intervals, on its own thread, until it is destroyed. Any HTTP status
// counts as an answer. `client` must outlive it.
class LivenessMonitor {
 public:
  LivenessMonitor(HttpClient& client, const std::string& coordinator_url);

  // Whether the coordinator has given no answer for 30 s.
  bool is_unresponsive() const;

 private:
  void poll_health(const std::stop_token& stop_token);

  HttpClient& client_;
  const std::string health_url_;
  std::atomic<Instant> answer_time_;
  std::jthread thread_;
};

}  // namespace halograph
