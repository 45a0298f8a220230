#include "coordinator/api/piece_reader.h"

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include "checkpoint/piece_file.h"
#include "checkpoint/replica_client.h"
#include "common/api_condition.h"
#include "common/error.h"
#include "coordinator/leader/data_availability.h"
#include "training/model_state_scan.h"

namespace halograph {
namespace {

// The payload of a piece. It ends early after a failure, which verify_file reports.
class PayloadStream final : public google::protobuf::io::CopyingInputStream {
 public:
  PayloadStream(const CoordinatorEnvironment& environment, const PieceSources& sources)
      : environment_(environment), sources_(sources), verifier_(sources.piece) {}

  int Read(void* buffer, int size) override {
    if (unread_bytes_.empty() && !read_chunk()) {
      return 0;
    }
    const size_t byte_count = unread_bytes_.copy(static_cast<char*>(buffer), size);
    unread_bytes_.remove_prefix(byte_count);
    return static_cast<int>(byte_count);
  }

  // Reads the rest of the file. Throws kUnavailable unless it is complete and intact.
  void verify_file() {
    while (read_chunk()) {
    }
    if (failure_) {
      std::rethrow_exception(failure_);
    }
    try {
      verifier_.verify_file();
    } catch (const Error& error) {
      throw Error(ErrorCode::kUnavailable, error.what());
    }
  }

 private:
  bool read_chunk() {
    constexpr uint64_t kChunkBytes = uint64_t{4} << 20;
    if (failure_ || verifier_.get_offset() >= sources_.piece.byte_count()) {
      return false;
    }
    try {
      chunk_ = read_piece_range(environment_, sources_, verifier_.get_offset(), kChunkBytes);
    } catch (const Error&) {
      failure_ = std::current_exception();
      return false;
    }
    unread_bytes_ = verifier_.append_bytes(chunk_);
    return !unread_bytes_.empty();
  }

  const CoordinatorEnvironment& environment_;
  PieceSources sources_;
  PieceVerifier verifier_;
  Bytes chunk_;
  ByteView unread_bytes_;
  std::exception_ptr failure_;
};

}  // namespace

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

Bytes read_piece_range(const CoordinatorEnvironment& environment, PieceSources& sources, uint64_t offset,
                       uint64_t byte_count) {
  ReplicaClient client(environment.network, environment.runtime, sources.response_timeout);
  std::string failure = "no live worker holds it";
  for (; !sources.holders.empty(); sources.holders.erase(sources.holders.begin())) {
    const proto::WorkerInfo& holder = sources.holders.front();
    try {
      return client.read_range({holder.address(), sources.job_id, sources.piece}, offset, byte_count);
    } catch (const Error& error) {
      failure = fmt::format("worker {}: {}", holder.name(), error.what());
    }
  }
  throw_error(ErrorCode::kUnavailable, "cannot read piece {} of step {}: {}", sources.piece.name(),
              sources.piece.step(), failure);
}

proto::ModelState download_model_state(const CoordinatorEnvironment& environment, const PieceSources& sources,
                                       const StepRecordVisitor& visit_record) {
  PayloadStream payload(environment, sources);
  google::protobuf::io::CopyingInputStreamAdaptor stream(&payload);
  try {
    proto::ModelState model = scan_model_state(stream, sources.piece.step(), visit_record);
    payload.verify_file();
    return model;
  } catch (const Error& error) {
    payload.verify_file();  // Another replica may be valid.
    throw_error(ErrorCode::kConflict, "piece {} of step {} is invalid: {}", sources.piece.name(),
                sources.piece.step(), error.what());
  }
}

}  // namespace halograph
