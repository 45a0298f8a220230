#include "coordinator/etcd/supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "coordinator/etcd/member_maintenance.h"
#include "coordinator/etcd/member_process.h"
#include "coordinator/etcd/stop_signal.h"
#include "coordinator/etcd/supervisor_peers.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWaitInterval = 50ms;
constexpr Duration kMonitorInterval = 200ms;
constexpr Duration kRequestTimeout = 1s;
// A member without a quorum stops, so that logs can be compared: soon if another supervisor waits for that.
constexpr Duration kQuorumTimeoutWithWaitingPeer = 3s;
constexpr Duration kQuorumTimeout = 30s;
constexpr int kMaxBackoffExponent = 4;
constexpr int kFailedStartsOfDamagedDirectory = 3;
constexpr Duration kDamagedDirectoryRetryInterval = 30s;

Instant get_time() { return get_system_runtime().get_time(); }

uint64_t generate_nonzero_id() { return get_system_runtime().generate_random_number() | 1; }

std::vector<std::string> get_other_client_urls(const ClusterConfig& cluster, const std::string& name) {
  std::vector<std::string> urls;
  for (const CoordinatorConfig& coordinator : cluster.coordinators) {
    if (coordinator.name != name) {
      urls.push_back(get_etcd_client_url(coordinator));
    }
  }
  return urls;
}

class Supervisor final : public EtcdSupervisor {
 public:
  Supervisor(ClusterConfig cluster, CoordinatorConfig self, const std::filesystem::path& directory)
      : cluster_(std::move(cluster)),
        self_(std::move(self)),
        directory_(directory),
        http_client_(make_member_client_options(cluster_)),
        own_client_(http_client_, {get_etcd_client_url(self_)}, kRequestTimeout),
        peer_client_(http_client_, get_other_client_urls(cluster_, self_.name), kRequestTimeout) {
    find_etcd_program();
    if (!is_sole_member()) {
      status_server_ = serve_supervisor_status(cluster_, self_, [this] { return get_status(); });
    }
    thread_ = get_system_runtime().start_thread("etcd-supervisor", [this] { supervise_member(); });
  }

  ~Supervisor() override {
    stop_signal_.request_stop();
    http_client_.abort_requests();
  }

  std::string get_wait_reason() override {
    const std::lock_guard lock(mutex_);
    return wait_reason_;
  }

 private:
  bool is_sole_member() const { return cluster_.coordinators.size() == 1; }

  SupervisorStatus get_status() {
    const std::lock_guard lock(mutex_);
    return status_;
  }

  template <typename Value>
  void set_status_field(Value SupervisorStatus::* field, std::type_identity_t<Value> value) {
    const std::lock_guard lock(mutex_);
    status_.*field = std::move(value);
  }

  void set_wait_reason(const std::string& reason) {
    const std::lock_guard lock(mutex_);
    if (reason != std::exchange(wait_reason_, reason) && !reason.empty()) {
      spdlog::info("{}", reason);
    }
  }

  void supervise_member() {
    do {
      try {
        if (is_sole_member() ? start_sole_member() : wait_for_safe_start()) {
          monitor_member();
        }
      } catch (const std::exception& error) {
        set_wait_reason(fmt::format("the etcd member of {} cannot start: {}", self_.name, error.what()));
      }
      set_status_field(&SupervisorStatus::wait_id, 0);
      set_status_field(&SupervisorStatus::invited_wait_id, 0);
      process_.reset();
      learner_id_.reset();
    } while (
        stop_signal_.sleep_for(kWaitInterval * (1 << std::min(failed_start_count_, kMaxBackoffExponent))));
  }

  void start_member(const std::vector<CoordinatorConfig>& initial_members, uint64_t new_cluster_token = 0) {
    process_.emplace(MemberOptions{.credentials_directory = cluster_.credentials_directory,
                                   .data_directory = directory_.get_data_path(),
                                   .coordinator = self_,
                                   .initial_members = initial_members,
                                   .new_cluster_token = new_cluster_token,
                                   .is_sole_member = is_sole_member()});
    set_wait_reason("");
  }

  void discard_directory() {
    directory_.discard_contents();
    set_status_field(&SupervisorStatus::member_ids, {});
    failed_start_count_ = 0;
    is_learner_ = is_removed_ = false;
  }

