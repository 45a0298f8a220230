#include "worker/leader_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "net/address.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinSearchInterval = 20ms;
constexpr Duration kMaxSearchInterval = 500ms;

void send_fragments(Connection& connection, ByteView message) {
  if (message.size() <= kMaxMessageBytes) {
    connection.send_message(Bytes(message));
    return;
  }
  while (!message.empty()) {
    proto::Heartbeat heartbeat;
    heartbeat.set_fragment(Bytes(message.substr(0, kMaxMessageBytes / 2)));
    message.remove_prefix(heartbeat.fragment().size());
    heartbeat.set_is_last_fragment(message.empty());
    connection.send_message(heartbeat.SerializeAsString());
  }
}

}  // namespace

LeaderLink::LeaderLink(Network& network, Runtime& runtime, const ClusterConfig& cluster,
                       Duration failure_timeout, std::function<void()> notify_event)
    : network_(network),
      runtime_(runtime),
      registry_(cluster.registry),
      failure_timeout_(failure_timeout),
      inbox_(std::make_shared<ConnectionInbox>(std::move(notify_event))),
      rejection_log_(runtime),
      last_directive_time_(runtime.get_time()) {
  set_coordinators(list_coordinators(cluster));
}

void LeaderLink::set_coordinators(const std::vector<CoordinatorConfig>& coordinators) {
  std::list<Coordinator> previous_coordinators = std::exchange(coordinators_, {});
  for (const CoordinatorConfig& coordinator : coordinators) {
    const std::string address = format_address({coordinator.host, coordinator.control_port});
    if (const auto entry = std::ranges::find(previous_coordinators, address, &Coordinator::address);
        entry != previous_coordinators.end()) {
      coordinators_.splice(coordinators_.end(), previous_coordinators, entry);
    } else {
      coordinators_.push_back(
          {.address = address, .last_activity_time = runtime_.get_time() - kMaxSearchInterval});
    }
  }
  for (Coordinator& coordinator : previous_coordinators) {
    disconnect_coordinator(coordinator);
  }
}

LeaderLink::~LeaderLink() {
  inbox_->close_inbox();
  disconnect_coordinators();
}

void LeaderLink::disconnect_coordinators() {
  for (Coordinator& coordinator : coordinators_) {
    disconnect_coordinator(coordinator);
  }
}

std::vector<proto::Directive> LeaderLink::receive_directives() {
  std::vector<proto::Directive> directives;
  while (const std::optional<ConnectionEvent> event = inbox_->pop_event()) {
    const auto coordinator = std::ranges::find(coordinators_, event->connection, &Coordinator::connection);
    if (coordinator == coordinators_.end()) {
      continue;
    }
    if (std::optional<proto::Directive> directive = handle_event(*coordinator, *event)) {
      directives.push_back(std::move(*directive));
    }
  }
  maintain_connections();
  return directives;
}

std::optional<proto::Directive> LeaderLink::handle_event(Coordinator& coordinator,
                                                         const ConnectionEvent& event) {
  coordinator.last_activity_time = runtime_.get_time();
  coordinator.has_refused = event.close_reason == CloseReason::kRefused;
  if (event.close_reason == CloseReason::kRejected) {
    rejection_log_.log_warning(
        fmt::format("authentication with the coordinator at {} failed; give both the same credentials",
                    coordinator.address));
  }
  proto::Directive directive;
  if (event.close_reason || !directive.ParseFromString(event.message)) {
    disconnect_coordinator(coordinator);
    return std::nullopt;
  }
  if (registry_ && !directive.coordinator_table().empty()) {
    registry_->update_table(parse_coordinator_table(directive.coordinator_table()));
    set_coordinators(registry_->get_table().coordinators);
    return std::nullopt;
  }
  if (directive.request_inventory()) {
    coordinator.has_requested_inventory = needs_heartbeat_ = true;
    return std::nullopt;
  }
  if (directive.leader_term() < highest_term_) {
    leader_ = leader_ == &coordinator ? nullptr : leader_;
    return std::nullopt;
  }
  if (leader_ != &coordinator || directive.leader_term() > highest_term_) {
    spdlog::info("following the leader at {} in term {}", coordinator.address, directive.leader_term());
    leader_ = &coordinator;
    highest_term_ = directive.leader_term();
    needs_heartbeat_ = true;
  }
  needs_heartbeat_ |= !has_leader();
  last_directive_time_ = coordinator.last_activity_time;
  return directive;
}

void LeaderLink::maintain_connections() {
  const Instant now = runtime_.get_time();
  for (Coordinator& coordinator : coordinators_) {
    // A former leader needs no heartbeats. A new one has this long to send its first directive.
    if (has_leader() && &coordinator != leader_ && coordinator.inventory_time &&
        last_directive_time_ - *coordinator.inventory_time > failure_timeout_ / 4) {
      coordinator.inventory_time.reset();
      coordinator.has_outdated_inventory = true;
    }
    if (coordinator.connection && should_disconnect(coordinator, now)) {
      disconnect_coordinator(coordinator);
    }
    if (now >= get_connect_time(coordinator)) {
      coordinator.connection = network_.open_connection(coordinator.address, Service::kControl, inbox_);
      coordinator.last_activity_time = now;
      needs_heartbeat_ = true;
    }
  }
}

