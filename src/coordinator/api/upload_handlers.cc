// Uploads of a job's initial state. An upload's pieces go straight to two workers under the ID that its job
// will have, so the job starts from them as from any checkpoint.
#include <nlohmann/json.hpp>

#include "checkpoint/manifest.h"
#include "checkpoint/replica_client.h"
#include "coordinator/api/handlers.h"
#include "coordinator/api/job_admission.h"
#include "coordinator/leader/checkpoint_commit.h"
#include "coordinator/leader/replica_repair.h"
#include "training.pb.h"

namespace halograph {
namespace {

// With its replica lists, the manifest must fit in one transaction of the store.
constexpr size_t kMaxManifestBytes = size_t{384} << 10;
// The model, 1,000 caches, and the history of the longest job.
constexpr int kMaxPieceCount = 1200;
constexpr Generation kMaxGeneration = Generation{1} << 48;

// Keeps what a job restores: its results are computed again.
proto::Manifest parse_uploaded_manifest(const Bytes& body) {
  proto::Manifest manifest = parse_manifest(body, "the uploaded manifest");
  const google::protobuf::RepeatedPtrField<proto::Piece> pieces = std::move(*manifest.mutable_pieces());
  manifest.clear_pieces();
  for (proto::Piece piece : pieces) {
    if (is_restorable_piece(piece) &&
        (piece.generation() == manifest.generation() || is_history_piece(piece))) {
      piece.clear_replicas();
      *manifest.add_pieces() = std::move(piece);
    }
  }
  manifest.clear_job_record();
  manifest.clear_revision();
  manifest.set_is_final(false);
  if (manifest.generation() == 0 || manifest.generation() > kMaxGeneration ||
      find_piece(manifest, kModelPieceName) == nullptr || manifest.pieces_size() > kMaxPieceCount ||
      manifest.ByteSizeLong() > kMaxManifestBytes || manifest.dataset_checksum().empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "the uploaded manifest, with generation={} and {} pieces, is not that of a saved checkpoint",
                manifest.generation(), manifest.pieces_size());
  }
  const nlohmann::json config = nlohmann::json::parse(manifest.config_json(), nullptr, false);
  if (std::ranges::any_of(config, &nlohmann::json::is_structured)) {
    throw_error(ErrorCode::kInvalidArgument, "the settings in the uploaded manifest are nested");
  }
  parse_job_config(config);
  return manifest;
}

uint64_t get_uploaded_weight_bytes(const Bytes& body) {
  proto::ModelState model;
  if (!model.ParseFromString(body) || model.step() != 0 || model.weights().empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "the body is not a serialized ModelState with weights at step 0");
  }
  return model.weights().size();
}

std::string register_upload(ApiCall& call, proto::Manifest manifest, uint64_t weight_bytes) {
  std::string upload_id;
  call.access_state([&](ClusterState& state) {
    if (!has_two_live_machines(state)) {
      throw_error(ErrorCode::kUnavailable, "an upload needs live workers on two machines");
    }
    Job& job = create_job(state, call.get_caller().name(), call.get_environment().runtime);
    upload_id = job.record.job_id();
    const std::vector<StorageCandidate> candidates = list_storage_candidates(state, job);
    for (proto::Piece& piece : *manifest.mutable_pieces()) {
      Holders targets;
      for (const std::string& name : select_copy_targets(upload_id + piece.name(), 0, {}, 2, candidates)) {
        targets[name] = state.workers.at(name).info.machine();
      }
      set_replicas(piece, targets);
    }
    manifest.set_job_id(upload_id);
    job.record.set_state(proto::JobRecord::UPLOADING);
    job.record.set_generation(manifest.generation());
    job.record.set_upload_weight_bytes(weight_bytes);
    *job.record.mutable_upload_manifest() = manifest;
    job.queue_time = state.now;
    mark_job_changed(state, job);
  });
  return upload_id;
}

void write_upload_range(ApiCall& call, const std::string& upload_id, const std::string& piece_name,
                        uint64_t offset, ByteView bytes) {
  std::vector<PieceTransfer> transfers;
  call.access_state([&](ClusterState& state) {
    Job& upload = get_upload(state, upload_id, call.get_caller().name());
    upload.queue_time = state.now;
    const proto::Piece* piece = find_piece(upload.record.upload_manifest(), piece_name);
    if (piece == nullptr) {
      throw_error(ErrorCode::kNotFound, "upload {} has no piece '{}'", upload_id, piece_name);
    }
    if (bytes.empty() || offset > piece->byte_count() || bytes.size() > piece->byte_count() - offset) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{} bytes at offset={} are not a part of piece {}, which has {}", bytes.size(), offset,
                  piece_name, piece->byte_count());
    }
    for (const proto::Replica& replica : piece->replicas()) {
      const Worker* worker = find_worker(state, replica.worker());
      if (worker == nullptr || worker->status == WorkerStatus::kLost) {
        throw_error(ErrorCode::kConflict, "worker {} was lost during upload {}; start the upload again",
                    replica.worker(), upload_id);
      }
      transfers.push_back({worker->info.address(), upload_id, *piece});
      transfers.back().piece.clear_replicas();
    }
  });
  ReplicaClient client(call.get_environment().network, call.get_environment().runtime);
  for (const PieceTransfer& transfer : transfers) {
    try {
      client.write_range(transfer, offset, {&bytes, 1});
    } catch (const Error& error) {
      // A worker's refusal, as for a wrong checksum or a full disk, would only be repeated.
      throw Error(error.get_code() == ErrorCode::kIo ? ErrorCode::kConflict : error.get_code(), error.what());
    }
  }
}

std::string upload_model_state(ApiCall& call) {
  const Bytes& body = call.get_request().body;
  const uint64_t weight_bytes = get_uploaded_weight_bytes(body);
  const EncodedPiece encoded = encode_piece(kModelPieceName, /*step=*/0, /*generation=*/0, body);
  proto::Manifest manifest;
  *manifest.add_pieces() = encoded.piece;
  std::string upload_id = register_upload(call, std::move(manifest), weight_bytes);
  write_upload_range(call, upload_id, encoded.piece.name(), 0, encoded.header + encoded.payload);
  return upload_id;
}

}  // namespace

ApiResponse handle_create_upload(ApiCall& call) {
  const auto entry = call.get_request().query.find("kind");
  const std::string kind = entry == call.get_request().query.end() ? "model" : entry->second;
  if (kind != "model" && kind != "checkpoint") {
    throw_error(ErrorCode::kInvalidArgument, "kind is '{}', expected model or checkpoint", kind);
  }
  return make_json_response(
      {{"upload_id", kind == "model"
                         ? upload_model_state(call)
                         : register_upload(call, parse_uploaded_manifest(call.get_request().body), 0)}});
}

ApiResponse handle_put_upload_piece(ApiCall& call) {
  const int64_t offset = call.get_query_number<int64_t>("offset", 0, INT64_MAX).value_or(0);
  const Bytes& body = call.get_request().body;
  write_upload_range(call, call.get_path_parameter(0), call.get_path_parameter(1), offset, body);
  return make_json_response({{"offset", offset + body.size()}});
}

}  // namespace halograph
