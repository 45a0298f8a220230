#include "coordinator/etcd/member_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>

#include "coordinator/etcd/member_divergence.h"
#include "coordinator/etcd/member_maintenance.h"
#include "coordinator/etcd/store_position.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMonitorInterval = 200ms;
// A member without a quorum stops, so that logs can be compared: soon if another supervisor waits for that.
constexpr Duration kQuorumTimeoutWithWaitingPeer = 3s;
constexpr Duration kQuorumTimeout = 30s;
// Three times the longest randomized election timeout.
constexpr Duration kRaftLeaderPauseDuration = 3s;
// Requests to an unreachable coordinator take a fifth of the time.
constexpr int kNotificationIntervalFactor = 5;
// Includes a TLS handshake on a busy machine.
constexpr Duration kVoterProbeTimeout = 6s;
constexpr Duration kComparisonInterval = 5s;
constexpr Duration kMinVerificationInterval = 10s;
constexpr Duration kMaxVerificationInterval = 300s;
// A large database is verified less often, so that this takes a hundredth of the time.
constexpr int kVerificationIntervalFactor = 100;

bool promote_learner(SupervisedMember& member) {
  // A restart of two members relies on their records to tell whether the third can be a voter.
  const auto has_learner = [&](const MemberIds& member_ids) {
    return member_ids.contains(member.self.name) && member_ids.at(member.self.name) == member.learner_id;
  };
  const auto has_recorded_learner = [&](const CoordinatorConfig& other) {
    return other.name != member.self.name &&
           (has_learner(member.find_recent_request(other.name).value_or(SupervisorRequest{}).member_ids) ||
            has_learner(member.fetch_status_of(other, member.get_status_timeout(other.name))
                            .value_or(SupervisorReport{})
                            .member_ids));
  };
  if (std::ranges::count_if(list_coordinators(member.cluster), has_recorded_learner) < 2) {
    return false;
  }
  const std::string promotion_key = StoreKeys(member.cluster).promotion_key;
  const std::vector<EtcdMember> members = member.make_peer_client().list_members();
  if (const EtcdMember* own_member = member.find_own_member(members);
      own_member != nullptr && own_member->is_learner) {
    member.make_peer_client().run_transaction({}, {{{promotion_key, member.self.name}}});
    member.make_peer_client().promote_learner(*member.learner_id);
  }
  member.make_peer_client().run_transaction({}, {{{promotion_key, std::nullopt}}});
  spdlog::info("the etcd member has caught up and votes");
  member.learner_id.reset();
  return true;
}

void record_members(SupervisedMember& member, const std::vector<EtcdMember>& members) {
  MemberIds member_ids;
  for (const EtcdMember& other : members) {
    // Without the record, a learner is not promoted.
    if (!other.is_learner || !is_member_replaced(member.cluster, other)) {
      member_ids[find_coordinator(member.cluster, other).name] = other.id;
    }
  }
  member.record_member_ids(member_ids);
}

// Such a coordinator may have outdated addresses of both others, or may not reach this supervisor's port.
void notify_joining_coordinators(SupervisedMember& member, const std::vector<EtcdMember>& members) {
  for (const CoordinatorConfig& other : list_coordinators(member.cluster)) {
    const auto entry = std::ranges::find(members, get_etcd_peer_url(other), &EtcdMember::peer_url);
    if (other.name != member.self.name && (entry == members.end() || entry->is_learner)) {
      member.fetch_status_of(other, kPeerRequestTimeout, /*has_quorum=*/true);
    }
  }
}

// Raft needs connections in only one direction, but a confirmation and a learner need both voters' ports.
bool is_other_voter_unreachable(SupervisedMember& member, const std::vector<EtcdMember>& members) {
  const auto is_member = [&](const CoordinatorConfig& other) {
    return std::ranges::count(members, get_etcd_peer_url(other), &EtcdMember::peer_url) > 0;
  };
  const auto waits_to_join = [&](const CoordinatorConfig& other) {
    return !is_member(other) &&
           member.find_recent_request(other.name).value_or(SupervisorRequest{}).lacks_voters;
  };
  const auto is_unreachable = [&](const CoordinatorConfig& other) {
    return other.name != member.self.name && is_member(other) &&
           !is_voter_with_quorum(member.http_client, other, kVoterProbeTimeout) &&
           probe_supervisor(member.http_client, other) != Reachability::kReachable;
  };
  const std::vector<CoordinatorConfig> coordinators = list_coordinators(member.cluster);
  return members.size() == 2 &&
         (member.has_unreachable_voter || std::ranges::any_of(coordinators, waits_to_join)) &&
         std::ranges::any_of(coordinators, is_unreachable);
}

