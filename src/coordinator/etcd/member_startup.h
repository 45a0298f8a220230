// Starts a stopped etcd member in one of the ways that supervisor.h describes.
#pragma once

#include "coordinator/etcd/supervised_member.h"

namespace halograph {

// Waits until a start is safe. Returns whether member.process has started; if not, the caller tries again.
bool start_member_safely(SupervisedMember& member);

}  // namespace halograph
