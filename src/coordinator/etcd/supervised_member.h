// The state that the start and the monitoring of a coordinator's etcd member share.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/etcd/member_process.h"
#include "coordinator/etcd/stop_signal.h"
#include "coordinator/etcd/supervisor_peers.h"

namespace halograph {

constexpr Duration kSupervisorWaitInterval = std::chrono::milliseconds(50);
constexpr Duration kAddressCheckTimeout = std::chrono::seconds(2);

uint64_t generate_nonzero_id();

// A delay or a timeout after `attempt_count` unsuccessful attempts.
Duration extend_duration(Duration duration, int attempt_count);

// The wait reason of a member without a quorum. Empty if every coordinator is in `statuses`.
std::string describe_missing_coordinators(const ClusterConfig& cluster, const SupervisorStatuses& statuses);

// Other threads may call handle_status_request and get_wait_reason, and abort the requests and sleeps.
class SupervisedMember {
 public:
  SupervisedMember(ClusterConfig cluster_config, CoordinatorConfig coordinator,
                   const std::filesystem::path& path, Duration peer_removal_timeout);

  bool is_sole_member() const { return cluster.coordinators.size() == 1; }

  // A request that times out loses its connection, and on an overloaded machine the next TLS handshake alone
  // may take longer than a second. So the timeout grows with the time since quorum_time.
  Duration get_request_timeout() const;

  std::vector<std::string> get_other_client_urls() const;
  EtcdClient make_client(std::vector<std::string> urls) {
    record_progress();
    return {http_client, std::move(urls), get_request_timeout()};
  }
  EtcdClient make_peer_client() { return make_client(get_other_client_urls()); }
  std::vector<EtcdMember> fetch_members_of(const CoordinatorConfig& coordinator) {
    return fetch_applied_members(http_client, coordinator, get_request_timeout());
  }

  // Whether the database of each other member that answers matches its checksum.
  std::vector<bool> verify_other_databases();

  // Null if `members` has none at this coordinator's address.
  const EtcdMember* find_own_member(const std::vector<EtcdMember>& members) const;

  SupervisorStatus get_status();
  // Nothing while the supervisor is blocked, as by its disk, so that the others restart etcd without it.
  std::optional<SupervisorReport> handle_status_request(const SupervisorRequest& request);
  // Each iteration and request of the supervisor calls it.
  void record_progress() { progress_time_ = get_system_runtime().get_time(); }
  // The other supervisors see all changes of one call together.
  void update_status(const std::function<void(SupervisorStatus&)>& change_status);
  // Stores them in the directory and in the status, unless they are there.
  void record_member_ids(const MemberIds& member_ids);
  void record_quorum();
  // Also tells `other` the coordinators' addresses, and the members that this supervisor has recorded.
  // A supervisor whose port is unreachable answers with a request of its own. Either way, the status was read
  // during this call. An isolated supervisor counts as absent while the third answers.
  std::optional<SupervisorReport> fetch_status_of(const CoordinatorConfig& other, Duration timeout,
                                                  bool has_quorum = false);
  // The latest request of that coordinator's supervisor, unless it is old.
  std::optional<SupervisorRequest> find_recent_request(const std::string& name);
  // Short for a supervisor whose own requests stand for its replies.
  Duration get_status_timeout(const std::string& name);
  // Whether a coordinator that is recorded as a member has been waiting for `duration`, by its requests.
  bool has_waiting_member(Duration duration);
  // Those of all supervisors that answer, this one included, and any that one of them relays.
  SupervisorStatuses fetch_statuses();
  // Whether only one other supervisor has answered for half of removal_timeout without a quorum. The third
  // gets that time, because a restart of all three loses no commit.
  bool may_omit_third(Instant now) const;

  std::string get_wait_reason();
  void set_wait_reason(const std::string& reason);

  const ClusterConfig cluster;
  const CoordinatorConfig self;
  const MemberDirectory directory;
  const Duration removal_timeout;
  std::atomic<uint64_t> cluster_restart_count = 0;
  HttpClient http_client;
  StopSignal stop_signal;

  std::optional<MemberProcess> process;
  // Set from the start of a learner to its promotion.
  std::optional<uint64_t> learner_id;
  // When the member last had a quorum, and what has happened since.
  Instant quorum_time = get_system_runtime().get_time();
  int failed_start_count = 0;
  int stop_count = 0;
  std::map<std::string, int> invitation_counts;  // by peer
  // The other of two voters has given a quorum, but accepted no connection, while the third waited.
  std::atomic<bool> has_unreachable_voter = false;
  bool lacks_voters = false;  // as in SupervisorRequest, of the latest attempt to join
  // As of the last stop.
  bool is_learner = false;
  bool is_removed = false;
  bool has_damaged_database = false;
  bool has_diverged = false;
  // When this supervisor last sent its status to one that cannot reach it, by that one's name.
  std::map<std::string, Instant> status_send_times;

 private:
  struct ReceivedRequest : SupervisorRequest {
    Instant receive_time;
    Instant wait_start_time;
  };

  // Of a supervisor whose port did not answer the latest request.
  struct UnreachableSupervisor {
    uint64_t status_nonce = 0;               // while fetch_status_of runs
    std::optional<SupervisorStatus> status;  // the answer to the latest nonce
  };

  bool may_send_status(const std::string& name);
  // These two need mutex_.
  bool is_isolated() const { return unreachable_supervisors_.size() == 2; }
  // The member whose log the sender of `request` must have for its own status to count, or nothing.
  std::optional<uint64_t> find_required_member_id(const SupervisorRequest& request) const;

  std::atomic<Instant> progress_time_ = get_system_runtime().get_time();
  Instant third_absence_time_ = kNoDeadline;
  std::mutex mutex_;
  SupervisorStatus status_;
  SupervisorStatuses fetched_statuses_;  // by the latest fetch_statuses, without relayed ones
  std::map<std::string, ReceivedRequest> received_requests_;  // the latest of each supervisor
  std::map<std::string, UnreachableSupervisor> unreachable_supervisors_;
  std::string wait_reason_;
};

}  // namespace halograph
