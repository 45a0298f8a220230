// The write-ahead log in the data directory of a stopped etcd member.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <vector>

#include "coordinator/etcd/etcd_client.h"

namespace halograph {

// The end of a Raft log, ordered as Raft compares logs in an election.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

struct MemberLog {
  uint64_t cluster_id = 0;
  uint64_t member_id = 0;
  // Zero if the directory holds no log.
  LogPosition position;

  bool is_empty() const { return position == LogPosition{}; }
  // Term 1 holds only the initial members, and precedes the first election.
  bool has_data() const { return position.term > 1; }
};

// Reads the log up to its first invalid record.
MemberLog read_raft_log(const std::filesystem::path& data_path);

// Atomically commits the log's entries, and appends committed ones of a new term that leave only `own_member`
// and the new `peer`, as voters at their peer_url. `applied_members` are those that etcd has listed during a
// replay of this log, in which `own_member` must be a voter.
//
// Unlike etcd's --force-new-cluster, this keeps the entries whose commit the member has not recorded, and the
// member never has a quorum alone. It is tested only with etcd 3.4 and 3.5.
void replace_log_members(const std::filesystem::path& data_path,
                         const std::vector<EtcdMember>& applied_members, const EtcdMember& own_member,
                         const EtcdMember& peer);

}  // namespace halograph