  void start_empty_member(const std::vector<EtcdMember>& members, uint64_t new_cluster_token = 0) {
    std::vector<CoordinatorConfig> coordinators;
    coordinators.reserve(members.size());
    for (const EtcdMember& member : members) {
      coordinators.push_back(find_coordinator(cluster_, member));
    }
    discard_directory();
    start_member(coordinators, new_cluster_token);
  }

  void start_from_log(const MemberLog& log) {
    const uint64_t new_cluster_token = log.has_data() ? 0 : generate_nonzero_id();
    if (new_cluster_token != 0) {
      spdlog::info("creating an etcd cluster, because no coordinator has data");
      directory_.discard_contents();
      set_status_field(&SupervisorStatus::new_cluster_token, new_cluster_token);
    }
    start_member(cluster_.coordinators, new_cluster_token);
  }

  // Such a directory must not pass for an empty one, from which a new cluster would be created.
  bool is_log_unreadable(const MemberLog& log) const {
    return !log.has_data() && !directory_.read_member_ids().empty();
  }

  bool start_sole_member() {
    const MemberLog log = directory_.read_log();
    if (is_log_unreadable(log)) {
      throw_error(ErrorCode::kCorruption, "the log in {} is unreadable; restore the directory, or empty it",
                  directory_.get_data_path().native());
    }
    start_from_log(log);
    return true;
  }

  // Returns whether the member has started.
  bool wait_for_safe_start() {
    SupervisorStatus status{.wait_id = generate_nonzero_id(),
                            .log = directory_.read_log(),
                            .is_learner = is_learner_,
                            .is_removed = is_removed_,
                            .member_ids = directory_.read_member_ids()};
    status.is_damaged =
        failed_start_count_ >= kFailedStartsOfDamagedDirectory || is_log_unreadable(status.log);
    {
      const std::lock_guard lock(mutex_);
      status_ = status;
    }
    const Instant deadline = status.is_damaged ? get_time() + kDamagedDirectoryRetryInterval : kNoDeadline;
    do {
      const SupervisorStatuses statuses = fetch_statuses();
      if (const CoordinatorConfig* source = find_inviting_coordinator(statuses, status.wait_id)) {
        return accept_invitation(*source, status);
      }
      if (select_restart_source(statuses) == self_.name) {
        return start_as_source(statuses);
      }
      if (const auto members = list_members_without_self(statuses)) {
        join_as_learner(*members);
        return true;
      }
      set_wait_reason(describe_wait(statuses));
    } while (get_time() < deadline && stop_signal_.sleep_for(kWaitInterval));
    failed_start_count_ = 0;
    return false;
  }

  SupervisorStatuses fetch_statuses() {
    SupervisorStatuses statuses;
    for (const CoordinatorConfig& coordinator : cluster_.coordinators) {
      if (coordinator.name == self_.name) {
        statuses[self_.name] = get_status();
      } else if (auto status = fetch_supervisor_status(http_client_, coordinator)) {
        statuses[coordinator.name] = std::move(*status);
      }
    }
    return statuses;
  }

  std::string describe_wait(const SupervisorStatuses& statuses) const {
    std::vector<std::string> missing_names;
    for (const CoordinatorConfig& coordinator : cluster_.coordinators) {
      if (!statuses.contains(coordinator.name)) {
        missing_names.push_back(coordinator.name);
      }
    }
    if (missing_names.empty() &&
        std::ranges::any_of(statuses, [](const auto& entry) { return entry.second.is_damaged; })) {
      return "etcd has no quorum, and cannot start on a coordinator's directory; see the coordinators' logs";
    }
    if (missing_names.empty()) {
      return "etcd has no quorum yet; the coordinators are restarting it from the most advanced log";
    }
    return fmt::format("etcd has no quorum, and waits for {}, which may hold the latest writes",
                       fmt::join(missing_names, " and "));
  }

  const CoordinatorConfig* find_inviting_coordinator(const SupervisorStatuses& statuses, uint64_t wait_id) {
    for (const CoordinatorConfig& coordinator : cluster_.coordinators) {
      const auto entry = statuses.find(coordinator.name);
      if (entry != statuses.end() && entry->second.invited_wait_id == wait_id) {
        return &coordinator;
      }
    }
    return nullptr;
  }

