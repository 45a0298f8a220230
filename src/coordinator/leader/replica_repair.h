// Brings every piece and manifest to its intended holders (see replica_placement.h): it copies the file to
// those that lack it, has them verify it, and then deletes the surplus. It also chooses where new pieces go.
#pragma once

#include <vector>

#include "coordinator/leader/cluster_state.h"
#include "coordinator/policy/replica_planner.h"

namespace halograph {

// All known workers in the order of their names, ranked for storing files of `job`.
std::vector<StorageCandidate> list_storage_candidates(const ClusterState& state, const Job& job);

// Gives every member a replica target on another machine, if the membership or a target has changed.
void update_replica_targets(ClusterState& state, Job& job);

// Whether the partition's replica targets have failed, and it has now been given one on a further machine.
// Until that has failed too, the fault need not be its own.
bool is_trying_further_machine(const ClusterState& state, const Job& job, PartitionId partition);

// Orders copies of the committed manifest until its intended holders have its latest revision.
void plan_manifest_copies(ClusterState& state, Job& job);

using PieceList = google::protobuf::RepeatedPtrField<proto::Piece>;

// Whether the model among `pieces`, and the history pieces that `earlier_manifest` lacks, are on their
// intended holders.
bool are_new_pieces_placed(const ClusterState& state, const Job& job, const PieceList& pieces,
                           const std::optional<proto::Manifest>& earlier_manifest);

// The same for the committed manifest, in any revision, and for all its irreplaceable pieces that can be
// read. Its other pieces need two machines.
bool are_final_files_placed(const ClusterState& state, const Job& job);

// How long a checkpoint waits for either. It allows for two other targets.
Duration get_further_replica_timeout(const ClusterState& state, uint64_t model_byte_count);

// Replaces the job's orders to copy, verify and delete, and updates its manifest's replica lists.
void repair_job_replicas(ClusterState& state, Job& job);

// Repairs ClusterState::repair_job_ids and a bounded part of the repair_backlog, which a job leaves when
// nothing is missing, and enters again when the membership changes. Call it periodically.
void repair_replicas(ClusterState& state);

}  // namespace halograph
