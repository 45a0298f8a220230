#include "cli/client/replay.h"

#include <boost/algorithm/hex.hpp>
#include <fstream>

#include "cli/json_files.h"
#include "common/json_parser.h"
#include "training/evaluation_schedule.h"
#include "training/model_state.h"
#include "training/replay_record.h"

namespace halograph {
namespace {

using nlohmann::json;

// `line` describes update `step`.
void add_history_line(const json& line, Step step, Replay& replay) {
  if (line.at("step") != step + 1) {
    throw_error(ErrorCode::kInvalidArgument, "it has step={}; export the job without --recent-history",
                line.at("step").dump());
  }
  if ((line.contains("partition_map") && step > 0) || line.contains("result_partition_map")) {
    throw_error(ErrorCode::kInvalidArgument, "the job changed its block map or rebuilt its caches at step {}",
                step);
  }
  // Without the setting, a job has one block for each worker with which it started.
  if (line.contains("partition_map") && parse_job_config(replay.settings).blocks == 0) {
    replay.worker_count = line.at("partition_map").at("partition_count");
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
      add_history_line(record, step, replay);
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
  replay.settings["archive_directory"] = "";
  return replay;
}

}  // namespace halograph
