// Leases that keep a checkpoint on the workers while a client downloads it, although later ones replace it.
// They are stored, so they outlast a leader. Their deadlines start again with each leader.
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// A lease is identified by the job_id, download_id and owner of `download`. Adding replaces such a lease, and
// throws kUnavailable while too many exist. Renewing returns false if there is none.
void add_download_lease(ClusterState& state, const proto::Download& download);
bool renew_download_lease(ClusterState& state, const proto::Download& download);
void remove_download_lease(ClusterState& state, const proto::Download& download);

void remove_expired_download_leases(ClusterState& state);

// The job's saved checkpoints and its leased ones.
std::vector<proto::CheckpointId> list_retained_checkpoints(const ClusterState& state, const Job& job);

}  // namespace halograph
