// Turns receipts into committed manifests, and committed manifests into saved steps.
#pragma once

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// Commits the job's complete checkpoint once every piece is on two machines. Marks the committed manifest as
// saved once that commit is confirmed, and two machines have the manifest and still have each piece. A final
// one then ends the job. All three wait, together for one timeout, until the irreplaceable files are placed.
void advance_checkpoints(ClusterState& state, Job& job);

// The checkpoint whose receipts are all in but which is neither committed nor released for deletion, or null.
const proto::Receipt* get_uncommitted_checkpoint(const Job& job);

// Makes `manifest` the job's committed one, with its present holders as replicas. It replaces an unsaved one.
void commit_manifest(ClusterState& state, Job& job, proto::Manifest manifest);

// The same for the upload from which a job starts, which no worker archives.
void commit_uploaded_manifest(ClusterState& state, Job& job, proto::Manifest manifest);

// Raises the revision of the job's manifest, so that workers store its replica lists again.
void revise_manifest(ClusterState& state, Job& job);

void set_replicas(proto::Piece& piece, const Holders& holders);

// Whether the worker has seen the checkpoint of `step`, or a later one, complete in the job's archive.
bool shows_archived_step(const proto::RunReport& report, Step step);

// An empty `error` means that the committed checkpoint is archived, or need not be.
void set_archive_error(ClusterState& state, Job& job, const std::string& error);

}  // namespace halograph
