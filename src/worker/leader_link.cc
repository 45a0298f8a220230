#include "worker/leader_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace halograph {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinSearchInterval = 20ms;
constexpr Duration kMaxSearchInterval = 500ms;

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
  for (Coordinator& coordinator : coordinators_) {
    const Duration idle_time = now - coordinator.last_activity_time;
    // After a network cut, a new connection succeeds sooner than the retransmissions of an old one.
    if (coordinator.connection &&
        (is_searching ? idle_time > failure_timeout_ / 2 : &coordinator != leader_)) {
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
  coordinator.has_requested_inventory = false;
  if (leader_ == &coordinator) {
    spdlog::info("disconnected from the leader at {}", coordinator.address);
    leader_ = nullptr;
  }
}

void LeaderLink::send_heartbeat(proto::Heartbeat heartbeat,
                                const std::function<void(proto::Heartbeat&)>& add_inventory) {
  needs_heartbeat_ = false;
  heartbeat.set_highest_leader_term(highest_term_);
  const auto message = std::make_shared<const Bytes>(heartbeat.SerializeAsString());
  for (Coordinator& coordinator : coordinators_) {
    if (std::exchange(coordinator.has_requested_inventory, false)) {
      add_inventory(heartbeat);
      coordinator.connection->send_message(heartbeat.SerializeAsString());
    } else if (coordinator.connection) {
      coordinator.connection->send_message(message);
    }
  }
}

bool LeaderLink::has_leader() const {
  return leader_ != nullptr && runtime_.get_time() - last_directive_time_ < failure_timeout_ / 4;
}

Duration LeaderLink::get_search_interval() const {
  return std::min(
      std::clamp((runtime_.get_time() - last_directive_time_) / 20, kMinSearchInterval, kMaxSearchInterval),
      failure_timeout_ / 10);
}

bool LeaderLink::are_all_coordinators_down() const {
  return std::ranges::all_of(coordinators_, &Coordinator::has_refused);
}

}  // namespace halograph
