#include "worker/leader_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>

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

LeaderLink::LeaderLink(Network& network, Runtime& runtime,
                       const std::vector<std::string>& coordinator_addresses, Duration failure_timeout,
                       std::function<void()> notify_event)
    : network_(network),
      runtime_(runtime),
      failure_timeout_(failure_timeout),
      inbox_(std::make_shared<ConnectionInbox>(std::move(notify_event))),
      rejection_log_(runtime),
      last_directive_time_(runtime.get_time()) {
  for (const std::string& address : coordinator_addresses) {
    coordinators_.push_back(
        {.address = address, .last_activity_time = last_directive_time_ - kMaxSearchInterval});
  }
}

LeaderLink::~LeaderLink() {
  inbox_->close_inbox();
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
  last_directive_time_ = coordinator.last_activity_time;
  return directive;
}

void LeaderLink::maintain_connections() {
  const Instant now = runtime_.get_time();
  const bool is_searching = !has_leader();
  last_search_time_ = is_searching ? now : last_search_time_;
  for (Coordinator& coordinator : coordinators_) {
    const Duration idle_time = now - coordinator.last_activity_time;
    const auto should_disconnect = [&](const Connection& connection) {
      if (is_searching) {
        // After a network cut, a new connection succeeds sooner than the retransmissions of an old one.
        return idle_time > failure_timeout_ / 2 && !connection.is_host_responsive(failure_timeout_ / 4);
      }
      // A slow leader causes one search after another, which then need no further handshakes.
      const bool is_reusable = !coordinator.has_inventory &&
                               connection.get_phase() == ConnectionPhase::kOpen &&
                               now - last_search_time_ < failure_timeout_;
      return &coordinator != leader_ && !is_reusable;
    };
    if (coordinator.connection && should_disconnect(*coordinator.connection)) {
      disconnect_coordinator(coordinator);
    }
    if (is_searching && !coordinator.connection && idle_time >= get_search_interval()) {
      coordinator.connection = network_.open_connection(coordinator.address, Service::kControl, inbox_);
      coordinator.last_activity_time = now;
      needs_heartbeat_ = true;
    }
  }
}

void LeaderLink::disconnect_coordinator(Coordinator& coordinator) {
  if (coordinator.connection) {
    std::exchange(coordinator.connection, nullptr)->close_connection();
  }
  coordinator.has_heartbeat = coordinator.has_inventory = coordinator.has_requested_inventory = false;
  if (leader_ == &coordinator) {
    spdlog::info("disconnected from the leader at {}", coordinator.address);
    leader_ = nullptr;
  }
}

void LeaderLink::send_heartbeat(proto::Heartbeat heartbeat,
                                const std::function<void(proto::Heartbeat&)>& add_inventory) {
  needs_heartbeat_ = false;
  heartbeat.set_highest_leader_term(highest_term_);
  const Bytes message = heartbeat.SerializeAsString();
  for (Coordinator& coordinator : coordinators_) {
    if (!coordinator.connection) {
      continue;
    }
    // Heartbeats would accumulate during a slow handshake. After the inventory, none may be left out, because
    // each has the changes since the previous one.
    const bool is_needed = !std::exchange(coordinator.has_heartbeat, true) || coordinator.has_inventory ||
                           &coordinator == leader_ ||
                           (!has_leader() && coordinator.connection->get_phase() == ConnectionPhase::kOpen);
    if (std::exchange(coordinator.has_requested_inventory, false)) {
      add_inventory(heartbeat);
      coordinator.has_inventory = true;
      send_fragments(*coordinator.connection, heartbeat.SerializeAsString());
    } else if (is_needed) {
      send_fragments(*coordinator.connection, message);
    }
  }
}

bool LeaderLink::has_leader() const {
  return leader_ != nullptr && runtime_.get_time() - last_directive_time_ < failure_timeout_ / 4;
}

Instant LeaderLink::get_connect_time() const {
  Instant connect_time = kNoDeadline;
  for (const Coordinator& coordinator : coordinators_) {
    if (!coordinator.connection && !has_leader()) {
      connect_time = std::min(connect_time, coordinator.last_activity_time + get_search_interval());
    }
  }
  return connect_time;
}

Duration LeaderLink::get_search_interval() const {
  return std::min(
      std::clamp((runtime_.get_time() - last_directive_time_) / 5, kMinSearchInterval, kMaxSearchInterval),
      failure_timeout_ / 10);
}

bool LeaderLink::are_all_coordinators_down() const {
  return std::ranges::all_of(coordinators_, &Coordinator::has_refused);
}

}  // namespace halograph
