// Reading a job's saved checkpoint.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "checkpoint/manifest.h"
#include "checkpoint/replica_client.h"
#include "coordinator/api/handlers.h"
#include "coordinator/api/job_views.h"
#include "training.pb.h"

namespace halograph {
namespace {

using nlohmann::json;

// A larger model piece is not downloaded for a chart, which then shows only what heartbeats gave.
constexpr uint64_t kMaxHistoryPieceBytes = uint64_t{256} << 20;

struct PieceSources {
  proto::Piece piece;
  std::vector<proto::Member> holders;
};

proto::Manifest read_saved_manifest(ApiCall& call) {
  proto::Manifest manifest;
  call.access_state([&](ClusterState& state) {
    const Job& job = call.get_job(state);
    require_confirmed_progress(state, job);
    if (get_saved_manifest(job) == nullptr) {
      throw_error(ErrorCode::kNotFound, "job {} has no saved checkpoint yet", job.record.job_id());
    }
    manifest = *get_saved_manifest(job);
  });
  manifest.clear_job_record();
  return manifest;
}

// Only the saved manifest is kept, so the pieces of older retained checkpoints come from the inventories.
std::optional<proto::Piece> find_retained_piece(const ClusterState& state, const Job& job,
                                                const proto::CheckpointId& checkpoint,
                                                const std::string& name) {
  const proto::Manifest* manifest = get_saved_manifest(job);
  if (manifest != nullptr && manifest->step() == checkpoint.step()) {
    const proto::Piece* piece = find_piece(*manifest, name);
    return piece != nullptr ? std::optional(*piece) : std::nullopt;
  }
  for (const auto& [worker, machine] : state.replicas.get_job_holders(job.record.job_id())) {
    for (const proto::Piece& piece : state.replicas.get_inventory(worker).at(job.record.job_id()).pieces()) {
      if (piece.name() == name && piece.step() == checkpoint.step() &&
          piece.generation() == checkpoint.generation()) {
        return piece;
      }
    }
  }
  return std::nullopt;
}

PieceSources locate_piece(const ClusterState& state, const Job& job, proto::Piece piece) {
  piece.clear_replicas();
  const Holders& holders = state.replicas.get_piece_holders(job.record.job_id(), piece);
  return {std::move(piece), list_source_members(state, holders, 0)};
}

Bytes read_piece_range(const ApiCall& call, const PieceSources& sources, uint64_t offset,
                       uint64_t byte_count) {
  const CoordinatorEnvironment& environment = call.get_environment();
  ReplicaClient client(environment.network, environment.runtime,
                       convert_to_duration(call.get_options().cluster.failure_timeout_seconds / 2));
  std::string failure = "no live worker holds it";
  for (const proto::Member& holder : sources.holders) {
    try {
      return client.read_range({holder.address(), call.get_path_parameter(0), sources.piece}, offset,
                               byte_count);
    } catch (const Error& error) {
      failure = fmt::format("worker {}: {}", holder.worker(), error.what());
    }
  }
  throw_error(ErrorCode::kUnavailable, "cannot read piece {} of step {}: {}", sources.piece.name(),
              sources.piece.step(), failure);
}

// Returns nothing if the piece cannot be read now.
std::map<Step, HistoryPoint> download_history(const ApiCall& call, const PieceSources& sources) {
  proto::ModelState model;
  try {
    if (!model.ParseFromString(
            decode_piece(sources.piece, read_piece_range(call, sources, 0, sources.piece.byte_count())))) {
      return {};
    }
  } catch (const Error&) {
    return {};
  }
  std::map<Step, HistoryPoint> history;
  for (const proto::StepRecord& record : model.history()) {
    history[record.step()] = {record.loss(),
                              record.max_staleness(),
                              record.is_fresh(),
                              {record.metrics().begin(), record.metrics().end()}};
  }
  thin_history(history, kMaxHistoryPointCount);
  return history;
}

json format_history(const std::map<Step, HistoryPoint>& history, Step from_step) {
  json points = json::array();
  for (auto entry = history.lower_bound(from_step); entry != history.end(); ++entry) {
    const auto& [step, point] = *entry;
    json object = point.metrics;
    object.update({{"step", step},
                   {"loss", point.loss},
                   {"max_staleness", point.max_staleness},
                   {"exchange_mode", point.is_fresh ? "fresh" : "stale"}});
    points.push_back(std::move(object));
  }
  return points;
}

}  // namespace

ApiResponse handle_get_checkpoint(ApiCall& call) {
  const proto::Manifest manifest = read_saved_manifest(call);
  json pieces = json::array();
  for (const proto::Piece& piece : manifest.pieces()) {
    const std::string path = get_piece_path(manifest.job_id(), piece);
    json replicas = json::array();
    for (const proto::Replica& replica : piece.replicas()) {
      replicas.push_back({{"worker", replica.worker()}, {"machine", replica.machine()}, {"path", path}});
    }
    pieces.push_back({{"name", piece.name()},
                      {"step", piece.step()},
                      {"checksum", piece.checksum()},
                      {"byte_count", piece.byte_count()},
                      {"replicas", std::move(replicas)}});
  }
  return make_json_response({{"step", manifest.step()},
                             {"generation", manifest.generation()},
                             {"is_final", manifest.is_final()},
                             {"pieces", std::move(pieces)}});
}

ApiResponse handle_get_manifest(ApiCall& call) {
  return {.content_type = "application/octet-stream", .body = read_saved_manifest(call).SerializeAsString()};
}

ApiResponse handle_get_piece(ApiCall& call) {
  const std::optional<int64_t> step = call.get_query_number<int64_t>("step", 0, INT64_MAX);
  const std::optional<int64_t> generation = call.get_query_number<int64_t>("generation", 0, INT64_MAX);
  const int64_t offset = call.get_query_number<int64_t>("offset", 0, INT64_MAX).value_or(0);
  const int64_t byte_count =
      call.get_query_number<int64_t>("length", 0, kMaxPieceChunkBytes).value_or(kMaxPieceChunkBytes);
  PieceSources sources;
  call.access_state([&](ClusterState& state) {
    const Job& job = call.get_job(state);
    require_confirmed_progress(state, job);
    const auto& retained = job.record.saved_checkpoints();
    const auto checkpoint = std::ranges::find_if(retained, [&](const proto::CheckpointId& candidate) {
      return candidate.step() == step.value_or(get_saved_step(job)) &&
             (!generation || std::cmp_equal(candidate.generation(), *generation));
    });
    const std::optional<proto::Piece> piece =
        checkpoint == retained.end()
            ? std::nullopt
            : find_retained_piece(state, job, *checkpoint, call.get_path_parameter(1));
    if (!piece) {
      throw_error(ErrorCode::kNotFound, "job {} retains no piece '{}' of step {}; its saved step is now {}",
                  job.record.job_id(), call.get_path_parameter(1), step.value_or(get_saved_step(job)),
                  get_saved_step(job));
    }
    sources = locate_piece(state, job, *piece);
  });
  if (std::cmp_greater(offset, sources.piece.byte_count())) {
    throw_error(ErrorCode::kInvalidArgument, "offset is {}, but piece {} has {} bytes", offset,
                sources.piece.name(), sources.piece.byte_count());
  }
  return {.content_type = "application/octet-stream",
          .body = read_piece_range(call, sources, offset, byte_count)};
}

ApiResponse handle_get_history(ApiCall& call) {
  const Step from_step = call.get_query_number<int64_t>("from_step", 0, INT64_MAX).value_or(0);
  std::optional<PieceSources> sources;
  call.access_state([&](ClusterState& state) {
    const Job& job = call.get_job(state);
    if (get_saved_step(job) > job.history_step) {
      sources = locate_piece(state, job, *find_piece(*get_saved_manifest(job), kModelPieceName));
    }
  });
  std::map<Step, HistoryPoint> saved_history;
  if (sources && sources->piece.byte_count() <= kMaxHistoryPieceBytes) {
    saved_history = download_history(call, *sources);
  }
  json points;
  call.access_state([&](ClusterState& state) {
    Job& job = call.get_job(state);
    if (!saved_history.empty() && sources->piece.step() > job.history_step) {
      job.history_step = sources->piece.step();
      job.history.erase(job.history.begin(), job.history.upper_bound(job.history_step));
      job.history.merge(saved_history);
      thin_history(job.history, kMaxHistoryPointCount);
    }
    points = format_history(job.history, from_step);
  });
  return make_json_response({{"history", std::move(points)}});
}

}  // namespace halograph
