// Copies every commit to the holders, and tells which changes are confirmed. docs/design/metadata.md has the
// rule.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// The workers whose quorums confirm a change. No machine has both kinds.
struct HolderSet {
  Holders holders;
  Holders standbys;

  bool operator==(const HolderSet&) const = default;
};

Holders decode_holders(const google::protobuf::RepeatedPtrField<proto::Member>& members);

// The present set, and the next one, which is empty unless a change is under way.
std::array<HolderSet, 2> decode_holder_sets(const proto::MetadataHeader& header);

// The holders and, during a change of the set, the next ones.
Holders list_metadata_holders(const ClusterState& state);

// The same for the standbys.
Holders list_metadata_standbys(const ClusterState& state);

// The holders, and the standbys of a set whose holders alone do not confirm changes in time.
Holders list_metadata_recipients(const ClusterState& state);

// Once this index is confirmed, so is every change that is marked now.
uint64_t get_pending_index(const ClusterState& state);

bool is_index_confirmed(const ClusterState& state, uint64_t index);

// Whether the holders have also stored that `index` is confirmed. Only such a copy reveals the change after a
// rollback that two outdated disks have hidden, so replies and saves wait for this.
bool is_confirmation_stored(const ClusterState& state, uint64_t index);

// Causes the commit for which is_confirmation_stored waits, once `index` is confirmed.
void request_confirmation_commit(ClusterState& state, uint64_t index);

// Returns the pending index, and has `job` and its members examined again when that is confirmed. If it is
// the index of the job's manifest, they are examined once more when the confirmation is stored.
uint64_t request_job_confirmation(ClusterState& state, const Job& job);

// Derives the promise of the term and the confirmed index from the holders' reports.
void update_confirmed_index(ClusterState& state);

// Whether the worker's copy has not advanced within the timeout, although it lacks a change or the promise.
// Such a worker counts as absent.
bool is_holder_stalled(const ClusterState& state, const Worker& worker);

// Starts the timeout of each holder that lacks something, and ends that of the others. Call it periodically.
void update_holder_timeouts(ClusterState& state);

// Ends the timeout if `status`, which replaces the worker's, shows progress.
void record_holder_progress(Worker& worker, const proto::MetadataStatus& status);

// The list that `worker` must store, unless it has it.
std::optional<proto::HolderList> make_missing_holder_list(const ClusterState& state, const Worker& worker);

// What a holder with `status` lacks, or its first part. Call it only when the state is committed.
std::optional<proto::MetadataUpdate> make_metadata_update(const ClusterState& state,
                                                          const proto::MetadataStatus& status);

// The holders without which no change can be confirmed, and the remedy; empty if a write quorum is available.
std::string describe_missing_holders(const ClusterState& state);

// The same, or that fewer than two machines can store anything.
std::string describe_missing_quorum(const ClusterState& state);

// Throws kUnavailable with that description.
void require_write_quorum(const ClusterState& state);

}  // namespace halograph
