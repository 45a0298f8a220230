#include "coordinator/etcd/supervised_member.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include "common/backoff.h"
#include "coordinator/etcd/store_position.h"

namespace halograph {
namespace {

constexpr Duration kMaxRequestTimeout = std::chrono::seconds(8);
// Longer than a request that times out at both other members.
constexpr Duration kProgressTimeout = 3 * kMaxRequestTimeout;

}  // namespace

uint64_t generate_nonzero_id() { return get_system_runtime().generate_random_number() | 1; }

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
    record_progress();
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

void SupervisedMember::record_member_ids(const MemberIds& member_ids) {
  if (member_ids != get_status().member_ids) {
    directory.set_learner_mark(false);
    directory.write_member_ids(member_ids);
    update_status([&](SupervisorStatus& status) { status.member_ids = member_ids; });
  }
}

void SupervisedMember::record_quorum() {
  quorum_time = get_system_runtime().get_time();
  invitation_counts.clear();
  const std::lock_guard lock(mutex_);
  unreachable_supervisors_.clear();
}

// The sender's etcd ports may be blocked too, so it counts as absent unless it is one of only two members. A
// supervisor without a record has to trust the sender's, if it reaches nobody else.
std::optional<uint64_t> SupervisedMember::find_required_member_id(const SupervisorRequest& request) const {
  if (has_unreachable_voter && !is_isolated()) {
    return std::nullopt;
  }
  const MemberIds& member_ids =
      status_.member_ids.empty() && is_isolated() ? request.member_ids : status_.member_ids;
  const auto entry = member_ids.find(request.name);
  return member_ids.size() == 2 && entry != member_ids.end() ? std::optional(entry->second) : std::nullopt;
}

std::optional<SupervisorReport> SupervisedMember::handle_status_request(const SupervisorRequest& request) {
  const std::optional<CoordinatorConfig> sender = find_coordinator_config(cluster, request.name);
  if (sender && request.verifies_address) {
    SupervisorReport report{get_status()};
    if (const auto status = fetch_supervisor_status(http_client, cluster, *sender, kAddressCheckTimeout)) {
      report.peer_statuses.emplace(sender->name, *status);
    }
    return report;
  }
  const Instant now = get_system_runtime().get_time();
  const std::lock_guard lock(mutex_);
  if (sender) {
    ReceivedRequest& latest = received_requests_[request.name];
    const bool continues_wait = latest.is_waiting && now - latest.receive_time < kProgressTimeout;
    latest = {request, now, continues_wait ? latest.wait_start_time : now};
  }
  if (now - progress_time_.load() > kProgressTimeout) {
    return std::nullopt;
  }
  const auto own_entry = fetched_statuses_.find(self.name);
  const bool is_same_wait = status_.wait_id != 0 && own_entry != fetched_statuses_.end() &&
                            own_entry->second.wait_id == status_.wait_id;
  SupervisorReport report{status_, is_same_wait ? fetched_statuses_ : SupervisorStatuses()};
  report.is_isolated = is_isolated();
  const auto entry = unreachable_supervisors_.find(request.name);
  const std::optional<uint64_t> member_id = find_required_member_id(request);
  if (entry == unreachable_supervisors_.end() || entry->second.status_nonce == 0 || !member_id) {
    return report;
  }
  // No address vouches for the sender, which may be a machine that was replaced.
  if (request.status_nonce == entry->second.status_nonce && member_id == request.status.log.member_id) {
    entry->second = {.status = request.status};
  }
  report.status_nonce = entry->second.status_nonce;
  return report;
}

std::optional<SupervisorReport> SupervisedMember::fetch_status_of(const CoordinatorConfig& other,
                                                                  Duration timeout, bool has_quorum) {
  record_progress();
  std::unique_lock lock(mutex_);
  if (const auto entry = unreachable_supervisors_.find(other.name); entry != unreachable_supervisors_.end()) {
    entry->second = {.status_nonce = generate_nonzero_id()};
  }
  SupervisorRequest request{self.name, status_.wait_id != 0, has_quorum, status_.member_ids};
  request.lacks_voters = request.is_waiting && lacks_voters;
  lock.unlock();
  std::optional<SupervisorReport> report =
      fetch_supervisor_status(http_client, cluster, other, timeout, request);
  // It would neither learn of a restart nor commit, so the other two restart without it.
  if (report && report->is_isolated && std::ranges::any_of(fetched_statuses_, [&](const auto& entry) {
        return entry.first != self.name && entry.first != other.name;
      })) {
    lock.lock();
    unreachable_supervisors_.erase(other.name);
    return std::nullopt;
  }
  if (report && report->status_nonce != 0) {
    request.status_nonce = report->status_nonce;
    request.status = get_status();
    fetch_supervisor_status(http_client, cluster, other, kPeerRequestTimeout, request);
    status_send_times[other.name] = get_system_runtime().get_time();
  }
  const Instant deadline = get_system_runtime().get_time() + kPeerRequestTimeout;
  while (!report && may_send_status(other.name) && get_system_runtime().get_time() < deadline &&
         stop_signal.sleep_for(kSupervisorWaitInterval)) {
  }
  lock.lock();
  if (report) {
    unreachable_supervisors_.erase(other.name);
    return report;
  }
  UnreachableSupervisor& supervisor = unreachable_supervisors_[other.name];
  supervisor.status_nonce = 0;
  return supervisor.status ? std::optional(SupervisorReport{*supervisor.status}) : std::nullopt;
}

// A firewall that rejects connections leaves no time for an answer.
bool SupervisedMember::may_send_status(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto supervisor = unreachable_supervisors_.find(name);
  const auto request = received_requests_.find(name);
  return supervisor != unreachable_supervisors_.end() && supervisor->second.status_nonce != 0 &&
         request != received_requests_.end() && find_required_member_id(request->second) &&
         !request->second.has_quorum &&
         get_system_runtime().get_time() - request->second.receive_time < kPeerRequestTimeout;
}

std::optional<SupervisorRequest> SupervisedMember::find_recent_request(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto entry = received_requests_.find(name);
  if (entry == received_requests_.end() ||
      get_system_runtime().get_time() - entry->second.receive_time > 2 * kMaxRequestTimeout) {
    return std::nullopt;
  }
  return static_cast<const SupervisorRequest&>(entry->second);
}

Duration SupervisedMember::get_status_timeout(const std::string& name) {
  const bool has_quorum = find_recent_request(name).value_or(SupervisorRequest{}).has_quorum;
  const std::lock_guard lock(mutex_);
  const auto entry = unreachable_supervisors_.find(name);
  return has_quorum || (entry != unreachable_supervisors_.end() && entry->second.status)
             ? kPeerRequestTimeout
             : get_request_timeout();
}

bool SupervisedMember::has_waiting_member(Duration duration) {
  const Instant now = get_system_runtime().get_time();
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(received_requests_, [&](const auto& entry) {
    const ReceivedRequest& request = entry.second;
    return request.is_waiting && status_.member_ids.contains(entry.first) &&
           now - request.receive_time < kProgressTimeout &&
           request.receive_time - request.wait_start_time >= duration;
  });
}

SupervisorStatuses SupervisedMember::fetch_statuses() {
  std::vector<CoordinatorConfig> coordinators = list_coordinators(cluster);
  std::ranges::stable_partition(coordinators,
                                [&](const auto& other) { return fetched_statuses_.contains(other.name); });
  SupervisorStatuses statuses = {{self.name, get_status()}};
  SupervisorStatuses relayed_statuses;
  for (const CoordinatorConfig& other : coordinators) {
    const Duration timeout =
        relayed_statuses.contains(other.name) ? kPeerRequestTimeout : get_status_timeout(other.name);
    if (auto report = other.name == self.name ? std::nullopt : fetch_status_of(other, timeout)) {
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

bool SupervisedMember::may_omit_third(Instant now) const {
  return std::max(third_absence_time_, quorum_time) <= now - removal_timeout / 2;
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
