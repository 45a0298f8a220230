// Decides which etcd member restarts a cluster that has no quorum.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "coordinator/etcd/member_directory.h"

namespace halograph {

// What a supervisor tells the others.
struct SupervisorStatus {
  // Nonzero while the member is stopped and its supervisor waits for a safe way to start it. It is random
  // and new for each wait.
  uint64_t wait_id = 0;
  // The wait_id of the one supervisor that may start its member to give this one a quorum, or of all that
  // create the cluster.
  std::set<uint64_t> invited_wait_ids;
  // The member was started as the source of a restart, and has had no quorum since.
  bool is_source = false;
  // With an invitation: nonzero if it is to create the cluster. It is random, so that a directory of an
  // earlier cluster is recognized.
  uint64_t new_cluster_token = 0;
  // As of the start of the wait.
  MemberLog log;
  // The log is unreadable, the database fails its checksum, or etcd repeatedly failed to start on the
  // directory.
  bool is_damaged = false;
  // The member does not know of its promotion, so it cannot campaign.
  bool is_learner = false;
  // The member has seen its own removal committed, although the logs may not show that commit.
  bool is_removed = false;
  // As recorded in the directory. A learner is promoted only after every voter has recorded it.
  MemberIds member_ids;
  // etcd has ended during a start since it last had a quorum, or its disk is full.
  bool has_failed_start = false;
  // The member's directory was emptied after a divergence, and it has not agreed with another member since.
  bool is_rebuilt = false;
  // Not sent: only a third supervisor reaches this one, so the two members could not form a quorum.
  bool is_relayed = false;
  // Not sent: the source's log lists this coordinator and the source as voters, at their present addresses,
  // and this one has not seen its removal.
  bool is_voter = false;
  // Not sent: how often the source has invited it since its last quorum.
  int invitation_count = 0;
};

// By coordinator name, of the supervisors that answered.
using SupervisorStatuses = std::map<std::string, SupervisorStatus>;

// The waiting member whose log has every committed entry, provided that at most one of the three directories
// is empty, old or damaged. Nothing if a member that has not answered, or still runs, may be the only one
// with some entry. If all logs are empty, the result is the member that creates the cluster.
//
// With `may_omit_third`, two coordinators restart without a third that has not answered. If one of their
// directories is empty or old, that can lose the last commits, which the leader then restores from the
// metadata's holders.
std::optional<std::string> select_restart_source(const SupervisorStatuses& statuses,
                                                 bool may_omit_third = false);

// Whether the source should invite `left` rather than `right`. Either is safe.
bool is_preferred_restart_peer(const SupervisorStatus& left, const SupervisorStatus& right);

// Whether another member than that of `own_name` runs or is invited to start, and so may yet give it a
// quorum.
bool has_active_peer(const SupervisorStatuses& statuses, const std::string& own_name);

}  // namespace halograph