// Returns whether the member is a voter with a quorum.
bool check_member(SupervisedMember& member, MemberMaintenance& maintenance, Instant& notification_time) {
  bool has_quorum = false;
  try {
    if (member.learner_id && !promote_learner(member)) {
      return false;
    }
    const std::vector<EtcdMember> members =
        member.make_client({get_etcd_client_url(member.self)}).list_members();
    // The waiting member joins only if the other two commit. If they cannot, all must compare their logs.
    if (member.has_waiting_member(kQuorumTimeoutWithWaitingPeer) && !maintenance.probe_large_commit()) {
      return false;
    }
    member.has_unreachable_voter = is_other_voter_unreachable(member, members);
    if (member.has_unreachable_voter) {
      return false;
    }
    member.record_quorum();
    // The last initial member of a cluster may still start, as long as it has not been replaced.
    const bool is_bootstrap_incomplete = members.size() == member.cluster.coordinators.size() &&
                                         std::ranges::none_of(members, &EtcdMember::is_learner) &&
                                         !std::ranges::all_of(members, &EtcdMember::has_started);
    member.update_status([&](SupervisorStatus& status) {
      status.is_source = false;
      if (status.new_cluster_token == 0 || !is_bootstrap_incomplete) {
        status.invited_wait_ids.clear();
      }
    });
    // A member that fails at the rest is still needed for the quorum.
    has_quorum = true;
    record_members(member, members);
    if (const Instant start_time = get_system_runtime().get_time(); start_time >= notification_time) {
      notify_joining_coordinators(member, members);
      notification_time =
          start_time + kNotificationIntervalFactor * (get_system_runtime().get_time() - start_time);
    }
    maintenance.run_checks(members);
  } catch (const Error& error) {
    spdlog::debug("etcd check failed: {}", error.what());
  }
  return has_quorum;
}

bool fails_checksum(SupervisedMember& member) {
  const std::optional<MemberData> data = read_member_data(member.http_client, member.cluster, member.self);
  return data && !data->is_intact;
}

// If no other member has the checksum either, a copy of its database would repair nothing. A commit may renew
// the checksum of all members while the others are read, so this one is read again.
bool is_database_damaged(SupervisedMember& member) {
  return fails_checksum(member) &&
         (member.is_sole_member() ||
          (std::ranges::count(member.verify_other_databases(), true) > 0 && fails_checksum(member)));
}

bool have_other_members_a_quorum(SupervisedMember& member) {
  return !member.is_sole_member() &&
         std::ranges::all_of(list_coordinators(member.cluster), [&](const auto& other) {
           return other.name == member.self.name ||
                  is_voter_with_quorum(member.http_client, other, member.get_request_timeout());
         });
}

// etcd transfers leadership only to a member that has all entries. Unlike a stop, a pause keeps this member's
// log and vote.
void force_raft_election(SupervisedMember& member) {
  spdlog::warn(
      "pausing the etcd member, which is the Raft leader but commits nothing; check the MTU of {}'s link",
      member.self.name);
  member.process->send_signal(SIGSTOP);
  member.stop_signal.sleep_for(kRaftLeaderPauseDuration);
  member.process->send_signal(SIGCONT);
}

