// Reads checkpoint pieces from the workers that hold them.
#pragma once

#include "coordinator/interfaces/coordinator_environment.h"
#include "coordinator/leader/cluster_state.h"
#include "training.pb.h"

namespace halograph {

constexpr uint64_t kMaxDownloadedPieceBytes = uint64_t{256} << 20;

struct PieceSources {
  std::string job_id;
  proto::Piece piece;
  std::vector<proto::WorkerInfo> holders;
  Duration response_timeout{};
};

PieceSources locate_piece(const ClusterState& state, const Job& job, proto::Piece piece);

// The same, but throws kPieceLostCondition or kUnavailable if no live worker holds the piece.
PieceSources locate_available_piece(const ClusterState& state, const Job& job, const proto::Piece& piece);

// Blocks. Throws kUnavailable if no holder delivers the range.
Bytes read_piece_range(const CoordinatorEnvironment& environment, const PieceSources& sources,
                       uint64_t offset, uint64_t byte_count);

// Of a model or history piece. Returns nothing if it cannot be read now, or exceeds kMaxDownloadedPieceBytes.
std::optional<proto::ModelState> download_model_state(const CoordinatorEnvironment& environment,
                                                      const PieceSources& sources);

}  // namespace halograph
