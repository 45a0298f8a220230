// The one definition of a safe file, which repair, drain and the metric share: it is readable on two
// machines that are not draining. That is required of every retained, leased or uploaded checkpoint.
#pragma once

#include <vector>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

Holders select_staying_holders(const ClusterState& state, Holders holders);

bool is_file_safe(const ClusterState& state, const Holders& holders);

// The holders of the latest revision of the committed manifest, or else of the record manifest.
Holders list_current_manifest_holders(const ClusterState& state, const Job& job);

// Up to release 0.2.0, workers refuse a record manifest.
bool can_store_manifest(const ClusterState& state, const Job& job, const std::string& worker);

// The listed replicas of `piece` that may return: their worker is not live, or cannot read the file.
Holders list_absent_replicas(const ClusterState& state, const Job& job, const proto::Piece& piece);

struct ReplicaStatus {
  // Only those of the committed manifest have replica lists.
  std::vector<proto::Piece> unsafe_pieces;
  // An older checkpoint has a piece that no live worker reports, so that even its name is unknown.
  bool has_unreported_piece = false;
  // The manifest is not a safe file itself, or does not yet list the replicas that make a piece safe.
  bool is_manifest_unsafe = false;

  bool is_safe() const { return unsafe_pieces.empty() && !has_unreported_piece && !is_manifest_unsafe; }
};

ReplicaStatus compute_replica_status(const ClusterState& state, const Job& job);

// The jobs and uploads whose status is not safe.
std::vector<const Job*> list_under_replicated_jobs(const ClusterState& state);

// Why the stored files do not allow the draining `machine` to be switched off, or empty. A piece that no
// known worker can bring back delays only a machine whose own files are unknown.
std::string describe_replica_dependency(const ClusterState& state, const std::string& machine);

// The workers that may return with a piece that has no readable replica.
std::set<std::string> list_awaited_holders(const ClusterState& state);

}  // namespace halograph
