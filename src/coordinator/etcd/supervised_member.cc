#include "coordinator/etcd/supervised_member.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include "common/backoff.h"
#include "coordinator/etcd/store_position.h"

namespace halograph {

Duration extend_duration(Duration duration, int attempt_count) {
  return compute_backoff(duration, 16 * duration, attempt_count);
}

std::string describe_missing_coordinators(const ClusterConfig& cluster, const SupervisorStatuses& statuses) {
  std::vector<std::string> names;
  for (const CoordinatorConfig& coordinator : list_coordinators(cluster)) {
    if (!statuses.contains(coordinator.name)) {
      names.push_back(coordinator.name);
    }
  }
  return names.empty() ? ""
                       : fmt::format("etcd has no quorum, and waits for {}, which may hold the latest writes",
                                     fmt::join(names, " and "));
}

SupervisedMember::SupervisedMember(ClusterConfig cluster_config, CoordinatorConfig coordinator,
                                   const std::filesystem::path& path, Duration peer_removal_timeout)
    : cluster(std::move(cluster_config)),
      self(std::move(coordinator)),
      directory(path),
      removal_timeout(peer_removal_timeout),
      http_client(make_member_client_options(cluster)) {}

Duration SupervisedMember::get_request_timeout() const {
  constexpr Duration kMaxRequestTimeout = std::chrono::seconds(8);
  return std::clamp((get_system_runtime().get_time() - quorum_time) / 2, kPeerRequestTimeout,
                    kMaxRequestTimeout);
}

std::vector<std::string> SupervisedMember::get_other_client_urls() const {
  std::vector<std::string> urls;
  for (const CoordinatorConfig& coordinator : list_coordinators(cluster)) {
    if (coordinator.name != self.name) {
      urls.push_back(get_etcd_client_url(coordinator));
    }
  }
  return urls;
}

std::vector<bool> SupervisedMember::verify_other_databases() {
  std::vector<bool> results;
  for (const CoordinatorConfig& coordinator : list_coordinators(cluster)) {
    if (coordinator.name == self.name) {
      continue;
    }
    if (const std::optional<MemberData> data = read_member_data(http_client, cluster, coordinator)) {
      results.push_back(data->is_intact);
    }
  }
  return results;
}

const EtcdMember* SupervisedMember::find_own_member(const std::vector<EtcdMember>& members) const {
  const auto member = std::ranges::find(members, get_etcd_peer_url(self), &EtcdMember::peer_url);
  return member != members.end() ? &*member : nullptr;
}

SupervisorStatus SupervisedMember::get_status() {
  const std::lock_guard lock(mutex_);
  return status_;
}

void SupervisedMember::update_status(const std::function<void(SupervisorStatus&)>& change_status) {
  const std::lock_guard lock(mutex_);
  change_status(status_);
}

SupervisorReport SupervisedMember::get_report() {
  const std::lock_guard lock(mutex_);
  const auto own_entry = fetched_statuses_.find(self.name);
  const bool is_same_wait = status_.wait_id != 0 && own_entry != fetched_statuses_.end() &&
                            own_entry->second.wait_id == status_.wait_id;
  return {status_, is_same_wait ? fetched_statuses_ : SupervisorStatuses()};
}

SupervisorStatuses SupervisedMember::fetch_statuses() {
  std::vector<CoordinatorConfig> coordinators = list_coordinators(cluster);
  std::ranges::stable_partition(coordinators,
                                [&](const auto& other) { return fetched_statuses_.contains(other.name); });
  SupervisorStatuses statuses = {{self.name, get_status()}};
  SupervisorStatuses relayed_statuses;
  for (const CoordinatorConfig& other : coordinators) {
    const Duration timeout =
        relayed_statuses.contains(other.name) ? kPeerRequestTimeout : get_request_timeout();
    if (auto report = other.name == self.name
                          ? std::nullopt
                          : fetch_supervisor_status(http_client, cluster, other, timeout)) {
      relayed_statuses.merge(report->peer_statuses);
      statuses.emplace(other.name, *report);
    }
  }
  {
    const std::lock_guard lock(mutex_);
    fetched_statuses_ = statuses;
  }
  for (auto& [name, status] : relayed_statuses) {
    status.is_relayed = true;
  }
  statuses.merge(relayed_statuses);
  third_absence_time_ =
      statuses.size() == 2 ? std::min(third_absence_time_, get_system_runtime().get_time()) : kNoDeadline;
  return statuses;
}

bool SupervisedMember::may_omit_third() const {
  return std::max(third_absence_time_, quorum_time) <= get_system_runtime().get_time() - removal_timeout / 2;
}

std::string SupervisedMember::get_wait_reason() {
  const std::lock_guard lock(mutex_);
  return wait_reason_;
}

void SupervisedMember::set_wait_reason(const std::string& reason) {
  const std::lock_guard lock(mutex_);
  if (reason != std::exchange(wait_reason_, reason) && !reason.empty()) {
    spdlog::info("{}", reason);
  }
}

}  // namespace halograph
