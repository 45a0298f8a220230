// Reading a job's saved checkpoint.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "checkpoint/manifest.h"
#include "checkpoint/transfer_server.h"
#include "common/api_condition.h"
#include "coordinator/api/handlers.h"
#include "coordinator/api/job_views.h"
#include "coordinator/api/piece_reader.h"
#include "coordinator/leader/data_availability.h"
#include "coordinator/leader/download_leases.h"
#include "coordinator/leader/job_replay.h"
#include "training.pb.h"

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
    const DataAvailability availability = compute_piece_availability(state, job, *piece);
    if (availability.state == DataState::kLost) {
      throw ApiConditionError(ErrorCode::kConflict, kPieceLostCondition, availability.error);
    }
    if (availability.state == DataState::kUnavailable) {
      throw Error(ErrorCode::kUnavailable, availability.error);
    }
    sources = locate_piece(state, job, *piece);
  });
  return sources;
}

// The pieces that hold the records of the saved steps after job.history_step, in order. That step is reset
// once a skipped piece has a holder again.
std::vector<PieceSources> locate_unread_history(const ClusterState& state, Job& job) {
  const auto has_holder = [&](const proto::Piece& piece) {
    return !state.replicas.get_piece_holders(job.record.job_id(), piece).empty();
  };
  if (std::erase_if(job.skipped_history_pieces, [&](const auto& item) { return has_holder(item.second); }) >
      0) {
    job.history_step = -1;
  }
  std::vector<PieceSources> sources;
  if (get_saved_step(job) <= job.history_step) {
    return sources;
  }
  const proto::Manifest& manifest = *get_saved_manifest(job);
  for (const proto::Piece& piece : list_history_pieces(manifest.pieces())) {
    if (!has_holder(piece) && piece.step() > job.history_step) {
      job.skipped_history_pieces[piece.step()] = piece;
    } else if (piece.step() > job.history_step) {
      sources.push_back(locate_piece(state, job, piece));
    }
  }
  sources.push_back(locate_piece(state, job, *find_piece(manifest, kModelPieceName)));
  return sources;
}

// Returns nothing if a piece cannot be downloaded. The chart then shows only what heartbeats gave.
HistorySample download_history(const ApiCall& call, const std::vector<PieceSources>& pieces) {
  HistorySample history;
  for (const PieceSources& sources : pieces) {
    const std::optional<proto::ModelState> model = download_model_state(call.get_environment(), sources);
    if (!model) {
      return {};
    }
    for (const proto::StepRecord& record : model->history()) {
      proto::HistoryPoint& point = history[record.step()];
      point.set_loss(record.loss());
      point.set_max_staleness(record.max_staleness());
      point.set_is_fresh(record.is_fresh());
      *point.mutable_metrics() = record.metrics();
    }
    thin_history(history);
  }
  return history;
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

json format_history(const HistorySample& history, Step from_step) {
  json points = json::array();
  for (auto entry = history.lower_bound(from_step); entry != history.end(); ++entry) {
    const auto& [step, point] = *entry;
    json object = format_number_map(point.metrics());
    object.update({{"step", step},
                   {"loss", point.loss()},
                   {"max_staleness", point.max_staleness()},
                   {"exchange_mode", point.is_fresh() ? "fresh" : "stale"}});
    points.push_back(std::move(object));
  }
  return points;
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

ApiResponse handle_get_history(ApiCall& call) {
  const Step from_step = call.get_query_number<int64_t>("from_step", 0, INT64_MAX).value_or(0);
  std::vector<PieceSources> sources;
  Step known_step = 0;
  call.access_state([&](ClusterState& state) {
    Job& job = call.get_job(state);
    require_confirmed_progress(job);
    sources = locate_unread_history(state, job);
    known_step = job.history_step;
  });
  HistorySample saved_history = download_history(call, sources);
  json points;
  call.access_state([&](ClusterState& state) {
    Job& job = call.get_job(state);
    if (!saved_history.empty() && job.history_step == known_step) {
      job.history_step = sources.back().piece.step();
      job.history.erase(job.history.lower_bound(saved_history.begin()->first),
                        job.history.upper_bound(job.history_step));
      job.history.merge(saved_history);
      thin_history(job.history);
    }
    points = format_history(job.history, from_step);
  });
  return make_json_response({{"history", std::move(points)}});
}

}  // namespace halograph