// Its heartbeats have a quorum, but neither its entries nor its supervisor's requests arrive. With the
// longest log it also wins each election after the other two have restarted without it.
bool is_isolated_raft_leader(SupervisedMember& member, const SupervisorStatuses& statuses) {
  if (statuses.size() > 1 || member.get_status().member_ids.size() < 3) {
    return false;
  }
  try {
    const EtcdMemberStatus status =
        member.make_client({get_etcd_client_url(member.self)}).get_member_status();
    return status.member_id == status.leader_id;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

bool should_stop_member(const SupervisedMember& member, const SupervisorStatuses& statuses,
                        Duration time_without_quorum, Instant now) {
  // Slow machines get longer after each attempt that reached no quorum.
  if (has_active_peer(statuses, member.self.name) &&
      time_without_quorum < extend_duration(kQuorumTimeoutWithWaitingPeer, member.stop_count)) {
    return false;
  }
  const MemberIds& member_ids = statuses.at(member.self.name).member_ids;
  // A running member is trusted and a stopped one is not, so it stops only if the comparison can finish.
  const bool can_compare_logs =
      std::ranges::all_of(member.cluster.coordinators, [&](const auto& coordinator) {
        return statuses.contains(coordinator.name) ||
               (!member_ids.empty() && !member_ids.contains(coordinator.name));
      });
  const bool has_waiting_peer =
      std::ranges::any_of(statuses, [](const auto& entry) { return entry.second.wait_id != 0; });
  // The other member may run and yet give no quorum, as a learner or one that was replaced.
  if (member.may_omit_third(now) &&
      (has_waiting_peer ||
       time_without_quorum > extend_duration(member.removal_timeout, member.stop_count))) {
    return true;
  }
  // A paused member is kept for as long as the others keep it.
  const Duration timeout = std::max(kQuorumTimeout, member.removal_timeout);
  return can_compare_logs &&
         (has_waiting_peer || time_without_quorum > extend_duration(timeout, member.stop_count));
}

void monitor_member(SupervisedMember& member) {
  Runtime& runtime = get_system_runtime();
  MemberMaintenance maintenance(member.cluster, member.self, member.directory, member.http_client,
                                member.removal_timeout);
  Instant verification_time = Instant::min();
  Instant comparison_time = runtime.get_time() + kComparisonInterval;
  Instant notification_time = Instant::min();
  Instant quorum_loss_time = kNoDeadline;
  bool has_had_quorum = false;
  while (member.process->is_running() &&
         member.stop_signal.sleep_for(member.learner_id ? kSupervisorWaitInterval : kMonitorInterval)) {
    if (check_member(member, maintenance, notification_time)) {
      has_had_quorum = true;
      member.set_wait_reason("");
      member.is_learner = member.is_removed = false;
      member.failed_start_count = member.stop_count = 0;
      // If the next check fails, the requests below may have blocked for lack of a quorum too.
      quorum_loss_time = runtime.get_time() + kMonitorInterval + kPeerRequestTimeout;
      if (maintenance.is_commit_stalled()) {
        force_raft_election(member);
        continue;
      }
      // Otherwise another member's restart would make the quorum depend on this one.
      if (member.directory.is_disk_full() && have_other_members_a_quorum(member)) {
        spdlog::error("stopping the etcd member, because the disk of {} is full",
                      member.directory.get_data_path().native());
        return;
      }
      if (const Instant start_time = runtime.get_time(); start_time >= verification_time) {
        member.has_damaged_database = is_database_damaged(member);
        if (member.has_damaged_database) {
          spdlog::error("stopping the etcd member, whose database fails its checksum");
          return;
        }
        verification_time =
            start_time + std::clamp(kVerificationIntervalFactor * (runtime.get_time() - start_time),
                                    kMinVerificationInterval, kMaxVerificationInterval);
      } else if (start_time >= comparison_time) {
        member.has_diverged = should_replace_diverged_member(member);
        if (member.has_diverged) {
          spdlog::error("stopping the etcd member, whose database has diverged from that of another member");
          return;
        }
        comparison_time = runtime.get_time() + kComparisonInterval;
      }
      continue;
    }
    quorum_loss_time = std::min(quorum_loss_time, runtime.get_time());
    const Duration time_without_quorum = runtime.get_time() - quorum_loss_time;
    if (member.is_sole_member() || time_without_quorum < kQuorumTimeoutWithWaitingPeer) {
      continue;
    }
    const SupervisorStatuses statuses = member.fetch_statuses();
    member.set_wait_reason(describe_missing_coordinators(member.cluster, statuses));
    if (should_stop_member(member, statuses, time_without_quorum, runtime.get_time())) {
      spdlog::warn("stopping the etcd member, which has no quorum, to compare the coordinators' logs");
      const std::vector<EtcdMember> members = member.fetch_members_of(member.self);
      const EtcdMember* own_member = member.find_own_member(members);
      member.is_learner = own_member != nullptr && own_member->is_learner;
      ++member.stop_count;
      return;
    }
    if (time_without_quorum > kQuorumTimeout && is_isolated_raft_leader(member, statuses)) {
      force_raft_election(member);
    }
  }
  member.is_removed |= member.process->was_removed();
  if (!has_had_quorum && !member.process->is_running() && !member.process->was_removed()) {
    ++member.failed_start_count;
    member.set_wait_reason(fmt::format("etcd ended during its start; see the log of {}", member.self.name));
  }
}

}  // namespace halograph
