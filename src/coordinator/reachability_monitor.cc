#include "coordinator/reachability_monitor.h"

#include <spdlog/spdlog.h>

#include "control.pb.h"
#include "net/address.h"

namespace halograph {

void WorkerContacts::record_heartbeat(const std::string& worker) {
  const std::lock_guard lock(mutex_);
  heartbeat_times_[worker] = runtime_.get_time();
}

uint32_t WorkerContacts::count_workers() {
  const Instant start_time = runtime_.get_time() - window_;
  const std::lock_guard lock(mutex_);
  std::erase_if(heartbeat_times_, [&](const auto& entry) { return entry.second < start_time; });
  return heartbeat_times_.size();
}

ReachabilityMonitor::ReachabilityMonitor(const ClusterConfig& cluster,
                                         const CoordinatorEnvironment& environment, WorkerContacts& contacts)
    : cluster_(cluster),
      environment_(environment),
      contacts_(contacts),
      failure_timeout_(convert_to_duration(cluster.failure_timeout_seconds)),
      follower_time_(environment.runtime.get_time()),
      loop_(environment.runtime, "reachability") {
  loop_.start_loop([this] { return check_reachability(); });
}

ReachabilityMonitor::~ReachabilityMonitor() {
  loop_.stop_loop();
  inbox_->close_inbox();
  disconnect_followers();
}

Instant ReachabilityMonitor::check_reachability() {
  receive_answers();
  const uint32_t own_count = contacts_.count_workers();
  const std::optional<Leadership> leadership = environment_.store.get_leadership();
  const Instant now = environment_.runtime.get_time();
  const Instant next_check_time = now + failure_timeout_ / 20;
  if (!leadership || !leadership->is_self) {
    disconnect_followers();
    follower_time_ = now;
    minority_time_ = kNoDeadline;
    return next_check_time;
  }
  const uint32_t follower_count = query_followers(leadership->leader_name);
  // At first the followers also count workers that they heard before this term, and that may have died since.
  const bool is_comparable = now - follower_time_ >= failure_timeout_ / 2;
  minority_time_ = is_comparable && follower_count > own_count ? std::min(minority_time_, now) : kNoDeadline;
  // With the contacts' window, this is still before the workers would be evicted, so their jobs lose no step.
  if (minority_time_ <= now - failure_timeout_ / 4) {
    spdlog::warn(
        "resigning: {} workers reach a follower, but only {} this coordinator; check its control port",
        follower_count, own_count);
    environment_.store.suspend_campaigns(3 * failure_timeout_);
    environment_.store.resign_leadership(leadership->term);
  }
  return next_check_time;
}

void ReachabilityMonitor::receive_answers() {
  while (const std::optional<ConnectionEvent> event = inbox_->pop_event()) {
    const auto follower = std::ranges::find(followers_, event->connection,
                                            [](const auto& entry) { return entry.second.connection; });
    proto::FollowerStatus status;
    if (follower != followers_.end() && !event->close_reason && status.ParseFromString(event->message)) {
      follower->second.activity_time = environment_.runtime.get_time();
      follower->second.worker_count = status.worker_count();
    }
  }
}

uint32_t ReachabilityMonitor::query_followers(const std::string& own_name) {
  const Instant now = environment_.runtime.get_time();
  proto::Heartbeat query;
  query.set_is_leader_query(true);
  uint32_t max_worker_count = 0;
  for (const CoordinatorConfig& coordinator : cluster_.coordinators) {
    if (coordinator.name == own_name) {
      continue;
    }
    Follower& follower = followers_[coordinator.name];
    if (follower.connection && now - follower.activity_time > failure_timeout_ / 5) {
      std::exchange(follower.connection, nullptr)->close_connection();
    }
    if (!follower.connection) {
      const std::string address = format_address({coordinator.host, coordinator.control_port});
      follower = {environment_.network.open_connection(address, Service::kControl, inbox_), now};
    }
    follower.connection->send_message(query.SerializeAsString());
    max_worker_count = std::max(max_worker_count, follower.worker_count);
  }
  return max_worker_count;
}

void ReachabilityMonitor::disconnect_followers() {
  for (const auto& [name, follower] : std::exchange(followers_, {})) {
    follower.connection->close_connection();
  }
}

}  // namespace halograph
