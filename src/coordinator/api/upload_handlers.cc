// Uploads of a job's initial state. An upload's pieces go straight to two workers under the ID that its job
// will have, so the job starts from them as from any checkpoint.
#include <boost/algorithm/string/split.hpp>
#include <charconv>
#include <nlohmann/json.hpp>

#include "checkpoint/manifest.h"
#include "checkpoint/replica_client.h"
#include "checkpoint/transfer_server.h"
#include "common/api_condition.h"
#include "coordinator/api/handlers.h"
#include "coordinator/api/job_admission.h"
#include "coordinator/leader/checkpoint_commit.h"
#include "coordinator/leader/replica_repair.h"
#include "coordinator/policy/replica_placement.h"
#include "model/architecture_settings.h"
#include "training.pb.h"
#include "training/model_state_scan.h"

namespace halograph {
namespace {

// With its replica lists, the manifest must fit in one transaction of the store.
constexpr size_t kMaxManifestBytes = size_t{384} << 10;
// The model, 1,000 caches, as many pieces of node embeddings, and the history of the longest job.
constexpr int kMaxPieceCount = 2200;
constexpr size_t kMaxArchitectureBytes = size_t{128} << 10;
constexpr Generation kMaxGeneration = Generation{1} << 48;
// Half of a client's default --retry-timeout, which does not grow with the failure timeout.
constexpr Duration kMaxWriteFailureDuration = std::chrono::seconds(30);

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
  manifest.clear_input_description();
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

struct UploadedWeights {
  uint64_t byte_count = 0;
  std::string architecture_json;
};

UploadedWeights describe_uploaded_weights(const Bytes& body) {
  validate_model_state(body);
  proto::ModelState model;
  if (!model.ParseFromString(body) || model.step() != 0 || model.weights().empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "the body is not a serialized ModelState with weights at step 0");
  }
  const std::string& architecture = model.architecture_json();
  if (architecture.size() > kMaxArchitectureBytes) {
    throw_error(ErrorCode::kInvalidArgument, "architecture_json has {} bytes, expected at most {}",
                architecture.size(), kMaxArchitectureBytes);
  }
  return {model.weights().size(), architecture.empty() ? "" : parse_architecture(architecture).dump()};
}

// Ranks machines with a failed upload last: a firewall or a full disk affects each of their workers.
std::vector<StorageCandidate> list_upload_candidates(const ClusterState& state, const Job& upload,
                                                     bool has_only_weights) {
  std::set<std::string> failed_machines;
  for (const auto& [name, worker] : state.workers) {
    if (worker.faults.has_failed_upload) {
      failed_machines.insert(worker.info.machine());
    }
  }
  std::vector<StorageCandidate> candidates = list_storage_candidates(state, upload);
  for (StorageCandidate& candidate : candidates) {
    // Each retry of weights is a new upload, which a preference for the few idle workers would give the same
    // targets.
    if (has_only_weights) {
      candidate.rank = std::max<int>(candidate.rank, kOtherJob);
    }
    if (failed_machines.contains(candidate.machine)) {
      candidate.rank = std::max<int>(candidate.rank, kFailedUpload);
    }
  }
  return candidates;
}

std::string register_upload(ApiCall& call, proto::Manifest manifest, const UploadedWeights& weights) {
  std::string upload_id;
  call.access_state([&](ClusterState& state) {
    if (!has_two_live_machines(state)) {
      throw_error(ErrorCode::kUnavailable, "an upload needs live workers on two machines");
    }
    evict_unused_upload(state, call.get_caller().name());
    require_job_capacity(state, call.get_caller().name(), 1);
    Job& job = create_job(state, call.get_caller().name(), call.get_environment().runtime);
    upload_id = job.record.job_id();
    const ReplicaPlacement placement(list_upload_candidates(state, job, weights.byte_count > 0));
    for (proto::Piece& piece : *manifest.mutable_pieces()) {
      // Repair adds any further replicas after the submission.
      set_replicas(piece, placement.select_holders({{kSavedMachineCount}, upload_id + piece.name()}));
    }
    manifest.set_job_id(upload_id);
    change_record(state, job).set_state(proto::JobRecord::UPLOADING);
    change_record(state, job).set_generation(manifest.generation());
    change_record(state, job).set_upload_weight_bytes(weights.byte_count);
    change_record(state, job).set_upload_architecture_json(weights.architecture_json);
    *change_record(state, job).mutable_upload_manifest() = manifest;
    job.queue_time = state.now;
    mark_job_changed(state, job);
  });
  return upload_id;
}

struct UploadTargets {
  proto::Piece piece;
  std::vector<proto::WorkerInfo> workers;
};

UploadTargets find_upload_targets(ApiCall& call, const std::string& upload_id,
                                  const std::string& piece_name) {
  UploadTargets targets;
  call.access_state([&](ClusterState& state) {
    Job& upload = get_upload(state, upload_id, call.get_caller().name());
    upload.queue_time = state.now;
    const proto::Piece* piece = find_piece(upload.record.upload_manifest(), piece_name);
    if (piece == nullptr) {
      throw_error(ErrorCode::kNotFound, "upload {} has no piece '{}'", upload_id, piece_name);
    }
    for (const proto::Replica& replica : piece->replicas()) {
      const Worker* worker = find_worker(state, replica.worker());
      if (worker == nullptr || worker->status == WorkerStatus::kLost) {
        throw ApiConditionError(ErrorCode::kConflict, kUploadLostCondition,
                                fmt::format("worker {} was lost during upload {}; start the upload again",
                                            replica.worker(), upload_id));
      }
      targets.workers.push_back(worker->info);
    }
    targets.piece = *piece;
  });
  return targets;
}

// Returns whether the upload must start again: this write has been failing for the failure timeout or
// kMaxWriteFailureDuration, or it `is_invalid` after a failure, which has removed the worker's partial file.
bool record_upload_failure(ApiCall& call, const std::string& upload_id, const std::string& piece_name,
                           uint64_t offset, const std::string& worker_name, bool is_invalid) {
  bool is_lost = false;
  call.access_state([&](ClusterState& state) {
    Job& upload = get_upload(state, upload_id, call.get_caller().name());
    const auto entry = upload.failed_upload_writes.find(piece_name);
    const bool is_repeated = entry != upload.failed_upload_writes.end() && entry->second.first == offset;
    const Instant start_time = is_repeated ? entry->second.second : upload.queue_time;
    const Duration timeout = std::min(get_timeouts(state).failure, kMaxWriteFailureDuration);
    is_lost = is_invalid ? is_repeated : has_lasted(state, start_time, timeout);
    if (!is_invalid) {
      upload.failed_upload_writes[piece_name] = {offset, start_time};
    }
    if (Worker* worker = find_worker(state, worker_name); worker != nullptr && is_lost) {
      worker->faults.last_fault_time = state.now;
      worker->faults.has_failed_upload = true;
    }
  });
  return is_lost;
}

void write_upload_range(ApiCall& call, const std::string& upload_id, const UploadTargets& targets,
                        uint64_t offset, std::initializer_list<ByteView> segments) {
  ReplicaClient client(call.get_environment().network, call.get_environment().runtime);
  for (const proto::WorkerInfo& worker : targets.workers) {
    try {
      client.write_range(
          {.address = worker.address(), .job_id = upload_id, .piece = targets.piece, .is_user_upload = true},
          offset, segments);
    } catch (const Error& error) {
      const bool is_invalid = dynamic_cast<const InvalidWriteError*>(&error) != nullptr;
      if (record_upload_failure(call, upload_id, targets.piece.name(), offset, worker.name(), is_invalid)) {
        throw ApiConditionError(ErrorCode::kConflict, kUploadLostCondition,
                                fmt::format("{}; start the upload again", error.what()));
      }
      throw Error(is_invalid ? ErrorCode::kConflict : ErrorCode::kUnavailable, error.what());
    }
  }
}

// The query's node_embeddings lists CHECKSUM-BYTE_COUNT for each of the pieces that the client will send.
void add_embeddings_pieces(const ApiCall& call, proto::Manifest& manifest) {
  const auto entry = call.get_request().query.find("node_embeddings");
  if (entry == call.get_request().query.end()) {
    return;
  }
  std::vector<std::string> items;
  boost::split(items, entry->second, [](char character) { return character == ','; });
  for (uint32_t index = 0; index < items.size(); ++index) {
    const std::string& item = items[index];
    const size_t separator = item.find('-');
    uint64_t byte_count = 0;
    const char* end = item.data() + item.size();
    if (separator == std::string::npos ||
        std::from_chars(item.data() + separator + 1, end, byte_count).ptr != end ||
        byte_count <= kPieceHeaderBytes) {
      throw_error(ErrorCode::kInvalidArgument,
                  "node_embeddings has {:?}, expected a piece's checksum, a hyphen and its byte count", item);
    }
    proto::Piece& piece = *manifest.add_pieces();
    piece.set_name(get_embeddings_piece_name(index));
    piece.set_checksum(item.substr(0, separator));
    piece.set_byte_count(byte_count);
    validate_piece(piece);
  }
}

std::string upload_model_state(ApiCall& call) {
  const Bytes& body = call.get_request().body;
  const UploadedWeights weights = describe_uploaded_weights(body);
  const EncodedPiece encoded = describe_payload(kModelPieceName, /*step=*/0, /*generation=*/0, body);
  proto::Manifest manifest;
  *manifest.add_pieces() = encoded.piece;
  add_embeddings_pieces(call, manifest);
  std::string upload_id = register_upload(call, std::move(manifest), weights);
  write_upload_range(call, upload_id, find_upload_targets(call, upload_id, encoded.piece.name()), 0,
                     {encoded.header, body});
  return upload_id;
}

// Empty unless the query names a directory that workers may read.
std::string resolve_source_directory(ApiCall& call) {
  const auto entry = call.get_request().query.find("directory");
  if (entry == call.get_request().query.end() || !entry->second.starts_with('/') ||
      entry->second.find('\0') != std::string::npos) {
    return "";
  }
  try {
    return std::any_cast<std::string>(call.run_dataset_task(
        "directory " + entry->second,
        [directory = entry->second,
         roots = call.get_options().cluster.dataset_roots](DatasetTasks::Controls& /*controls*/) {
          return std::any(resolve_allowed_location("directory", directory, roots));
        }));
  } catch (const Error&) {
    return "";
  }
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
                         : register_upload(call, parse_uploaded_manifest(call.get_request().body), {})}});
}

