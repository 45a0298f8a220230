// Ends the term of a leader that fewer workers reach than reach a follower.
//
// Such a leader may still connect out, and so renew its lease. It cannot tell unreachable workers from ones
// that are down, for which no other leader would do better. So it asks the followers how many workers reach
// them. See journal/leader.md.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "common/background_loop.h"
#include "coordinator/interfaces/coordinator_environment.h"
#include "net/connection_inbox.h"

namespace halograph {

// When each worker last reached this coordinator. Thread-safe; no method blocks.
class WorkerContacts {
 public:
  WorkerContacts(Runtime& runtime, Duration failure_timeout)
      : runtime_(runtime), window_(failure_timeout / 2) {}

  void record_heartbeat(const std::string& worker);

  // Of the workers heard in the last half of a failure timeout.
  uint32_t count_workers();

 private:
  Runtime& runtime_;
  const Duration window_;
  std::mutex mutex_;
  std::map<std::string, Instant> heartbeat_times_;
};

// Works on its own thread until it is destroyed. The arguments must outlive it.
class ReachabilityMonitor {
 public:
  ReachabilityMonitor(const ClusterConfig& cluster, const CoordinatorEnvironment& environment,
                      WorkerContacts& contacts);
  ~ReachabilityMonitor();

 private:
  struct Follower {
    std::shared_ptr<Connection> connection;
    // Of its latest answer, or of the connection's start.
    Instant activity_time;
    uint32_t worker_count = 0;
  };

  Instant check_reachability();
  void receive_answers();
  // Returns the highest worker_count of a follower's latest answer.
  uint32_t query_followers(const std::string& own_name);
  void disconnect_followers();

  const ClusterConfig& cluster_;
  const CoordinatorEnvironment& environment_;
  WorkerContacts& contacts_;
  const Duration failure_timeout_;
  const std::shared_ptr<ConnectionInbox> inbox_ = std::make_shared<ConnectionInbox>([] {});
  std::map<std::string, Follower> followers_;
  Instant follower_time_;  // when this coordinator was last seen not to lead
  // Since when a follower has heard more workers than this leader.
  Instant minority_time_ = kNoDeadline;
  BackgroundLoop loop_;
};

}  // namespace halograph
