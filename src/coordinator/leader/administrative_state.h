// Carries users, drains and deletions through a rollback of the store, in the MachineList that workers keep.
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Sets the administrative_state and signature of `list`, whose version is set.
void add_administrative_state(const ClusterState& state, proto::MachineList& list);

// `list` is later than the store. Without a valid signature, as after a rotation of the administrator's
// token, it changes nothing.
void restore_administrative_state(ClusterState& state, const proto::MachineList& list);

// `list` is from a lost history, and the store has continued without it. Applies only its revocations and
// deletions, because any token or drain in it may have been withdrawn since.
void restore_irreversible_changes(ClusterState& state, const proto::MachineList& list);

}  // namespace halograph
