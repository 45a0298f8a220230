// Reading a job's saved checkpoint.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "checkpoint/manifest.h"
#include "checkpoint/transfer_server.h"
#include "coordinator/api/handlers.h"
#include "coordinator/api/job_views.h"
#include "coordinator/api/piece_reader.h"
#include "coordinator/leader/data_availability.h"
#include "coordinator/leader/download_leases.h"
#include "coordinator/leader/job_replay.h"

namespace halograph {
namespace {

using nlohmann::json;

const proto::Manifest& require_saved_manifest(const Job& job) {
  require_confirmed_progress(job);
  if (get_saved_manifest(job) == nullptr) {
    throw_error(ErrorCode::kNotFound, "job {} has no saved checkpoint yet", job.record.job_id());
  }
  return *get_saved_manifest(job);
}

// Only the saved manifest is kept, so the pieces of older retained checkpoints come from the inventories.
std::optional<proto::Piece> find_retained_piece(const ClusterState& state, const Job& job,
                                                const std::string& name, std::optional<Step> step,
                                                std::optional<int64_t> generation) {
  const auto is_selected = [&](const auto& candidate) {
    return (!step || candidate.step() == *step) &&
           (!generation || std::cmp_equal(candidate.generation(), *generation));
  };
  const proto::Manifest* manifest = get_saved_manifest(job);
  if (const proto::Piece* piece = manifest != nullptr ? find_piece(*manifest, name) : nullptr;
      piece != nullptr && is_selected(*piece)) {
    return *piece;
  }
  const std::vector<proto::CheckpointId> checkpoints = list_retained_checkpoints(state, job);
  const auto checkpoint = std::ranges::find_if(checkpoints, is_selected);
  if (!step || checkpoint == checkpoints.end()) {
    return std::nullopt;
  }
  for (const auto& [worker, machine] : state.replicas.get_job_holders(job.record.job_id())) {
    for (const proto::Piece& piece : state.replicas.get_inventory(worker).at(job.record.job_id()).pieces()) {
      if (piece.name() == name && piece.step() == checkpoint->step() &&
          piece.generation() == checkpoint->generation()) {
        return piece;
      }
    }
  }
  return std::nullopt;
}

// The piece that the path and the query name.
PieceSources locate_requested_piece(ApiCall& call) {
  const std::optional<int64_t> step = call.get_query_number<int64_t>("step", 0, INT64_MAX);
  const std::optional<int64_t> generation = call.get_query_number<int64_t>("generation", 0, INT64_MAX);
  PieceSources sources;
  call.access_state([&](ClusterState& state) {
    const Job& job = call.get_job(state);
    require_confirmed_progress(job);
    const std::optional<proto::Piece> piece =
        find_retained_piece(state, job, call.get_path_parameter(1), step, generation);
    if (!piece) {
      throw_error(ErrorCode::kNotFound, "job {} retains no piece '{}' of step {}; its saved step is now {}",
                  job.record.job_id(), call.get_path_parameter(1), step.value_or(get_saved_step(job)),
                  get_saved_step(job));
    }
    sources = locate_available_piece(state, job, *piece);
  });
  return sources;
}

json format_piece(const std::string& job_id, const proto::Piece& piece, DataState data_state) {
  const std::string path = get_piece_path(job_id, piece);
  json replicas = json::array();
  for (const proto::Replica& replica : piece.replicas()) {
    replicas.push_back({{"worker", replica.worker()}, {"machine", replica.machine()}, {"path", path}});
  }
  return {{"name", piece.name()},
          {"step", piece.step()},
          {"generation", piece.generation()},
          {"checksum", piece.checksum()},
          {"byte_count", piece.byte_count()},
          {"data_state", get_data_state_name(data_state)},
          {"replicas", std::move(replicas)}};
}

}  // namespace

ApiResponse handle_get_checkpoint(ApiCall& call) {
  proto::Manifest manifest;
  std::map<std::string, DataState> data_states;
  call.access_state([&](ClusterState& state) {
    const Job& job = call.get_job(state);
    manifest = require_saved_manifest(job);
    for (const proto::Piece& piece : manifest.pieces()) {
      data_states[piece.name()] = compute_piece_availability(state, job, piece).state;
    }
  });
  json pieces = json::array();
  json history_pieces = json::array();
  for (const proto::Piece& piece : manifest.pieces()) {
    (is_history_piece(piece) ? history_pieces : pieces)
        .push_back(format_piece(manifest.job_id(), piece, data_states.at(piece.name())));
  }
  std::ranges::sort(history_pieces.get_ref<json::array_t&>(), {},
                    [](const json& piece) { return piece.at("step").get<Step>(); });
  return make_json_response({{"step", manifest.step()},
                             {"generation", manifest.generation()},
                             {"is_final", manifest.is_final()},
                             {"pieces", std::move(pieces)},
                             {"history_pieces", std::move(history_pieces)}});
}

ApiResponse handle_get_manifest(ApiCall& call) {
  proto::Manifest manifest;
  call.access_state([&](ClusterState& state) {
    const Job& job = call.get_job(state);
    manifest = require_saved_manifest(job);
    manifest.set_replay_maps_json(format_replay_maps(job));
  });
  return {.content_type = "application/octet-stream", .body = manifest.SerializeAsString()};
}

ApiResponse handle_get_piece(ApiCall& call) {
  const int64_t offset = call.get_query_number<int64_t>("offset", 0, INT64_MAX).value_or(0);
  const int64_t byte_count =
      call.get_query_number<int64_t>("length", 0, kMaxPieceChunkBytes).value_or(kMaxPieceChunkBytes);
  const int64_t holder_index = call.get_query_number<int64_t>("holder", 0, INT64_MAX).value_or(0);
  PieceSources sources = locate_requested_piece(call);
  if (!sources.holders.empty()) {
    std::ranges::rotate(sources.holders,
                        sources.holders.begin() + holder_index % std::ssize(sources.holders));
  }
  if (std::cmp_greater(offset, sources.piece.byte_count())) {
    throw_error(ErrorCode::kInvalidArgument, "offset is {}, but piece {} has {} bytes", offset,
                sources.piece.name(), sources.piece.byte_count());
  }
  return {.content_type = "application/octet-stream",
          .body = read_piece_range(call.get_environment(), sources, offset, byte_count)};
}

ApiResponse handle_get_piece_urls(ApiCall& call) {
  const PieceSources sources = locate_requested_piece(call);
  const TransferGrant grant{"GET", call.get_path_parameter(0), sources.piece};
  return make_json_response(
      {{"urls", sign_transfer_urls(call.get_options().token_signing_key, grant, sources.holders)}});
}

}  // namespace halograph
