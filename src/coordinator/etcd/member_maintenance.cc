#include "coordinator/etcd/member_maintenance.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "common/byte_count.h"
#include "common/coordinator_registry.h"
#include "coordinator/etcd/member_process.h"
#include "coordinator/etcd/supervisor_peers.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

// etcd maps the database, so its size also counts as resident memory.
constexpr uint64_t kMinReclaimableBytes = uint64_t{4} << 20;
// Defragmentation blocks a member, so the members take turns of this length.
constexpr Duration kDefragmentationTurn = 2s;
constexpr Duration kCommitProbeInterval = 2s;
// Each probe follows a linearizable read, which needs the same Raft loops and round trip as a commit. So a
// slow CPU or disk delays the count together with the commit. The count also outlasts the timeout of a
// commit.
constexpr int kMaxFailedProbeCount = 10;
// etcd gives up a proposal after the same time.
constexpr Duration kLargeProbeTimeout = 6s;
// An election may drop one proposal.
constexpr int kMaxFailedLargeProbeCount = 2;

}  // namespace

CoordinatorConfig find_coordinator(const ClusterConfig& cluster, const EtcdMember& member) {
  // etcd keeps the peer URL of the first start. Nobody connects to a sole member's, so its address may
  // change.
  if (cluster.coordinators.size() == 1) {
    return cluster.coordinators.front();
  }
  const CoordinatorTable table = get_coordinator_table(cluster);
  std::vector<CoordinatorConfig> coordinators = table.coordinators;
  std::ranges::reverse_copy(table.replaced_coordinators, std::back_inserter(coordinators));
  const auto coordinator = std::ranges::find(coordinators, member.peer_url, get_etcd_peer_url);
  if (coordinator == coordinators.end()) {
    throw_error(ErrorCode::kConflict,
                "etcd has a member at {}, which is no coordinator's address; restore the cluster file",
                member.peer_url);
  }
  return *coordinator;
}

bool is_member_replaced(const ClusterConfig& cluster, const EtcdMember& member) {
  return is_coordinator_replaced(cluster, find_coordinator(cluster, member));
}

MemberMaintenance::MemberMaintenance(const ClusterConfig& cluster, const CoordinatorConfig& coordinator,
                                     const MemberDirectory& directory, HttpClient& http_client,
                                     Duration removal_timeout)
    : cluster_(cluster),
      coordinator_(coordinator),
      directory_(directory),
      removal_timeout_(removal_timeout),
      http_client_(http_client),
      client_(http_client, {get_etcd_client_url(coordinator)}, 1s),
      probe_client_(http_client, {get_etcd_client_url(coordinator)}, kLargeProbeTimeout),
      defragmentation_client_(http_client, {get_etcd_client_url(coordinator)}, 30s) {}

void MemberMaintenance::run_checks(const std::vector<EtcdMember>& members) {
  if (is_commit_stalled()) {
    failed_probe_count_ = 0;
  }
  const EtcdMemberStatus status = client_.get_member_status();
  // Of two voters, only the one with the uncommitted entries could win an election.
  if (status.member_id == status.leader_id &&
      std::ranges::count(members, false, &EtcdMember::is_learner) >= 3) {
    probe_commit(status.commit_index);
  } else {
    failed_probe_count_ = 0;
  }
  limit_database_size(status, members);
  if (status.member_id != status.leader_id || members.size() < 3) {
    unreachable_since_.clear();
    return;
  }
  const bool has_learner = std::ranges::any_of(members, &EtcdMember::is_learner);
  for (const EtcdMember& member : members) {
    const bool leaves_two_voters = member.is_learner || !has_learner;
    if (member.id != status.member_id && leaves_two_voters && is_member_down(member) &&
        do_others_receive_entries(members, member)) {
      spdlog::warn("removing the etcd member of {}, which is down", find_coordinator(cluster_, member).name);
      client_.remove_member(member.id);
      return;
    }
  }
}