  // Nothing unless the other two members have a quorum.
  std::optional<std::vector<EtcdMember>> list_members_without_self(const SupervisorStatuses& statuses) {
    if (std::ranges::count_if(statuses, [](const auto& entry) { return entry.second.wait_id == 0; }) < 2) {
      return std::nullopt;
    }
    try {
      return peer_client_.list_members();
    } catch (const Error&) {
      return std::nullopt;
    }
  }

  const EtcdMember* find_own_member(const std::vector<EtcdMember>& members) const {
    const auto member = std::ranges::find(members, get_etcd_peer_url(self_), &EtcdMember::peer_url);
    return member != members.end() ? &*member : nullptr;
  }

  void join_as_learner(const std::vector<EtcdMember>& old_members) {
    set_status_field(&SupervisorStatus::wait_id, 0);
    if (const EtcdMember* old_member = find_own_member(old_members)) {
      peer_client_.remove_member(old_member->id);
    }
    // Both other members have committed this change, so they hold all that the directory does.
    const std::vector<EtcdMember> members = peer_client_.add_learner(get_etcd_peer_url(self_));
    // A starting member reads its ID from either of them, so both must have applied the change too.
    for (const std::string& url : get_other_client_urls(cluster_, self_.name)) {
      EtcdClient(http_client_, {url}, kRequestTimeout).list_members();
    }
    spdlog::info("joining etcd as a learner");
    start_empty_member(members);
    learner_id_ = find_own_member(members)->id;
  }

  bool start_as_source(const SupervisorStatuses& statuses) {
    set_status_field(&SupervisorStatus::wait_id, 0);
    start_from_log(statuses.at(self_.name).log);
    const auto get_rank = [](const SupervisorStatus& status) {
      return std::pair(!status.is_removed, status.log.position);
    };
    const SupervisorStatus* partner = nullptr;
    for (const EtcdMember& member : wait_for_log_replay()) {
      const auto entry = statuses.find(find_coordinator(cluster_, member).name);
      if (!member.is_learner && entry != statuses.end() && entry->first != self_.name &&
          (partner == nullptr || get_rank(entry->second) > get_rank(*partner))) {
        partner = &entry->second;
      }
    }
    if (partner != nullptr) {
      set_status_field(&SupervisorStatus::invited_wait_id, partner->wait_id);
    }
    return true;
  }

  // Returns the members once they have stopped changing, or none if the process ends.
  std::vector<EtcdMember> wait_for_log_replay() {
    std::vector<EtcdMember> members;
    while (process_->is_running() && stop_signal_.sleep_for(kWaitInterval)) {
      const std::vector<EtcdMember> previous =
          std::exchange(members, fetch_applied_members(http_client_, self_));
      if (members.size() > 1 && members == previous) {
        return members;
      }
    }
    return {};
  }

  bool accept_invitation(const CoordinatorConfig& source, const SupervisorStatus& status) {
    // The wait ends before the invitation is confirmed, so no later comparison of logs can count on it.
    set_status_field(&SupervisorStatus::wait_id, 0);
    const std::vector<EtcdMember> members = fetch_applied_members(http_client_, source);
    const EtcdMember* member = find_own_member(members);
    const std::optional<SupervisorStatus> source_status = fetch_supervisor_status(http_client_, source);
    if (member == nullptr || !source_status || source_status->invited_wait_id != status.wait_id) {
      return false;
    }
    spdlog::info("restarting etcd from the log of {}", source.name);
    if (member->id == status.log.member_id && !status.log.is_empty() && !status.is_damaged) {
      start_member(cluster_.coordinators);
    } else {
      start_empty_member(members, source_status->new_cluster_token);
    }
    return true;
  }

  // Returns when the member has ended or must be stopped.
  void monitor_member() {
    MemberMaintenance maintenance(cluster_, self_, http_client_);
    Instant quorum_loss_time = kNoDeadline;
    bool has_had_quorum = false;
    while (process_->is_running() && stop_signal_.sleep_for(learner_id_ ? kWaitInterval : kMonitorInterval)) {
      if (check_member(maintenance)) {
        has_had_quorum = true;
        is_learner_ = is_removed_ = false;
        failed_start_count_ = stop_count_ = 0;
        quorum_loss_time = kNoDeadline;
        continue;
      }
      quorum_loss_time = std::min(quorum_loss_time, get_time());
      if (!is_sole_member() && should_stop_member(get_time() - quorum_loss_time)) {
        spdlog::warn("stopping the etcd member, which has no quorum, to compare the coordinators' logs");
        const std::vector<EtcdMember> members = fetch_applied_members(http_client_, self_);
        is_learner_ = find_own_member(members) != nullptr && find_own_member(members)->is_learner;
        ++stop_count_;
        return;
      }
    }
    is_removed_ |= process_->was_removed();
    if (!has_had_quorum && !process_->is_running() && !process_->was_removed()) {
      ++failed_start_count_;
      set_wait_reason(fmt::format("etcd ended during its start; see the log of {}", self_.name));
    }
  }

