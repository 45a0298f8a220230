#include "coordinator/etcd/member_startup.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/coordinator_registry.h"
#include "coordinator/etcd/member_divergence.h"
#include "coordinator/etcd/member_maintenance.h"

namespace halograph {
namespace {

constexpr int kFailedStartsOfDamagedDirectory = 3;
constexpr Duration kDamagedDirectoryRetryInterval = std::chrono::seconds(30);
// Reached if the source has recorded no members and another directory is an old copy.
constexpr Duration kLogReplayTimeout = std::chrono::seconds(60);
constexpr Duration kInvitationTimeout = std::chrono::seconds(15);
constexpr Duration kWriteProbeInterval = std::chrono::seconds(5);

void end_wait(SupervisedMember& member, bool is_source = false) {
  member.update_status([&](SupervisorStatus& status) {
    status.wait_id = 0;
    status.is_source = is_source;
  });
}

void start_process(SupervisedMember& member, const std::vector<CoordinatorConfig>& initial_members,
                   uint64_t new_cluster_token = 0) {
  member.process.emplace(MemberOptions{.credentials_directory = member.cluster.credentials_directory,
                                       .data_directory = member.directory.get_data_path(),
                                       .coordinator = member.self,
                                       .initial_members = initial_members,
                                       .new_cluster_token = new_cluster_token,
                                       .is_sole_member = member.is_sole_member()});
  member.set_wait_reason("");
}

void discard_directory(SupervisedMember& member, bool is_learner = false) {
  member.directory.set_learner_mark(is_learner);
  member.directory.discard_contents();
  member.update_status([&](SupervisorStatus& status) {
    status.member_ids.clear();
    status.is_rebuilt = member.has_diverged;
  });
  member.failed_start_count = 0;
  member.is_learner = member.is_removed = member.has_damaged_database = member.has_diverged = false;
}

void join_with_empty_directory(SupervisedMember& member, const std::vector<EtcdMember>& members) {
  std::vector<CoordinatorConfig> coordinators;
  coordinators.reserve(members.size());
  for (const EtcdMember& other : members) {
    coordinators.push_back(find_coordinator(member.cluster, other));
  }
  discard_directory(member, member.find_own_member(members)->is_learner);
  start_process(member, coordinators);
}

// No member has acknowledged anything, so all of them start as voters.
void create_cluster(SupervisedMember& member, const SupervisorStatuses& statuses) {
  spdlog::info("creating an etcd cluster, because no coordinator has data");
  const uint64_t token = generate_nonzero_id();
  member.directory.discard_contents();
  member.update_status([&](SupervisorStatus& status) {
    status.wait_id = 0;
    status.new_cluster_token = token;
    for (const auto& [name, other] : statuses) {
      status.invited_wait_ids.insert(other.wait_id);
    }
  });
  start_process(member, list_coordinators(member.cluster), token);
}

// Such a directory must not pass for an empty one, from which a new cluster would be created.
bool is_log_unreadable(const SupervisedMember& member, const MemberLog& log) {
  return !log.has_data() && !member.directory.read_member_ids().empty();
}

void start_sole_member(SupervisedMember& member) {
  const MemberLog log = member.directory.read_log();
  if (is_log_unreadable(member, log)) {
    throw_error(ErrorCode::kCorruption, "the log in {} is unreadable; restore the directory, or empty it",
                member.directory.get_data_path().native());
  }
  if (member.has_damaged_database) {
    throw_error(
        ErrorCode::kCorruption,
        "the database in {} fails its checksum; stop the coordinator, and restore or empty the directory",
        member.directory.get_data_path().native());
  }
  log.has_data() ? start_process(member, list_coordinators(member.cluster)) : create_cluster(member, {});
}

std::string describe_wait(const ClusterConfig& cluster, const SupervisorStatuses& statuses) {
  if (std::string reason = describe_missing_coordinators(cluster, statuses); !reason.empty()) {
    return reason;
  }
  return std::ranges::any_of(statuses, [](const auto& entry) { return entry.second.is_damaged; })
             ? "etcd has no quorum, and cannot start on a coordinator's directory; see the coordinators' logs"
             : "etcd has no quorum yet; the coordinators are restarting it from the most advanced log";
}

std::optional<CoordinatorConfig> find_restart_source_for_wait(const ClusterConfig& cluster,
                                                              const SupervisorStatuses& statuses,
                                                              uint64_t wait_id) {
  for (const CoordinatorConfig& coordinator : list_coordinators(cluster)) {
    const auto entry = statuses.find(coordinator.name);
    if (entry != statuses.end() && entry->second.invited_wait_ids.contains(wait_id)) {
      return coordinator;
    }
  }
  return std::nullopt;
}

// Nothing unless the other two members have a quorum. While their databases differ, this
// directory may be the second intact copy, and a learner could receive the damage in a snapshot.
std::optional<std::vector<EtcdMember>> list_members_without_self(SupervisedMember& member,
                                                                 const SupervisorStatuses& statuses) {
  const auto is_running = [&](const CoordinatorConfig& other) {
    if (statuses.contains(other.name)) {
      return statuses.at(other.name).wait_id == 0;
    }
    // Only its supervisor's port may be unreachable.
    const std::optional<SupervisorRequest> request = member.find_recent_request(other.name);
    return request && request->has_quorum;
  };
  if (std::ranges::count_if(list_coordinators(member.cluster), is_running) < 2) {
    return std::nullopt;
  }
  try {
    const std::vector<EtcdMember> members = member.make_peer_client().list_members();
    const std::vector<std::string> urls = member.get_other_client_urls();
    if (have_members_diverged(member, urls[0], urls[1])) {
      return std::nullopt;
    }
    const std::vector<bool> are_intact = member.verify_other_databases();
    return are_intact.size() == 2 && are_intact[0] == are_intact[1] ? std::optional(members) : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

// A replaced machine may resolve its host name to itself, while the others resolve it to its successor.
bool do_others_reach_another_process(SupervisedMember& member) {
  return std::ranges::any_of(list_coordinators(member.cluster), [&](const CoordinatorConfig& other) {
    if (other.name == member.self.name) {
      return false;
    }
    member.record_progress();
    const std::optional<SupervisorReport> report = fetch_supervisor_status(
        member.http_client, member.cluster, other, kAddressCheckTimeout + member.get_request_timeout(),
        {.name = member.self.name, .verifies_address = true});
    return report && report->wait_id == 0 && report->peer_statuses.contains(member.self.name) &&
           report->peer_statuses.at(member.self.name).wait_id != member.get_status().wait_id;
  });
}

// A coordinator whose machine was replaced must not remove or duplicate the member of its successor.
void require_current_coordinator(SupervisedMember& member, const std::vector<EtcdMember>& members) {
  for (const EtcdMember& other : members) {
    // This also throws if the cluster file is outdated.
    if (is_member_replaced(member.cluster, other)) {
      throw_error(ErrorCode::kUnavailable, "the replaced member at {} is not removed yet", other.peer_url);
    }
  }
  if (is_coordinator_replaced(member.cluster, member.self)) {
    throw_error(ErrorCode::kConflict, "{} was replaced", member.self.name);
  }
  const std::optional<SupervisorStatus> status =
      fetch_supervisor_status(member.http_client, member.cluster, member.self, member.get_request_timeout());
  if ((status && status->wait_id != member.get_status().wait_id) ||
      (member.find_own_member(members) != nullptr && do_others_reach_another_process(member))) {
    throw_error(ErrorCode::kConflict, "another process is {} at host={}; stop this one", member.self.name,
                member.self.host);
  }
  // The replaced machine may have been given the new cluster file.
  if (!status && std::ranges::count(get_coordinator_table(member.cluster).replaced_coordinators,
                                    member.self.name, &CoordinatorConfig::name) > 0) {
    throw_error(ErrorCode::kUnavailable, "this process does not answer at host={}, the new address of {}",
                member.self.host, member.self.name);
  }
}

void join_as_learner(SupervisedMember& member, const std::vector<EtcdMember>& old_members) {
  require_current_coordinator(member, old_members);
  end_wait(member);
  if (const EtcdMember* old_member = member.find_own_member(old_members)) {
    member.make_peer_client().remove_member(old_member->id);
  }
  // Both other members have committed this change, so they hold all that the directory does.
  const std::vector<EtcdMember> members =
      member.make_peer_client().add_learner(get_etcd_peer_url(member.self));
  // A starting member reads its ID from either of them, so both must have applied the change too.
  for (const std::string& url : member.get_other_client_urls()) {
    member.make_client({url}).list_members();
  }
  spdlog::info("joining etcd as a learner");
  join_with_empty_directory(member, members);
  member.learner_id = member.find_own_member(members)->id;
}

// Whether `applied_member` is a voter whose ID contradicts the recorded one or that of its coordinator's log,
// and equals neither.
bool is_outdated_voter(const SupervisedMember& member, const SupervisorStatuses& statuses,
                       const EtcdMember& applied_member) {
  const MemberIds& recorded_ids = statuses.at(member.self.name).member_ids;
  // Another coordinator may have moved to the address of a recorded member.
  if (applied_member.is_learner ||
      std::ranges::count(recorded_ids, applied_member.id, &MemberIds::value_type::second) > 0) {
    return false;
  }
  const std::string& name = find_coordinator(member.cluster, applied_member).name;
  std::set<uint64_t> known_ids;
  if (recorded_ids.contains(name)) {
    known_ids.insert(recorded_ids.at(name));
  }
  if (statuses.contains(name) && !statuses.at(name).log.is_empty()) {
    known_ids.insert(statuses.at(name).log.member_id);
  }
  return !known_ids.empty() && !known_ids.contains(applied_member.id);
}

// Returns the members once they are current and have stopped changing, or none if the process ends. etcd
// lists earlier members during the replay, and a peer that is listed with another ID discards its
// directory.
std::vector<EtcdMember> replay_log(SupervisedMember& member,
                                   const std::function<bool(const EtcdMember&)>& is_outdated) {
  Runtime& runtime = get_system_runtime();
  const Instant deadline = runtime.get_time() + kLogReplayTimeout;
  start_process(member, list_coordinators(member.cluster));
  std::vector<EtcdMember> members;
  while (member.process->is_running() && member.stop_signal.sleep_for(kSupervisorWaitInterval)) {
    // A member that never answers is blocked, as by its disk.
    if (runtime.get_time() < deadline) {
      member.record_progress();
    }
    const std::vector<EtcdMember> previous = std::exchange(members, member.fetch_members_of(member.self));
    if (members.size() <= 1 || members != previous) {
      continue;
    }
    if (std::ranges::none_of(members, is_outdated)) {
      return members;
    }
    if (runtime.get_time() >= deadline) {
      spdlog::warn("etcd still lists outdated members at the timeout of its log's replay");
      return members;
    }
  }
  return {};
}

// Returns the end of `statuses` if no other coordinator waits.
SupervisorStatuses::iterator select_restart_peer(SupervisedMember& member, SupervisorStatuses& statuses,
                                                 const std::vector<EtcdMember>& members) {
  const uint64_t own_id = statuses.at(member.self.name).log.member_id;
  const bool has_moved = std::ranges::any_of(members, [&](const EtcdMember& other) {
    return other.id == own_id && other.peer_url != get_etcd_peer_url(member.self);
  });
  for (const EtcdMember& other : members) {
    // A learner may be a replacement whose address this coordinator has not read yet.
    const auto entry =
        other.is_learner ? statuses.end() : statuses.find(find_coordinator(member.cluster, other).name);
    if (entry == statuses.end() || has_moved || is_member_replaced(member.cluster, other)) {
      continue;
    }
    SupervisorStatus& status = entry->second;
    // Such a peer would discard its directory, perhaps only because these members are outdated.
    if (status.log.member_id != other.id) {
      status.log = {};
    }
    // etcd does not flush a commit index alone, so each restart would commit that removal again.
    status.is_voter = !status.is_removed || status.log.member_id != other.id;
  }
  auto peer = statuses.end();
  for (auto entry = statuses.begin(); entry != statuses.end(); ++entry) {
    entry->second.invitation_count = member.invitation_counts[entry->first];
    if (entry->first != member.self.name && entry->second.wait_id != 0 &&
        (peer == statuses.end() || is_preferred_restart_peer(entry->second, peer->second))) {
      peer = entry;
    }
  }
  return peer;
}

// Makes the source and a new member at `peer` the only voters, which etcd could do only with a quorum. Every
// quorum still needs two coordinators, and each runs one member, so the removed voters cannot have another.
// Returns false if that is not possible, or if the peer has stopped waiting.
bool replace_other_members(SupervisedMember& member, const SupervisorStatuses& statuses,
                           const std::vector<EtcdMember>& members, const CoordinatorConfig& peer) {
  const EtcdMember own_member{statuses.at(member.self.name).log.member_id, get_etcd_peer_url(member.self)};
  const auto entry = std::ranges::find(members, own_member.id, &EtcdMember::id);
  if (entry == members.end() || entry->is_learner ||
      member.fetch_status_of(peer, member.get_status_timeout(peer.name))
              .value_or(SupervisorReport{})
              .wait_id != statuses.at(peer.name).wait_id) {
    return false;
  }
  if (!is_etcd_3_4_or_3_5()) {
    spdlog::error(
        "cannot replace the other etcd members, because {} is not etcd 3.4 or 3.5, whose logs the supervisor "
        "can "
        "write; see \"Versions of etcd\" in docs/operations/etcd.md",
        find_etcd_program().native());
    return false;
  }
  spdlog::warn("replacing the other etcd members with one on {}, because they give this one no quorum",
               peer.name);
  member.process.reset();
  const EtcdMember new_member{generate_nonzero_id(), get_etcd_peer_url(peer)};
  replace_log_members(member.directory.get_data_path(), members, own_member, new_member);
  member.record_member_ids({{member.self.name, own_member.id}, {peer.name, new_member.id}});
  ++member.cluster_restart_count;
  const auto is_outdated = [&](const EtcdMember& other) {
    return other != own_member && other != new_member;
  };
  return !replay_log(member, is_outdated).empty();
}

// A peer that cannot reach this supervisor's port reads and confirms the invitation through its requests.
void send_invitation(SupervisedMember& member, const CoordinatorConfig& peer) {
  Runtime& runtime = get_system_runtime();
  const Instant deadline = runtime.get_time() + kInvitationTimeout;
  if (!member.status_send_times.contains(peer.name)) {
    return;
  }
  Instant& send_time = member.status_send_times[peer.name] = runtime.get_time();
  while (runtime.get_time() < std::min(deadline, send_time + 3 * kPeerRequestTimeout) &&
         member.stop_signal.sleep_for(kSupervisorWaitInterval)) {
    member.fetch_status_of(peer, kPeerRequestTimeout);
  }
}

void start_as_source(SupervisedMember& member, SupervisorStatuses statuses) {
  end_wait(member, /*is_source=*/true);
  ++member.cluster_restart_count;
  const std::vector<EtcdMember> members =
      replay_log(member, [&](const EtcdMember& other) { return is_outdated_voter(member, statuses, other); });
  const auto entry = select_restart_peer(member, statuses, members);
  if (entry == statuses.end()) {
    return;
  }
  const CoordinatorConfig peer = get_coordinator_config(member.cluster, entry->first);
  if (entry->second.is_voter || replace_other_members(member, statuses, members, peer)) {
    member.update_status(
        [&](SupervisorStatus& status) { status.invited_wait_ids = {entry->second.wait_id}; });
    ++member.invitation_counts[peer.name];
    send_invitation(member, peer);
  }
}

bool start_as_restart_peer(SupervisedMember& member, const CoordinatorConfig& source,
                           const SupervisorStatus& status) {
  // The wait ends before the invitation is confirmed, so no later comparison of logs can count on it.
  end_wait(member);
  const std::vector<EtcdMember> members = member.fetch_members_of(source);
  const std::optional<SupervisorStatus> source_status =
      member.fetch_status_of(source, member.get_status_timeout(source.name));
  if (!source_status || !source_status->invited_wait_ids.contains(status.wait_id)) {
    return false;
  }
  if (source_status->new_cluster_token != 0) {
    spdlog::info("creating an etcd cluster with {}", source.name);
    discard_directory(member);
    start_process(member, list_coordinators(member.cluster), source_status->new_cluster_token);
    return true;
  }
  const EtcdMember* own_member = member.find_own_member(members);
  if (own_member == nullptr) {
    return false;
  }
  ++member.cluster_restart_count;
  spdlog::info("restarting etcd from the log of {}", source.name);
  if (!status.log.is_empty() && !status.is_damaged && own_member->id == status.log.member_id) {
    start_process(member, list_coordinators(member.cluster));
  } else {
    join_with_empty_directory(member, members);
  }
  return true;
}

// A source that nobody reaches would still connect to the member with which the others restart without it,
// and then be needed for every commit.
bool can_deliver_invitation(SupervisedMember& member) {
  return !member.status_send_times.empty() ||
         std::ranges::any_of(member.cluster.coordinators, [&](const CoordinatorConfig& other) {
           return member.find_recent_request(other.name).has_value();
         });
}

SupervisorStatus begin_wait(SupervisedMember& member) {
  SupervisorStatus status{
      .wait_id = generate_nonzero_id(),
      .log = member.directory.read_log(),
      .is_learner = member.is_learner,
      .is_removed = member.is_removed,
      .member_ids = member.directory.read_member_ids(),
      .has_failed_start = member.failed_start_count > 0 || member.directory.is_disk_full()};
  status.is_learner |= status.log.is_empty() && member.directory.has_learner_mark();
  status.is_damaged = member.has_damaged_database || member.has_diverged ||
                      member.failed_start_count >= kFailedStartsOfDamagedDirectory ||
                      is_log_unreadable(member, status.log);
  member.update_status([&](SupervisorStatus& published_status) { published_status = status; });
  return status;
}

}  // namespace

bool start_member_safely(SupervisedMember& member) {
  if (member.is_sole_member()) {
    start_sole_member(member);
    return true;
  }
  Runtime& runtime = get_system_runtime();
  member.status_send_times.clear();
  const SupervisorStatus status = begin_wait(member);
  const Instant deadline =
      status.is_damaged ? runtime.get_time() + kDamagedDirectoryRetryInterval : kNoDeadline;
  do {
    const SupervisorStatuses statuses = member.fetch_statuses();
    member.lacks_voters = false;
    if (const auto source = find_restart_source_for_wait(member.cluster, statuses, status.wait_id)) {
      return start_as_restart_peer(member, *source, status);
    }
    if (select_restart_source(statuses, member.may_omit_third(runtime.get_time())) == member.self.name &&
        can_deliver_invitation(member)) {
      status.log.has_data() ? start_as_source(member, statuses) : create_cluster(member, statuses);
      return true;
    }
    if (!member.directory.has_space_for_new_member()) {
      member.set_wait_reason(fmt::format("the etcd member of {} waits for free space in {}", member.self.name,
                                         member.directory.get_data_path().native()));
      continue;
    }
    if (const auto members = list_members_without_self(member, statuses)) {
      // etcd stores the ID of every member that was ever added.
      if (const std::error_code error = member.directory.probe_write_access()) {
        member.set_wait_reason(fmt::format("the etcd member of {} cannot write {}: {}", member.self.name,
                                           member.directory.get_data_path().native(), error.message()));
        member.stop_signal.sleep_for(kWriteProbeInterval);
        continue;
      }
      join_as_learner(member, *members);
      return true;
    }
    member.lacks_voters = !member.directory.probe_write_access();
    member.set_wait_reason(describe_wait(member.cluster, statuses));
  } while (runtime.get_time() < deadline && member.stop_signal.sleep_for(kSupervisorWaitInterval));
  member.failed_start_count = 0;
  member.has_diverged = false;
  return false;
}

}  // namespace halograph
