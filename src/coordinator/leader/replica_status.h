// Which files a job needs, and whether they have the replicas that their policy requires. Repair, drain and
// the metric share these definitions. Replicas on draining machines do not count.
#pragma once

#include <vector>

#include "coordinator/leader/cluster_state.h"
#include "coordinator/policy/replica_policy.h"

namespace halograph {

Holders select_staying_holders(const ClusterState& state, Holders holders);

// Whether the file is on kSavedMachineCount machines.
bool is_file_safe(const ClusterState& state, const Holders& holders);

// Whether the file is safe, and on as many machines as `policy` asks for and the cluster can use.
bool is_file_fully_replicated(const ClusterState& state, const ReplicaPolicy& policy, const Holders& holders);

// The space that a copy of `piece` must leave free on the worker's disk. It is 0 if a save or an archive
// needs the copy, or if the piece is irreplaceable and on one machine only.
uint64_t compute_copy_reserve(const ClusterState& state, const Job& job, const proto::Piece& piece,
                              const Worker& worker);

// The holders of the latest revision of the committed manifest.
Holders list_current_manifest_holders(const ClusterState& state, const Job& job);

// The listed replicas of `piece` that may return: their worker is not live, or cannot read the file.
Holders list_absent_replicas(const ClusterState& state, const Job& job, const proto::Piece& piece);

// The same without the workers of removed machines.
std::vector<std::string> list_awaited_holders(const ClusterState& state, const Job& job,
                                              const proto::Piece& piece);

struct NeededPieces {
  // Only those of the committed manifest have replica lists.
  std::vector<proto::Piece> pieces;
  // An older checkpoint has a piece that no live worker reports, so that even its name is unknown.
  bool has_unreported_piece = false;
};

// Of the committed, retained and leased checkpoints, and those of an upload whose targets have left.
NeededPieces list_needed_pieces(const ClusterState& state, const Job& job);

struct ReplicaStatus {
  std::vector<proto::Piece> unsafe_pieces;  // see is_file_safe
  bool has_unreported_piece = false;        // as in NeededPieces
  // The manifest is not a safe file itself, or does not yet list the replicas that make a piece safe.
  bool is_manifest_unsafe = false;
  // A safe file is not fully replicated. It is false while a generation runs, which keeps adding files that
  // repair has yet to copy.
  bool lacks_further_replicas = false;
  bool lacks_second_rack = false;  // likewise, for a piece in one of several usable racks

  bool is_safe() const {
    return unsafe_pieces.empty() && !has_unreported_piece && !is_manifest_unsafe && !lacks_further_replicas &&
           !lacks_second_rack;
  }
};

ReplicaStatus compute_replica_status(const ClusterState& state, const Job& job);

// False only if the job's status is safe. It takes no time per piece.
bool may_be_under_replicated(const ClusterState& state, const std::string& job_id);

// The jobs and uploads whose status is not safe.
std::vector<const Job*> list_under_replicated_jobs(const ClusterState& state);

// Why the stored files do not allow the draining `machine` to be switched off, or empty. A piece that no
// known worker can bring back delays only a machine whose own files are unknown.
std::string describe_replica_dependency(const ClusterState& state, const std::string& machine);

// The workers that may return with a piece that has no readable replica.
std::set<std::string> list_awaited_holders(const ClusterState& state);

}  // namespace halograph
