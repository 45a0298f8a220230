// The state that the start and the monitoring of a coordinator's etcd member share.
#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/etcd/member_process.h"
#include "coordinator/etcd/stop_signal.h"
#include "coordinator/etcd/supervisor_peers.h"

namespace halograph {

constexpr Duration kSupervisorWaitInterval = std::chrono::milliseconds(50);
constexpr Duration kSupervisorRequestTimeout = std::chrono::seconds(1);

// The multiplier of a delay or a timeout after `attempt_count` unsuccessful attempts.
int get_backoff_factor(int attempt_count);

// The methods are thread-safe. Only the supervisor's thread uses the members from `process` on.
class SupervisedMember {
 public:
  SupervisedMember(ClusterConfig cluster_config, CoordinatorConfig coordinator,
                   const std::filesystem::path& path);

  bool is_sole_member() const { return cluster.coordinators.size() == 1; }

  std::vector<std::string> get_other_client_urls() const;

  // Null if `members` has none at this coordinator's address.
  const EtcdMember* find_own_member(const std::vector<EtcdMember>& members) const;

  SupervisorStatus get_status();
  // The other supervisors see all changes of one call together.
  void update_status(const std::function<void(SupervisorStatus&)>& change_status);
  // Those of all supervisors that answer, this one included.
  SupervisorStatuses fetch_statuses();

  std::string get_wait_reason();
  void set_wait_reason(const std::string& reason);

  const ClusterConfig cluster;
  const CoordinatorConfig self;
  const MemberDirectory directory;
  HttpClient http_client;
  EtcdClient own_client;
  EtcdClient peer_client;
  StopSignal stop_signal;

  std::optional<MemberProcess> process;
  // Set from the start of a learner to its promotion.
  std::optional<uint64_t> learner_id;
  // Since the member last had a quorum.
  int failed_start_count = 0;
  int stop_count = 0;
  // As of the last stop.
  bool is_learner = false;
  bool is_removed = false;

 private:
  std::mutex mutex_;
  SupervisorStatus status_;
  std::string wait_reason_;
};

}  // namespace halograph