ApiResponse handle_put_upload_piece(ApiCall& call) {
  const int64_t offset = call.get_query_number<int64_t>("offset", 0, INT64_MAX).value_or(0);
  const Bytes& body = call.get_request().body;
  const UploadTargets targets =
      find_upload_targets(call, call.get_path_parameter(0), call.get_path_parameter(1));
  if (body.empty() || offset + body.size() > targets.piece.byte_count()) {
    throw_error(ErrorCode::kInvalidArgument, "{} bytes at offset={} are not a part of piece {}, which has {}",
                body.size(), offset, targets.piece.name(), targets.piece.byte_count());
  }
  write_upload_range(call, call.get_path_parameter(0), targets, offset, {body});
  return make_json_response({{"offset", offset + body.size()}});
}

ApiResponse handle_get_upload_urls(ApiCall& call) {
  const UploadTargets targets =
      find_upload_targets(call, call.get_path_parameter(0), call.get_path_parameter(1));
  const TransferGrant grant{"PUT", call.get_path_parameter(0), targets.piece, resolve_source_directory(call)};
  return make_json_response(
      {{"urls", sign_transfer_urls(call.get_options().token_signing_key, grant, targets.workers)},
       {"may_read_directory", !grant.source_directory.empty()}});
}

}  // namespace halograph
