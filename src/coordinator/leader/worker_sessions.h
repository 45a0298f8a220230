// The leader's connections to workers: heartbeats in, directives out, and the detection of failures.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "coordinator/leader/cluster_state.h"
#include "coordinator/policy/failure_detector.h"
#include "net/network.h"

namespace halograph {

// Used by the control thread only.
class WorkerSessions {
 public:
  // Opens a connection to the worker's address, whose end is passed to handle_probe_close.
  using OpenProbe = std::function<std::shared_ptr<Connection>(const proto::WorkerInfo& worker)>;

  // `state` must outlive the sessions.
  WorkerSessions(ClusterState& state, OpenProbe open_probe);
  WorkerSessions(const WorkerSessions&) = delete;
  WorkerSessions& operator=(const WorkerSessions&) = delete;
  ~WorkerSessions();

  void handle_heartbeat(const std::shared_ptr<Connection>& connection, proto::Heartbeat heartbeat);
  void handle_close(const std::shared_ptr<Connection>& connection);
  void handle_probe_close(const std::string& worker, const std::shared_ptr<Connection>& probe,
                          CloseReason reason);

  // Marks silent workers as lost, and probes those without a connection. Throws kUnavailable instead if the
  // leader seems to be the one that is cut off and another coordinator could take over.
  // `input_delay` is that of the leader's Network.
  void check_failures(Duration input_delay);

  // Sends the directives that are marked and have changed. Call it only when the state is committed.
  // The work of one call is bounded, and the other directives stay marked for the next one.
  void send_changed_directives();

  // Sends each holder its next update, or requests a part of a later copy. Call it only when the state is
  // committed.
  void send_metadata_directives();

  // Sends every worker that has had none for a while its directive, or a keep-alive if that is unchanged.
  void send_periodic_directives();

 private:
  struct Session {
    std::shared_ptr<Connection> connection;
    std::shared_ptr<Connection> probe;
    int probe_count = 0;                 // since the connection closed
    bool was_host_unresponsive = false;  // since the latest heartbeat
    Instant next_probe_time;
    uint64_t directive_hash = 0;
    // An assignment grows with the cluster, so a connection carries it only once.
    std::optional<std::pair<std::string, Generation>> sent_run;
    // The leader's term and the parts of the MetadataStatus that the latest metadata directive answered.
    Bytes answered_metadata_status;
    Instant metadata_directive_time;
    Instant directive_time;
    Instant retransmission_start_time = kNoDeadline;
    bool was_retransmitting = false;                   // at the latest observe_retransmissions
    Instant retransmission_end_time = Instant::min();  // of the latest one that succeeded
    // Earlier processes with this name. One that wakes up must not displace its live successor.
    std::set<uint64_t> replaced_incarnations;
  };

  bool accept_connection(const std::shared_ptr<Connection>& connection, const proto::Heartbeat& heartbeat);
  void check_directive_delivery(Worker& worker, Session& session);
  void observe_retransmissions();
  bool is_own_link_lossy() const;
  bool can_loss_explain_silence(const std::string& name) const;
  void detach_connection(Session& session);
  void probe_worker(const Worker& worker, Session& session);
  void probe_after_cut(const Worker& worker, Session& session);
  void evict_worker(const std::string& name, const std::string& cause);
  proto::Directive take_next_directive(const Worker& worker, Session& session);
  void send_metadata_directive(const Worker& worker);
  // Returns the size of the full directive.
  size_t send_directive(Worker& worker, Session& session, bool needs_keep_alive);

  ClusterState& state_;
  OpenProbe open_probe_;
  FailureDetector failure_detector_;
  std::map<std::string, Session> sessions_;
  std::string directive_cursor_;  // the worker after which send_changed_directives continues
  std::string copy_sender_;       // the worker that was last asked for a part of its copy
  std::map<const Connection*, std::string> connection_workers_;  // never iterated
  // When each connection that has no session yet was asked for its inventory. The order never matters.
  std::map<std::weak_ptr<Connection>, Instant, std::owner_less<>> inventory_request_times_;
};

}  // namespace halograph
