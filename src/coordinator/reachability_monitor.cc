#include "coordinator/reachability_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "common/checksum.h"
#include "control.pb.h"
#include "net/address.h"

namespace halograph {
namespace {

// The workers of a slow leader search too, so they reach both coordinators.
int64_t count_exclusive_workers(const proto::FollowerStatus& follower, const proto::FollowerStatus& leader) {
  const std::set<uint64_t> leader_hashes(leader.worker_hashes().begin(), leader.worker_hashes().end());
  return int64_t{follower.worker_count()} -
         std::ranges::count_if(follower.worker_hashes(),
                               [&](uint64_t hash) { return leader_hashes.contains(hash); });
}

}  // namespace

// A leader that only one machine's workers reach can save nothing, however many they are.
bool is_more_reachable(const proto::FollowerStatus& follower, const proto::FollowerStatus& leader,
                       const Holders& awaited_holders) {
  const auto is_other_machine = [&](const std::string& machine) { return machine != leader.machines(0); };
  const auto reaches_only_follower = [&](const auto& holder) {
    const uint64_t hash = compute_hash(holder.first);
    return std::ranges::count(follower.worker_hashes(), hash) >
           std::ranges::count(leader.worker_hashes(), hash);
  };
  return count_exclusive_workers(follower, leader) > leader.worker_count() ||
         std::ranges::any_of(awaited_holders, reaches_only_follower) ||
         (leader.machines_size() == 1 && std::ranges::any_of(follower.machines(), is_other_machine));
}

void ContactRecord::record_heartbeat(const proto::WorkerInfo& worker,
                                     const std::shared_ptr<Connection>& connection) {
  const std::lock_guard lock(mutex_);
  contacts_[{worker.machine(), worker.name()}] = {runtime_.get_time(), connection,
                                                  connection->get_received_byte_count()};
}

proto::FollowerStatus ContactRecord::get_status() {
  const Instant now = runtime_.get_time();
  const std::lock_guard lock(mutex_);
  for (auto& [location, contact] : contacts_) {
    if (const std::shared_ptr<Connection> connection = contact.connection.lock()) {
      if (const uint64_t byte_count = connection->get_received_byte_count();
          byte_count > contact.received_byte_count) {
        contact = {now, connection, byte_count};
      }
    }
  }
  std::erase_if(contacts_, [&](const auto& entry) { return entry.second.time < now - window_; });
  proto::FollowerStatus status;
  status.set_worker_count(contacts_.size());
  for (const auto& [location, contact] : contacts_) {
    status.add_worker_hashes(compute_hash(location.second));
  }
  if (!contacts_.empty()) {
    const std::set machines = {contacts_.begin()->first.first, contacts_.rbegin()->first.first};
    status.mutable_machines()->Assign(machines.begin(), machines.end());
  }
  status.set_unreachable_api_term(unreachable_api_term_);
  status.set_min_continuous_term(min_continuous_term_);
  status.set_can_start_thread(can_start_thread_);
  return status;
}

ReachabilityMonitor::ReachabilityMonitor(const ClusterConfig& cluster,
                                         const CoordinatorEnvironment& environment, ContactRecord& contacts,
                                         std::function<Holders()> get_awaited_holders)
    : cluster_(cluster),
      environment_(environment),
      contacts_(contacts),
      get_awaited_holders_(std::move(get_awaited_holders)),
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
  const std::optional<Leadership> leadership = environment_.store.get_leadership();
  const Instant now = environment_.runtime.get_time();
  const Instant next_check_time = now + failure_timeout_ / 20;
  if (!leadership || !leadership->is_self) {
    disconnect_followers();
    follower_time_ = now;
    highest_worker_count_ = 0;
    fault_time_ = kNoDeadline;
    contacts_.set_can_start_thread(environment_.can_start_thread());
    contacts_.set_min_continuous_term(leadership ? leadership->min_continuous_term : 0);
    if (leadership) {
      probe_leader(*leadership);
    }
    return next_check_time;
  }
  query_followers(leadership->leader_name);
  prove_continuity(leadership->term);
  // At first the followers also count workers that reached them before this term, and that may have died
  // since.
  std::string fault = now - follower_time_ >= failure_timeout_ / 2 ? diagnose_control_port() : "";
  if (fault.empty()) {
    fault = diagnose_http_port(leadership->term);
  }
  if (fault.empty()) {
    fault = diagnose_thread_limit();
  }
  fault_time_ = fault.empty() ? kNoDeadline : std::min(fault_time_, now);
  // With the contacts' window, this is still before the workers would be evicted, so their jobs lose no step.
  if (fault_time_ <= now - failure_timeout_ / 4) {
    spdlog::warn("resigning: {}", fault);
    environment_.store.suspend_campaigns(3 * failure_timeout_);
    environment_.store.resign_leadership(leadership->term);
  }
  return next_check_time;
}

