// A worker's control connections: it finds the leader among the coordinators and follows it.
#pragma once

#include <functional>
#include <list>
#include <optional>
#include <string>
#include <vector>

#include "common/coordinator_registry.h"
#include "common/log_limiter.h"
#include "common/runtime.h"
#include "control.pb.h"
#include "net/connection_inbox.h"

namespace halograph {

// It stays connected to every coordinator, so that a failover needs no handshake, and follows the one that
// sends a directive with the highest term. Not thread-safe; no method blocks.
class LeaderLink {
 public:
  // `notify_event` is called on the network's thread when receive_directives has work.
  LeaderLink(Network& network, Runtime& runtime, const ClusterConfig& cluster, Duration failure_timeout,
             std::function<void()> notify_event);
  ~LeaderLink();

  // Returns the leader's new directives in order, and opens and closes connections as needed.
  std::vector<proto::Directive> receive_directives();

  // Sends `heartbeat` to the leader or, without one, to every coordinator. `add_inventory` is applied for a
  // coordinator that has requested the inventory. A silent coordinator may be overloaded, so it gets only
  // five heartbeats per failure timeout, and those with changes that it needs.
  void send_heartbeat(proto::Heartbeat heartbeat,
                      const std::function<void(proto::Heartbeat&)>& add_inventory);

  // Closes every connection. On the next one, both sides send their whole state again.
  void disconnect_coordinators();

  // Whether a leader has spoken within a quarter of the failure timeout.
  bool has_leader() const;

  // Whether one has spoken within the failure timeout, and so may still rely on this worker.
  bool has_recent_leader() const;

  // Whether a connection has not had a heartbeat yet, or the leader has changed since the last one.
  bool needs_heartbeat() const { return needs_heartbeat_; }

  // When receive_directives must next open a connection, or kNoDeadline.
  Instant get_connect_time() const;

  // Whether the host of every coordinator refused the latest connection.
  bool are_all_coordinators_down() const;

 private:
  struct Coordinator {
    std::string address;
    std::shared_ptr<Connection> connection;
    Instant last_activity_time{};           // of opening, closing or receiving
    std::optional<Instant> heartbeat_time;  // of the latest one on this connection
    std::optional<Instant> inventory_time;  // when this connection carried the inventory
    bool has_requested_inventory = false;
    // It was sent the inventory and not all later changes, so its next heartbeat repeats the inventory.
    bool has_outdated_inventory = false;
    bool has_refused = false;

    bool is_connected() const { return connection && connection->get_phase() == ConnectionPhase::kOpen; }
  };

  std::optional<proto::Directive> handle_event(Coordinator& coordinator, const ConnectionEvent& event);
  // Without a leader: the time between attempts, which grows with the duration of the search.
  Duration get_search_interval() const;
  Instant get_connect_time(const Coordinator& coordinator) const;
  bool should_disconnect(const Coordinator& coordinator, Instant now) const;
  // Keeps the connections to the addresses that have not changed.
  void set_coordinators(const std::vector<CoordinatorConfig>& coordinators);
  void maintain_connections();
  void disconnect_coordinator(Coordinator& coordinator);

  Network& network_;
  Runtime& runtime_;
  const std::shared_ptr<CoordinatorRegistry> registry_;
  Duration failure_timeout_;
  std::shared_ptr<ConnectionInbox> inbox_;
  LogLimiter rejection_log_;
  std::list<Coordinator> coordinators_;
  Coordinator* leader_ = nullptr;
  Instant last_directive_time_;
  uint64_t highest_term_ = 0;
  bool needs_heartbeat_ = false;
};

}  // namespace halograph
