// Watches a running etcd member: promotes it, records its peers, and stops it if it has no quorum.
#pragma once

#include "coordinator/etcd/supervised_member.h"

namespace halograph {

// Returns when member.process has ended or must be stopped.
void monitor_member(SupervisedMember& member);

}  // namespace halograph