// Only a commit shows a follower that the leader's key is not from a restored store. Without one, its
// failover would wait for the holders like a restart.
void ReachabilityMonitor::prove_continuity(uint64_t term) {
  if (std::ranges::any_of(followers_, [&](const auto& entry) {
        return entry.second.status && entry.second.status->min_continuous_term() > term;
      })) {
    try {
      environment_.store.commit_writes(term, {});
    } catch (const Error& error) {
      spdlog::warn("an empty commit of term {} failed: {}", term, error.what());
      environment_.store.resign_leadership(term);
    }
  }
}

void ReachabilityMonitor::probe_leader(const Leadership& leadership) {
  const std::optional<CoordinatorConfig> leader = find_coordinator_config(cluster_, leadership.leader_name);
  const bool is_unreachable = leader && !environment_.is_api_reachable(*leader, failure_timeout_ / 10);
  contacts_.set_unreachable_api_term(is_unreachable ? leadership.term : 0);
}

std::string ReachabilityMonitor::diagnose_control_port() {
  // Heartbeats that wait in this process's sockets have reached its port, but are not counted yet.
  if (environment_.network.measure_input_delay() > failure_timeout_ / 10) {
    return "";
  }
  const proto::FollowerStatus own_status = contacts_.get_status();
  // Workers are still joining, so the port is reachable, and a follower is merely faster.
  if (own_status.worker_count() > highest_worker_count_) {
    highest_worker_count_ = own_status.worker_count();
    fault_time_ = kNoDeadline;
  }
  for (const auto& [name, follower] : followers_) {
    if (follower.status && is_more_reachable(*follower.status, own_status, get_awaited_holders_())) {
      return fmt::format(
          "{} workers reach {}, and {} reach this coordinator; check its control port and links",
          follower.status->worker_count(), name, own_status.worker_count());
    }
  }
  return "";
}

// One follower with a bad link must not depose every leader, so all that answer must agree. A firewall
// between the coordinators may block all their HTTP ports and no client, so one follower's port must be
// reachable.
std::string ReachabilityMonitor::diagnose_http_port(uint64_t term) {
  const auto reaches_leader = [&](const auto& entry) {
    return entry.second.status && entry.second.status->unreachable_api_term() != term;
  };
  if (std::ranges::any_of(followers_, reaches_leader)) {
    return "";
  }
  for (const CoordinatorConfig& coordinator : list_coordinators(cluster_)) {
    const auto follower = followers_.find(coordinator.name);
    if (follower != followers_.end() && follower->second.status &&
        environment_.is_api_reachable(coordinator, failure_timeout_ / 10)) {
      return fmt::format("no follower reaches this coordinator's HTTP port, but it reaches that of {}",
                         coordinator.name);
    }
  }
  return "";
}

// The coordinators may share one limit, and no other would then do better.
std::string ReachabilityMonitor::diagnose_thread_limit() {
  const auto can_start_thread = [](const auto& entry) {
    return entry.second.status && entry.second.status->can_start_thread();
  };
  return std::ranges::any_of(followers_, can_start_thread) && !environment_.can_start_thread()
             ? "this coordinator cannot start a thread for a request; check the limit of its processes"
             : "";
}

void ReachabilityMonitor::receive_answers() {
  while (const std::optional<ConnectionEvent> event = inbox_->pop_event()) {
    const auto follower = std::ranges::find(followers_, event->connection,
                                            [](const auto& entry) { return entry.second.connection; });
    proto::FollowerStatus status;
    if (follower != followers_.end() && !event->close_reason && status.ParseFromString(event->message)) {
      follower->second.activity_time = environment_.runtime.get_time();
      follower->second.status = status;
    }
  }
}

void ReachabilityMonitor::query_followers(const std::string& own_name) {
  const Instant now = environment_.runtime.get_time();
  proto::Heartbeat query;
  query.set_is_leader_query(true);
  for (const CoordinatorConfig& coordinator : list_coordinators(cluster_)) {
    if (coordinator.name == own_name) {
      continue;
    }
    Follower& follower = followers_[coordinator.name];
    if (follower.connection && now - follower.activity_time > failure_timeout_ / 5) {
      follower.status.reset();
      if (!follower.connection->is_host_responsive(failure_timeout_ / 10)) {
        std::exchange(follower.connection, nullptr)->close_connection();
      }
    }
    if (!follower.connection) {
      const std::string address = format_address({coordinator.host, coordinator.control_port});
      follower = {environment_.network.open_connection(address, Service::kControl, inbox_), now};
    }
    follower.connection->send_message(query.SerializeAsString());
  }
}

void ReachabilityMonitor::disconnect_followers() {
  for (const auto& [name, follower] : std::exchange(followers_, {})) {
    follower.connection->close_connection();
  }
}

}  // namespace halograph
