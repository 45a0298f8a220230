#include "coordinator/api/piece_reader.h"

#include "checkpoint/piece_file.h"
#include "checkpoint/replica_client.h"
#include "common/api_condition.h"
#include "common/error.h"
#include "coordinator/leader/data_availability.h"

namespace halograph {

PieceSources locate_piece(const ClusterState& state, const Job& job, proto::Piece piece) {
  piece.clear_replicas();
  const Holders& holders = state.replicas.get_piece_holders(job.record.job_id(), piece);
  PieceSources sources{.job_id = job.record.job_id(),
                       .piece = std::move(piece),
                       .response_timeout = get_timeouts(state).failure / 2};
  for (const proto::Member& member : list_source_members(state, holders, 0)) {
    sources.holders.push_back(state.workers.at(member.worker()).info);
  }
  return sources;
}

PieceSources locate_available_piece(const ClusterState& state, const Job& job, const proto::Piece& piece) {
  const DataAvailability availability = compute_piece_availability(state, job, piece);
  if (availability.state == DataState::kLost) {
    throw ApiConditionError(ErrorCode::kConflict, kPieceLostCondition, availability.error);
  }
  if (availability.state == DataState::kUnavailable) {
    throw Error(ErrorCode::kUnavailable, availability.error);
  }
  return locate_piece(state, job, piece);
}

Bytes read_piece_range(const CoordinatorEnvironment& environment, const PieceSources& sources,
                       uint64_t offset, uint64_t byte_count) {
  ReplicaClient client(environment.network, environment.runtime, sources.response_timeout);
  std::string failure = "no live worker holds it";
  for (const proto::WorkerInfo& holder : sources.holders) {
    try {
      return client.read_range({holder.address(), sources.job_id, sources.piece}, offset, byte_count);
    } catch (const Error& error) {
      failure = fmt::format("worker {}: {}", holder.name(), error.what());
    }
  }
  throw_error(ErrorCode::kUnavailable, "cannot read piece {} of step {}: {}", sources.piece.name(),
              sources.piece.step(), failure);
}

std::optional<proto::ModelState> download_model_state(const CoordinatorEnvironment& environment,
                                                      const PieceSources& sources) {
  const uint64_t byte_count = sources.piece.byte_count();
  proto::ModelState model;
  try {
    if (byte_count > kMaxDownloadedPieceBytes ||
        !model.ParseFromString(
            decode_piece(sources.piece, read_piece_range(environment, sources, 0, byte_count)))) {
      return std::nullopt;
    }
  } catch (const Error&) {
    return std::nullopt;
  }
  return model;
}

}  // namespace halograph
