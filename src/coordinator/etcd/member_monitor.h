// Watches a running etcd member: promotes it, records its peers, and stops it if it has no quorum.
#pragma once

#include "coordinator/etcd/supervised_member.h"

namespace halograph {

// Whether a member without a quorum must stop, so that the logs can be compared. `statuses` is the latest
// result of member.fetch_statuses.
bool should_stop_member(const SupervisedMember& member, const SupervisorStatuses& statuses,
                        Duration time_without_quorum, Instant now);

// Returns when member.process has ended or must be stopped.
void monitor_member(SupervisedMember& member);

}  // namespace halograph