bool LeaderLink::should_disconnect(const Coordinator& coordinator, Instant now) const {
  // Directives may still arrive during a one-way cut.
  if (has_leader()) {
    return &coordinator == leader_ && !coordinator.connection->is_host_responsive(failure_timeout_ / 2);
  }
  // A firewall may have dropped a follower's connection while it was idle.
  if (&coordinator != leader_ && coordinator.is_connected() &&
      now - coordinator.heartbeat_time.value_or(now) >= failure_timeout_ / 10 &&
      !coordinator.connection->is_host_responsive(failure_timeout_ / 4)) {
    return true;
  }
  // After a network cut, a new connection succeeds sooner than the retransmissions of an old one.
  return now - std::max(coordinator.last_activity_time, last_directive_time_) > failure_timeout_ / 2 &&
         !coordinator.connection->is_host_responsive(failure_timeout_ / 4);
}

void LeaderLink::disconnect_coordinator(Coordinator& coordinator) {
  if (coordinator.connection) {
    std::exchange(coordinator.connection, nullptr)->close_connection();
  }
  coordinator.has_requested_inventory = coordinator.has_outdated_inventory = false;
  coordinator.heartbeat_time.reset();
  coordinator.inventory_time.reset();
  if (leader_ == &coordinator) {
    spdlog::info("disconnected from the leader at {}", coordinator.address);
    leader_ = nullptr;
  }
}

void LeaderLink::send_heartbeat(proto::Heartbeat heartbeat,
                                const std::function<void(proto::Heartbeat&)>& add_inventory) {
  needs_heartbeat_ = false;
  heartbeat.set_highest_leader_term(highest_term_);
  heartbeat.set_coordinator_table_version(registry_ ? registry_->get_version() : 0);
  const Bytes message = heartbeat.SerializeAsString();
  const Instant now = runtime_.get_time();
  // No later heartbeat repeats these.
  const bool has_changes = !heartbeat.stored_jobs().empty() || !heartbeat.removed_job_ids().empty() ||
                           heartbeat.has_metadata_status() || heartbeat.has_metadata_part() ||
                           !heartbeat.run().history().empty();
  for (Coordinator& coordinator : coordinators_) {
    if (!coordinator.connection) {
      continue;
    }
    // Heartbeats would accumulate during a slow handshake.
    const bool is_due = !coordinator.heartbeat_time ||
                        (has_leader() ? &coordinator == leader_ || coordinator.inventory_time
                                      : coordinator.is_connected() &&
                                            now - *coordinator.heartbeat_time >= failure_timeout_ / 5);
    if (!is_due && !coordinator.has_requested_inventory && !(has_changes && coordinator.inventory_time)) {
      continue;
    }
    coordinator.heartbeat_time = now;
    if (coordinator.has_requested_inventory || coordinator.has_outdated_inventory) {
      coordinator.has_requested_inventory = coordinator.has_outdated_inventory = false;
      add_inventory(heartbeat);
      coordinator.inventory_time = now;
      send_fragments(*coordinator.connection, heartbeat.SerializeAsString());
    } else {
      send_fragments(*coordinator.connection, message);
    }
  }
}

bool LeaderLink::has_leader() const {
  return leader_ != nullptr && runtime_.get_time() - last_directive_time_ < failure_timeout_ / 4;
}

bool LeaderLink::has_recent_leader() const {
  return highest_term_ > 0 && runtime_.get_time() - last_directive_time_ < failure_timeout_;
}

Instant LeaderLink::get_connect_time() const {
  Instant connect_time = kNoDeadline;
  for (const Coordinator& coordinator : coordinators_) {
    connect_time = std::min(connect_time, get_connect_time(coordinator));
  }
  return connect_time;
}

Instant LeaderLink::get_connect_time(const Coordinator& coordinator) const {
  if (coordinator.connection) {
    return kNoDeadline;
  }
  return coordinator.last_activity_time + (has_leader() ? failure_timeout_ : get_search_interval());
}

Duration LeaderLink::get_search_interval() const {
  // In a failover, the next leader is one of those that are connected already.
  const bool is_failover =
      highest_term_ > 0 && std::ranges::any_of(coordinators_, &Coordinator::is_connected);
  const Duration interval =
      is_failover ? kMaxSearchInterval : (runtime_.get_time() - last_directive_time_) / 20;
  return std::min(std::clamp(interval, kMinSearchInterval, kMaxSearchInterval), failure_timeout_ / 10);
}

bool LeaderLink::are_all_coordinators_down() const {
  return std::ranges::all_of(coordinators_, [](const Coordinator& coordinator) {
    return coordinator.has_refused && !coordinator.is_connected();
  });
}

}  // namespace halograph
