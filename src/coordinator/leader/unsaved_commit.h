// Pieces can be lost between the commit of a checkpoint and its save. The previous checkpoint is retained
// until then, so the job can return to it.
#pragma once

#include <string>

#include "coordinator/leader/cluster_state.h"

namespace halograph {

// A piece of the unsaved commit that is not on two machines and keeps it from being saved, or null.
const proto::Piece* find_unreplicated_piece(const ClusterState& state, const Job& job);

// Acts on the pieces of an unsaved commit, and the results of an unfinished job, that have had no live holder
// for a timeout. Without the model or a new history piece, the commit is revoked. The results of an
// unfinished job are computed again. Otherwise the step is saved without its caches, or its results.
void resolve_missing_pieces(ClusterState& state, Job& job);

// Whether a piece for which resolve_missing_pieces waits has no live holder.
bool has_missing_piece(const Job& job);

// Call it before the unsaved commit is replaced. Workers that have stored its manifest then delete that.
void record_revoked_commit(ClusterState& state, Job& job);
bool is_commit_revoked(const Job& job, Step step, Generation generation);

}  // namespace halograph
