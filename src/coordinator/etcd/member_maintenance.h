// The upkeep of a running etcd member.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/cluster_config.h"
#include "coordinator/etcd/etcd_client.h"
#include "coordinator/etcd/member_directory.h"

namespace halograph {

// The coordinator that supervises `member`, which may be a replaced one. Throws kConflict if there is none.
CoordinatorConfig find_coordinator(const ClusterConfig& cluster, const EtcdMember& member);

// Whether the coordinator of `member` has a successor at another address.
bool is_member_replaced(const ClusterConfig& cluster, const EtcdMember& member);

// For one run of the member. The arguments must outlive it.
class MemberMaintenance {
 public:
  MemberMaintenance(const ClusterConfig& cluster, const CoordinatorConfig& coordinator,
                    const MemberDirectory& directory, HttpClient& http_client, Duration removal_timeout);

  // Keeps the database file within about twice its live data. As the Raft leader, also removes a third
  // member that is down: the other two then both hold every entry, so they can restart without it.
  // `members` must come from a linearizable read that the member has just served.
  void run_checks(const std::vector<EtcdMember>& members);

  // Whether run_checks found a Raft leader whose heartbeats have a quorum, but whose entries do not commit.
  bool is_commit_stalled() const;

  // Returns false once several successive entries above the MTU have not committed. Reads need only small
  // messages.
  bool probe_large_commit();

 private:
  void probe_commit(uint64_t commit_index);
  void limit_database_size(const EtcdMemberStatus& status, const std::vector<EtcdMember>& members);
  bool has_space_for_copy(uint64_t byte_count);
  bool do_others_receive_entries(const std::vector<EtcdMember>& members, const EtcdMember& removed_member);
  bool is_member_down(const EtcdMember& member);

  const ClusterConfig& cluster_;
  const CoordinatorConfig& coordinator_;
  const MemberDirectory& directory_;
  const Duration removal_timeout_;
  HttpClient& http_client_;
  EtcdClient client_;
  EtcdClient probe_client_;
  EtcdClient defragmentation_client_;
  uint64_t defragmented_bytes_ = 0;
  bool has_warned_of_space_ = false;
  uint64_t commit_index_ = 0;
  Instant next_probe_time_;
  int failed_probe_count_ = 0;  // at commit_index_
  Instant next_large_probe_time_;
  int failed_large_probe_count_ = 0;
  std::map<uint64_t, Instant> unreachable_since_;  // by member ID
};

}  // namespace halograph