bool MemberMaintenance::is_commit_stalled() const { return failed_probe_count_ >= kMaxFailedProbeCount; }

bool MemberMaintenance::probe_large_commit() {
  if (get_system_runtime().get_time() >= next_large_probe_time_) {
    try {
      probe_client_.commit_large_entry();
      failed_large_probe_count_ = 0;
      next_large_probe_time_ = get_system_runtime().get_time() + kCommitProbeInterval;
    } catch (const Error& error) {
      spdlog::debug("a large entry did not commit: {}", error.what());
      // A space alarm rejects the entry only after its commit.
      failed_large_probe_count_ =
          error.get_code() == ErrorCode::kResourceExhausted ? 0 : failed_large_probe_count_ + 1;
    }
  }
  return failed_large_probe_count_ < kMaxFailedLargeProbeCount;
}

// Throws if the probe fails, which skips the other checks: they need commits too.
void MemberMaintenance::probe_commit(uint64_t commit_index) {
  const Instant now = get_system_runtime().get_time();
  if (std::exchange(commit_index_, commit_index) != commit_index) {
    next_probe_time_ = now + kCommitProbeInterval;
  } else if (now >= next_probe_time_) {
    ++failed_probe_count_;
    client_.commit_empty_entry();
  }
  failed_probe_count_ = 0;
}

void MemberMaintenance::limit_database_size(const EtcdMemberStatus& status,
                                            const std::vector<EtcdMember>& members) {
  const uint64_t turn = std::chrono::system_clock::now().time_since_epoch() / kDefragmentationTurn;
  const bool is_oversized = status.database_bytes > 2 * defragmented_bytes_ + kMinReclaimableBytes;
  if ((!is_oversized && !status.has_space_alarm) || members[turn % members.size()].id != status.member_id) {
    return;
  }
  // A compaction copies the pages that it changes, and a defragmentation all that remain in use. etcd 3.4
  // crashes if either runs out of space.
  if (!has_space_for_copy(status.database_bytes)) {
    return;
  }
  defragmentation_client_.compact_history(status.revision);
  if (has_space_for_copy(client_.get_member_status().used_database_bytes)) {
    defragmentation_client_.reclaim_space(status);
    defragmented_bytes_ = client_.get_member_status().database_bytes;
  }
}

bool MemberMaintenance::has_space_for_copy(uint64_t byte_count) {
  const bool has_space = directory_.has_space_for_bytes(byte_count);
  if (!has_space && !std::exchange(has_warned_of_space_, true)) {
    spdlog::warn("the etcd database cannot shrink, because the disk of {} lacks the space for a copy of {}",
                 directory_.get_data_path().native(), format_byte_count(byte_count));
  }
  return has_space;
}

// After a removal, every commit needs both remaining members. A link with a wrong MTU passes only small
// entries.
bool MemberMaintenance::do_others_receive_entries(const std::vector<EtcdMember>& members,
                                                  const EtcdMember& removed_member) {
  const auto has_caught_up = [&](const EtcdMember& member) {
    return member.id == removed_member.id ||
           is_voter_with_quorum(http_client_, find_coordinator(cluster_, member));
  };
  if (!std::ranges::all_of(members, has_caught_up)) {
    return false;
  }
  client_.commit_large_entry();
  return std::ranges::all_of(members, has_caught_up);
}

bool MemberMaintenance::is_member_down(const EtcdMember& member) {
  if (is_member_replaced(cluster_, member)) {
    return true;
  }
  const Reachability reachability = probe_member(http_client_, find_coordinator(cluster_, member));
  if (reachability == Reachability::kReachable) {
    unreachable_since_.erase(member.id);
    return false;
  }
  // A voter whose process has ended is replaced when it returns, whereas a new member may be about to start.
  if (reachability == Reachability::kRefused && !member.is_learner && member.has_started) {
    return true;
  }
  const Instant now = get_system_runtime().get_time();
  return now - unreachable_since_.emplace(member.id, now).first->second > removal_timeout_;
}

}  // namespace halograph
