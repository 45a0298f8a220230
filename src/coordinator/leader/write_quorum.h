// Which workers must hold a manifest or a list of machines before the leader confirms what it records.
//
// Any two machines suffice unless one disk may hold both the only store and a worker's files. Then the store
// names witnesses, which are the available workers of the other machines, and the holders must also include
// their quorum, which is any one of them, so that any two machines that survive a crash can save. A restarted
// leader thus excludes a rollback with all witnesses, and without the other workers.
// Any other store names witnesses only while two machines are lost, since its leader may omit one anyway.
//
// Old copies of the store name earlier witnesses. So replaced witnesses keep their role until their quorum
// holds a list of machines that is later than each such copy.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// The machines with a worker that may share its disk with the only copy of the store.
std::set<std::string> list_store_machines(const ClusterState& state);

// Those of them with a worker process that record_store_workers has not seen. Any other has run since this
// copy of the store was written, so its disk was not rolled back.
std::set<std::string> list_restarted_store_machines(const ClusterState& state);
// The rollback guard must have ended.
void record_store_workers(ClusterState& state);

// In machines; 0 without witnesses.
size_t compute_quorum_size(const Holders& witnesses);
Holders select_witness_holders(const Holders& witnesses, const Holders& holders);
bool has_witness_quorum(const Holders& witnesses, const Holders& holders);

bool has_write_quorum(const ClusterState& state, const Holders& holders);

// The workers that are not lost and report no storage error.
Holders list_writable_workers(const ClusterState& state);

// The workers that are not lost.
Holders list_remaining_workers(const ClusterState& state);

// The live workers that have written a list of machines of `min_version` or later.
Holders list_machine_list_holders(const ClusterState& state, uint64_t min_version);

// What the writable workers lack for the witnesses' quorum, and the remedy; empty if they have it.
std::string describe_missing_witnesses(const ClusterState& state);

// Why the writable workers among `candidates`, which are those of a suitable build, are no write quorum;
// empty if they are one.
std::string describe_missing_quorum(const ClusterState& state, Holders candidates);

// Throws kUnavailable unless the writable workers are a write quorum.
void require_write_quorum(const ClusterState& state);
// The same for those of the leader's build, since only they are given record manifests.
void require_quorum_for_submissions(const ClusterState& state);

// Whether the workers that stay can form a write quorum only once the witnesses are replaced.
bool is_witness_handover_pending(const ClusterState& state);

bool is_witness(const ClusterState& state, const std::string& worker);

// Whether a sole coordinator would wait for `machine` after a restart, or may need it for a write quorum.
bool is_witness_machine(const ClusterState& state, const std::string& machine);

void remove_witness(ClusterState& state, const std::string& worker);

// Takes the next step of replacing the witnesses with the available workers. Call it periodically.
void update_witnesses(ClusterState& state);

}  // namespace halograph