  // Returns whether the member is a voter with a quorum.
  bool check_member(MemberMaintenance& maintenance) {
    try {
      if (learner_id_ && !promote_learner()) {
        return false;
      }
      const std::vector<EtcdMember> members = own_client_.list_members();
      set_status_field(&SupervisorStatus::invited_wait_id, 0);
      record_members(members);
      maintenance.run_checks(members);
      return true;
    } catch (const Error& error) {
      spdlog::debug("etcd check failed: {}", error.what());
      return false;
    }
  }

  bool promote_learner() {
    // A restart of two members relies on their records to tell whether the third can be a voter.
    const auto has_recorded_learner = [this](const auto& entry) {
      const MemberIds& member_ids = entry.second.member_ids;
      return member_ids.contains(self_.name) && member_ids.at(self_.name) == learner_id_;
    };
    if (std::ranges::count_if(fetch_statuses(), has_recorded_learner) < 2) {
      return false;
    }
    const std::vector<EtcdMember> members = peer_client_.list_members();
    if (const EtcdMember* member = find_own_member(members); member != nullptr && member->is_learner) {
      peer_client_.promote_learner(*learner_id_);
    }
    spdlog::info("the etcd member has caught up and votes");
    learner_id_.reset();
    return true;
  }

  void record_members(const std::vector<EtcdMember>& members) {
    MemberIds member_ids;
    for (const EtcdMember& member : members) {
      member_ids[find_coordinator(cluster_, member).name] = member.id;
    }
    if (member_ids != get_status().member_ids) {
      directory_.write_member_ids(member_ids);
      set_status_field(&SupervisorStatus::member_ids, member_ids);
    }
  }

  bool should_stop_member(Duration time_without_quorum) {
    // A slow machine gets longer after each attempt that reached no quorum.
    const int backoff_factor = 1 << std::min(stop_count_, kMaxBackoffExponent);
    if (time_without_quorum < kQuorumTimeoutWithWaitingPeer * backoff_factor) {
      return false;
    }
    const SupervisorStatuses statuses = fetch_statuses();
    const MemberIds& member_ids = statuses.at(self_.name).member_ids;
    // A running member is trusted and a stopped one is not, so it stops only if the comparison can finish.
    const bool can_compare_logs = std::ranges::all_of(cluster_.coordinators, [&](const auto& coordinator) {
      return statuses.contains(coordinator.name) ||
             (!member_ids.empty() && !member_ids.contains(coordinator.name));
    });
    const bool has_waiting_peer =
        std::ranges::any_of(statuses, [](const auto& entry) { return entry.second.wait_id != 0; });
    return can_compare_logs && (has_waiting_peer || time_without_quorum > kQuorumTimeout * backoff_factor);
  }

  const ClusterConfig cluster_;
  const CoordinatorConfig self_;
  const MemberDirectory directory_;
  HttpClient http_client_;
  EtcdClient own_client_;
  EtcdClient peer_client_;
  StopSignal stop_signal_;

  std::mutex mutex_;
  SupervisorStatus status_;
  std::string wait_reason_;

  // Used by thread_ only.
  std::optional<MemberProcess> process_;
  std::optional<uint64_t> learner_id_;
  int failed_start_count_ = 0;
  int stop_count_ = 0;
  // As of the last stop.
  bool is_learner_ = false;
  bool is_removed_ = false;

  std::unique_ptr<HttpServer> status_server_;
  std::unique_ptr<Thread> thread_;
};

}  // namespace

std::unique_ptr<EtcdSupervisor> start_etcd_supervisor(const ClusterConfig& cluster,
                                                      const CoordinatorConfig& coordinator,
                                                      const std::filesystem::path& directory) {
  return std::make_unique<Supervisor>(cluster, coordinator, directory);
}

}  // namespace halograph
