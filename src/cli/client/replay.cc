#include "cli/client/replay.h"

#include <boost/algorithm/hex.hpp>
#include <fstream>

#include "checkpoint/manifest.h"
#include "checkpoint/piece_reader.h"
#include "cli/json_files.h"
#include "common/json_parser.h"
#include "dataset/partition/partition_map_json.h"
#include "training/evaluation_schedule.h"
#include "training/model_state.h"
#include "training/replay_record.h"

namespace halograph {
namespace {

using nlohmann::json;

// The number of blocks that the settings name runs on any number of workers. Any other map had one block
// each.
int count_required_workers(const json& settings, uint32_t block_count) {
  return settings.value("blocks", json()) == block_count ? 1 : static_cast<int>(block_count);
}

// `map` is the previous one, and is updated.
void add_partition_map(const json& item, Step first_step, PartitionMap& map, Replay& replay) {
  const PartitionMap previous = std::exchange(map, parse_partition_map(item, map));
  replay.partition_maps.emplace_back(format_partition_map(map, previous))["first_step"] = first_step;
  replay.worker_count =
      std::max(replay.worker_count, count_required_workers(replay.settings, map.partition_count));
}

// `line` describes update `step`. `map` is that of the previous line, and is updated.
void add_history_line(const json& line, Step step, PartitionMap& map, Replay& replay) {
  if (line.at("step") != step + 1) {
    throw_error(ErrorCode::kInvalidArgument, "it has step={}; export the job without --recent-history",
                line.at("step").dump());
  }
  if (line.contains("partition_map")) {
    add_partition_map(line.at("partition_map"), step, map, replay);
  }
  if (line.contains("participation")) {
    throw_error(ErrorCode::kInvalidArgument,
                "it has the participation record of a quorum, which only the job's own release can replay");
  }
  append_replay_step(boost::algorithm::unhex(line.at("weights_digest").get<std::string>()), replay.record);
}

// `line` describes a step before the last. `forecast` is that of the previous line, and is updated.
void require_scheduled_evaluation(const json& line, const ModelSpec& spec, proto::TargetForecast& forecast) {
  const Step step = line.at("step");
  const auto metric = line.find(get_selection_metric(spec).key);
  if ((metric != line.end()) != is_evaluation_scheduled(spec.config, forecast, step)) {
    throw_error(ErrorCode::kInvalidArgument,
                "the job returned its best model, but a resumption changed its target_metric or "
                "evaluation_interval, so a replay would evaluate other steps");
  }
  if (metric != line.end() && metric->is_number() && spec.config.target_metric != 0) {
    update_target_forecast(spec, step, metric->get<double>(), forecast);
  }
}

// Empty unless the checkpoint is of an unfinished replay.
json read_all_maps(const StoredCheckpoint& checkpoint) {
  const proto::Piece* model = find_piece(checkpoint.manifest, kModelPieceName);
  proto::ModelState state;
  return model != nullptr &&
                 state.ParseFromString(
                     read_piece_payload(get_system_file_system(), checkpoint.directory, *model)) &&
                 !state.replay_maps_json().empty()
             ? parse_json(state.replay_maps_json(), "replay_maps_json")
             : json::array();
}

// The first of them is the map on which `step` was reached.
json select_maps_from_step(const json& maps, Step step) {
  Step first_step = 0;
  for (const json& map : maps) {
    if (map.at("first_step") < step) {
      first_step = map.at("first_step");
    }
  }
  return select_replay_maps(maps, first_step, kMaxSubmittedMapCount);
}

}  // namespace

Replay read_replay(const std::filesystem::path& run_directory) {
  const json summary = read_json_file(run_directory / "summary.json");
  // Only an export that replaced the job's own result has this key.
  if (summary.contains("final_metrics")) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} holds a job's best model, but a replay ends with the final one; replay an export of that",
                run_directory.native());
  }
  Replay replay;
  Step step = 0;
  try {
    replay.settings = summary.at("config");
    replay.dataset_checksum = summary.at("dataset_checksum");
    replay.worker_count = summary.at("workers");
    const JobConfig config = parse_job_config(replay.settings);
    // The export of an unfinished job has its last model, which the finished replay must return too.
    if (returns_best_model(config) && summary.at("is_finished") == false &&
        summary.at("exported_model") != "best") {
      replay.settings["early_stopping_evaluations"] = 0;
    }
    PartitionMap map{};
    std::optional<ModelSpec> best_model_spec;
    if (summary.value("exported_model", "") == "best") {
      best_model_spec = ModelSpec{
          .config = config, .task = parse_task(summary.at("dataset_info").at("task").get<std::string>())};
      // The automatic metric also depends on whether the targets are pairs.
      if (summary.value("selection_metric", "") == "validation_roc_auc") {
        best_model_spec->config.metric = "roc_auc";
      }
    }
    proto::TargetForecast forecast;
    std::ifstream history(run_directory / "history.jsonl");
    for (std::string line; std::getline(history >> std::ws, line); ++step) {
      const json record = parse_json(line, "the line");
      add_history_line(record, step, map, replay);
      if (record.contains("result_partition_map") && step + 1 == summary.at("steps")) {
        add_partition_map(record.at("result_partition_map"), step + 1, map, replay);
      }
      if (best_model_spec && step + 1 < summary.at("steps")) {
        require_scheduled_evaluation(record, *best_model_spec, forecast);
      }
    }
    if (step != summary.at("steps")) {
      throw_error(ErrorCode::kInvalidArgument, "summary.json has steps={}", summary.at("steps").dump());
    }
  } catch (const std::exception& error) {
    throw_error(ErrorCode::kInvalidArgument, "cannot replay {}, at line {} of history.jsonl: {}",
                run_directory.native(), step + 1, error.what());
  }
  if (!replay.partition_maps.empty()) {
    replay.partition_maps.back()["end_step"] = step;
  }
  // The record alone decides where work moves.
  replay.settings.update({{"rebalance", false}, {"archive_directory", ""}});
  return replay;
}

json list_remaining_replay_maps(const StoredCheckpoint& checkpoint) {
  const proto::Manifest& manifest = checkpoint.manifest;
  // Only the manifests of exports and archives have maps, not those in the workers' directories.
  const json maps = manifest.replay_maps_json().empty()
                        ? select_maps_from_step(read_all_maps(checkpoint), manifest.step())
                        : parse_json(manifest.replay_maps_json(), "replay_maps_json");
  // Up to release 0.4.0, a replay kept its maps if it was cancelled at its last step and then extended.
  const bool is_complete = maps.empty() || manifest.step() > maps.back().value("end_step", manifest.step()) ||
                           (manifest.is_final() && !maps.back().contains("next_step") &&
                            manifest.step() >= maps.back().value("end_step", Step{0}));
  return is_complete ? json::array() : maps;
}

int count_replay_workers(const StoredCheckpoint& checkpoint) {
  json maps = list_remaining_replay_maps(checkpoint);
  if (maps.empty()) {
    return 0;
  }
  const Step first_step = maps.front().at("first_step");
  if (maps.back().contains("next_step")) {
    maps = read_all_maps(checkpoint);
  }
  const json settings = json::parse(checkpoint.manifest.config_json());
  int worker_count = 0;
  for (const json& map : maps) {
    if (map.at("first_step") >= first_step) {
      worker_count = std::max(worker_count, count_required_workers(settings, map.at("partition_count")));
    }
  }
  return worker_count;
}

}  // namespace halograph
