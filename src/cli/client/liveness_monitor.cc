#include "cli/client/liveness_monitor.h"

#include <condition_variable>
#include <functional>

namespace halograph {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(5);
constexpr Duration kAnswerTimeout = std::chrono::seconds(30);

}  // namespace

LivenessMonitor::LivenessMonitor(HttpClient& client, const std::string& coordinator_url)
    : client_(client),
      health_url_(coordinator_url + "/v1/health"),
      answer_time_(get_system_runtime().get_time()),
      thread_(std::bind_front(&LivenessMonitor::poll_health, this)) {}

bool LivenessMonitor::is_unresponsive() const {
  return get_system_runtime().get_time() - answer_time_.load() >= kAnswerTimeout;
}

void LivenessMonitor::poll_health(const std::stop_token& stop_token) {
  const auto is_stopped = [&] { return stop_token.stop_requested(); };
  std::mutex mutex;
  std::unique_lock lock(mutex);
  while (!std::condition_variable_any().wait_for(lock, stop_token, kPollInterval, is_stopped)) {
    try {
      client_.send_request({.url = health_url_, .timeout = kAnswerTimeout, .is_cancelled = is_stopped});
      answer_time_ = get_system_runtime().get_time();
    } catch (const Error&) {
      continue;  // A later poll may still be in time.
    }
  }
}

}  // namespace halograph
