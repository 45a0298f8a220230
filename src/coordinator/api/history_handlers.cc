// A job's steps: a sample for charts, and all saved ones in pages.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "checkpoint/manifest.h"
#include "coordinator/api/handlers.h"
#include "coordinator/api/job_views.h"
#include "coordinator/api/piece_reader.h"
#include "training/step_record_json.h"

namespace halograph {
namespace {

using nlohmann::json;

constexpr int64_t kMaxPageStepCount = 10'000;
// Of serialized records. Those with a partition map are large.
constexpr size_t kMaxPageBytes = size_t{4} << 20;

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
  const auto add_point = [&](const proto::StepRecord& record) {
    proto::HistoryPoint& point = history[record.step()];
    point.set_loss(record.loss());
    point.set_max_staleness(record.max_staleness());
    point.set_is_fresh(record.is_fresh());
    *point.mutable_metrics() = record.metrics();
    thin_history(history);
  };
  try {
    for (const PieceSources& sources : pieces) {
      download_model_state(call.get_environment(), sources, add_point);
    }
  } catch (const Error&) {
    return {};
  }
  return history;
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

// The first piece that may have a record from `from_step` on, or nothing if that step is not saved.
std::optional<PieceSources> locate_step_records(ApiCall& call, Step from_step) {
  std::optional<PieceSources> sources;
  call.access_state([&](ClusterState& state) {
    const Job& job = call.get_job(state);
    require_confirmed_progress(job);
    if (get_saved_step(job) < from_step) {
      return;
    }
    const proto::Manifest& manifest = *get_saved_manifest(job);
    // A history piece ends before the step of the checkpoint that wrote it.
    const std::vector<proto::Piece> pieces = list_history_pieces(manifest.pieces());
    const auto piece = std::ranges::upper_bound(pieces, from_step, {}, &proto::Piece::step);
    sources = locate_available_piece(state, job,
                                     piece != pieces.end() ? *piece : *find_piece(manifest, kModelPieceName));
  });
  return sources;
}

}  // namespace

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
      std::erase_if(job.history, [&](const auto& item) {
        return item.first >= saved_history.begin()->first && item.first <= job.history_step;
      });
      job.history.merge(saved_history);
      thin_history(job.history);
    }
    points = format_history(job.history, from_step);
  });
  return make_json_response({{"history", std::move(points)}});
}

ApiResponse handle_list_steps(ApiCall& call) {
  Step next_step = std::max<Step>(1, call.get_query_number<int64_t>("from_step", 0, INT64_MAX).value_or(1));
  const int64_t limit =
      call.get_query_number<int64_t>("limit", 1, kMaxPageStepCount).value_or(kMaxPageStepCount);
  json steps = json::array();
  std::optional<PieceSources> sources = locate_step_records(call, next_step);
  // A page ends with its piece, so that a lost piece does not hide the steps before it.
  for (; sources && steps.empty(); sources = locate_step_records(call, next_step)) {
    size_t page_bytes = 0;
    download_model_state(call.get_environment(), *sources, [&](const proto::StepRecord& record) {
      if (record.step() >= next_step && std::ssize(steps) < limit && page_bytes < kMaxPageBytes) {
        steps.emplace_back(format_step_record(record));
        next_step = record.step() + 1;
        page_bytes += record.ByteSizeLong();
      }
    });
    // An imported checkpoint may lack some history pieces.
    if (steps.empty()) {
      next_step = sources->piece.step() + (is_history_piece(sources->piece) ? 0 : 1);
    }
  }
  return make_json_response(
      {{"steps", std::move(steps)}, {"next_step", next_step}, {"has_more", sources.has_value()}});
}

}  // namespace halograph
