// Reads checkpoint pieces from the workers that hold them.
#pragma once

#include "coordinator/interfaces/coordinator_environment.h"
#include "coordinator/leader/cluster_state.h"
#include "training/step_history.h"

namespace halograph {

struct PieceSources {
  std::string job_id;
  proto::Piece piece;
  std::vector<proto::WorkerInfo> holders;
  Duration response_timeout{};
};

PieceSources locate_piece(const ClusterState& state, const Job& job, proto::Piece piece);

// The same, but throws kPieceLostCondition or kUnavailable if no live worker holds the piece.
PieceSources locate_available_piece(const ClusterState& state, const Job& job, const proto::Piece& piece);

// Blocks. Throws kUnavailable if no holder delivers the range. Removes the holders that fail from `sources`.
Bytes read_piece_range(const CoordinatorEnvironment& environment, PieceSources& sources, uint64_t offset,
                       uint64_t byte_count);

// Applies scan_model_state to a model or history piece. Throws kUnavailable if the piece cannot be read now,
// and kConflict if its contents are invalid. The visited records are verified only once it returns.
proto::ModelState download_model_state(const CoordinatorEnvironment& environment, const PieceSources& sources,
                                       const StepRecordVisitor& visit_record);

}  // namespace halograph
