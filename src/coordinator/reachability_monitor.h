// Ends the term of a leader whose control port or HTTP port is less reachable than a follower's.
//
// Such a leader may still connect out, and so renew its lease. It cannot tell unreachable workers or clients
// from ones that are down, for which no other leader would do better. So it asks the followers how many
// workers reach them, and whether they reach its HTTP port. See journal/leader.md.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "common/background_loop.h"
#include "coordinator/interfaces/coordinator_environment.h"
#include "coordinator/policy/replica_index.h"
#include "net/connection_inbox.h"

namespace halograph {

// Whether the follower would be a better leader, judging by the workers that reach each coordinator. The
// leader confirms nothing without some of `awaited_holders`.
bool is_more_reachable(const proto::FollowerStatus& follower, const proto::FollowerStatus& leader,
                       const Holders& awaited_holders = {});

// Which workers reach this coordinator, and whether it reaches the leader. Thread-safe; no method blocks.
class ContactRecord {
 public:
  ContactRecord(Runtime& runtime, Duration failure_timeout)
      : runtime_(runtime), window_(failure_timeout / 2) {}

  void record_heartbeat(const proto::WorkerInfo& worker, const std::shared_ptr<Connection>& connection);

  void set_unreachable_api_term(uint64_t term) { unreachable_api_term_ = term; }
  void set_min_continuous_term(uint64_t term) { min_continuous_term_ = term; }
  void set_can_start_thread(bool can_start_thread) { can_start_thread_ = can_start_thread; }

  // Counts the workers from which a heartbeat, or a part of one, has arrived in the last half of a failure
  // timeout. Only a leader gets inventories, which may take longer than that.
  proto::FollowerStatus get_status();

 private:
  struct Contact {
    Instant time;
    std::weak_ptr<Connection> connection;
    uint64_t received_byte_count = 0;
  };

  Runtime& runtime_;
  const Duration window_;
  std::mutex mutex_;
  std::map<std::pair<std::string, std::string>, Contact> contacts_;  // by machine and worker
  std::atomic<uint64_t> unreachable_api_term_ = 0;
  std::atomic<uint64_t> min_continuous_term_ = 0;
  std::atomic<bool> can_start_thread_ = false;
};

// Works on its own thread until it is destroyed. The arguments must outlive it.
class ReachabilityMonitor {
 public:
  ReachabilityMonitor(const ClusterConfig& cluster, const CoordinatorEnvironment& environment,
                      ContactRecord& contacts, std::function<Holders()> get_awaited_holders);
  ~ReachabilityMonitor();

 private:
  struct Follower {
    std::shared_ptr<Connection> connection;
    // Of its latest answer, or of the connection's start.
    Instant activity_time;
    std::optional<proto::FollowerStatus> status;
  };

  Instant check_reachability();
  void receive_answers();
  void probe_leader(const Leadership& leadership);
  void query_followers(const std::string& own_name);
  void prove_continuity(uint64_t term);
  // Each returns why a follower would be a better leader, or an empty string.
  std::string diagnose_control_port();
  std::string diagnose_http_port(uint64_t term);
  std::string diagnose_thread_limit();
  void disconnect_followers();

  const ClusterConfig& cluster_;
  const CoordinatorEnvironment& environment_;
  ContactRecord& contacts_;
  const std::function<Holders()> get_awaited_holders_;
  const Duration failure_timeout_;
  const std::shared_ptr<ConnectionInbox> inbox_ = std::make_shared<ConnectionInbox>([] {});
  std::map<std::string, Follower> followers_;
  Instant follower_time_;              // when this coordinator was last seen not to lead
  uint32_t highest_worker_count_ = 0;  // of this term
  // Since when a follower would be a better leader.
  Instant fault_time_ = kNoDeadline;
  BackgroundLoop loop_;
};

}  // namespace halograph
