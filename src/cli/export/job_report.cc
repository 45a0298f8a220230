#include "cli/export/job_report.h"

#include <algorithm>
#include <fstream>

#include "checkpoint/checkpoint_directory.h"
#include "checkpoint/manifest.h"
#include "checkpoint/piece_reader.h"
#include "cli/client/piece_transfer.h"
#include "cli/exit_status.h"
#include "cli/export/result_files.h"
#include "cli/export/text_writer.h"
#include "cli/notice.h"
#include "common/checksum.h"
#include "model/constant_baseline.h"
#include "training/job_map.h"
#include "training/model_state.h"
#include "training/score_swing.h"
#include "training/step_history.h"
#include "training/step_record_json.h"
#include "training/step_summary.h"

namespace halograph {
namespace {

nlohmann::json format_metrics(const google::protobuf::Map<std::string, double>& metrics) {
  return Metrics(metrics.begin(), metrics.end());
}

const char* get_result_model_name(proto::ResultModel model) {
  if (model == proto::UNAVERAGED_MODEL) {
    return "unaveraged";
  }
  if (model == proto::SYNCHRONOUS_MODEL) {
    return "synchronous";
  }
  return model == proto::BEST_MODEL ? "best" : "final";
}

}  // namespace

nlohmann::json get_saved_metrics(const proto::ModelState& state) {
  return format_metrics(state.final_metrics());
}

nlohmann::json make_summary(const SavedJob& job) {
  const proto::ModelState& state = job.state;
  proto::SealedHistory history = state.sealed_history();
  for (const proto::StepRecord& record : state.history()) {
    add_sealed_record(record, history);
  }
  const auto pass_count = static_cast<double>(std::max<int64_t>(state.scheduled_pass_count(), 1));
  const uint64_t validation_count = job.description.at("dataset_info").value("validation_count", uint64_t{0});
  nlohmann::json summary = job.description.at("summary");
  summary.update({
      {"job_id", job.job_id},
      {"name", job.description.at("name")},
      {"is_finished", job.manifest.is_final()},
      {"workers", job.manifest.partition_map().partition_count()},
      {"block_count", get_block_count(decode_partition_map(job.manifest.partition_map()))},
      {"steps", state.step()},
      {"optimizer_step_count", state.optimizer_step_count()},
      {"stopped_early", state.stopped_early()},
      {"discarded_step_count", state.discarded_step_count()},
      {"fresh_step_count", history.fresh_step_count()},
      {"damped_step_count", history.damped_step_count()},
      {"max_staleness", history.max_staleness()},
      {"computed_pass_share", 1 - static_cast<double>(state.skipped_pass_count()) / pass_count},
      {"late_pass_share", static_cast<double>(state.late_pass_count()) / pass_count},
      {"digest_comparable", summary.value("digest_comparable", true) && is_digest_comparable(state)},
      {"build_commit", get_training_commit(state)},
      {"exported_model", get_result_model_name(state.result_model())},
      {"weights_digest", encode_hex(compute_weights_digest(load_result_weights(job.spec, state)))},
      {"validation_accuracy", nullptr},
      {"test_accuracy", nullptr},
      {"score_swing", compute_score_swing(history, validation_count)},
      {"selection_metric", get_selection_metric(job.spec).key},
      {"best_step", state.best_weights().empty() ? nullptr : nlohmann::json(state.best_step())},
      {"best_metrics", format_metrics(state.best_metrics())},
      {"config", format_job_config(job.spec.config)},
      {"dataset", job.dataset_location},
      {"dataset_checksum", job.dataset.checksum},
      {"dataset_info", job.description.at("dataset_info")},
  });
  summary.update(get_saved_metrics(state));
  return summary;
}

void write_history(ApiClient& client, const SavedJob& job, const std::filesystem::path& path,
                   const std::filesystem::path& earlier_directory) {
  TextWriter writer(path);
  std::ifstream earlier_history;
  if (find_result_files(earlier_directory).belongs_to_job(job.job_id)) {
    earlier_history.open(earlier_directory / kHistoryFileName);
  }
  Step last_step = 0;
  nlohmann::json last_map;
  const auto write_record = [&](const proto::StepRecord& record) {
    for (std::string line; last_step + 1 < record.step() && std::getline(earlier_history, line);) {
      const auto earlier_record = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
      const nlohmann::json step = earlier_record.contains("step") ? earlier_record.at("step") : nullptr;
      if (step.is_number_integer() && step >= record.step()) {
        // A later gap may need this line.
        earlier_history.seekg(-std::ssize(line) - 1, std::ios::cur);
        break;
      }
      if (step.is_number_integer() && step > last_step) {
        writer.write_line(line);
        last_step = step;
        last_map = earlier_record.value("partition_map", last_map);
      }
    }
    nlohmann::ordered_json line = format_step_record(record);
    if (line.contains("partition_map")) {
      last_map = line.at("partition_map");
    }
    // A job that is resumed at its last step computes its result on a map that no update has used.
    if (record.step() == job.state.step() && job.manifest.is_final() && !last_map.is_null()) {
      const PartitionMap map = get_block_map(decode_partition_map(job.manifest.partition_map()));
      const nlohmann::json result_map = {{"partition_count", map.partition_count},
                                         {"shard_partitions", map.shard_partitions}};
      if (result_map != last_map) {
        line["result_partition_map"] = result_map;
      }
    }
    writer.write_line(line.dump());
    last_step = record.step();
  };
  FileSystem& file_system = get_system_file_system();
  const std::filesystem::path earlier_checkpoint = earlier_directory / kExportedCheckpointName;
  for (const proto::Piece& piece : list_history_pieces(job.manifest.pieces())) {
    Bytes records;
    try {
      records = is_piece_file_intact(file_system, earlier_checkpoint, piece)
                    ? read_piece_payload(file_system, earlier_checkpoint, piece)
                    : download_payload(client, job.job_id, piece);
    } catch (const CommandExit& error) {
      throw CommandExit(
          error.get_exit_status(),
          fmt::format("{}\n--recent-history exports the job without such pieces", error.what()));
    }
    visit_step_records(records, write_record);
  }
  std::ranges::for_each(job.state.history(), write_record);
  writer.finish_file();
}

std::string describe_metrics(const nlohmann::json& summary) {
  const std::string selection_metric = summary.at("selection_metric");
  const std::string metric = selection_metric.substr(selection_metric.find('_'));
  std::vector<std::string> parts;
  for (const std::string& key : {"validation" + metric, "test" + metric, "labeled" + metric}) {
    if (summary.value(key, nlohmann::json()).is_number()) {
      parts.push_back(fmt::format("{} {:.4f}", key, summary.at(key).get<double>()));
    }
  }
  return parts.empty() ? "no validation or test metrics" : fmt::format("{}", fmt::join(parts, ", "));
}

void print_model_warnings(const nlohmann::json& summary) {
  if (summary.at("is_finished") != true || summary.at("steps") == 0) {
    return;
  }
  const std::string selection_metric = summary.at("selection_metric");
  if (!summary.value(selection_metric, nlohmann::json()).is_number()) {
    print_notice("warning: {} is undefined on the {} validation nodes, so it selects no best model",
                 selection_metric, summary.at("dataset_info").value("validation_count", 0));
  }
  constexpr double kMaxSilentSwing = 0.01;
  if (const double swing = summary.value("score_swing", 0.0);
      swing > kMaxSilentSwing && summary.at("exported_model") != "best") {
    print_notice(
        "warning: the validation score fell by {:.1f} points between two of the last evaluations, so the "
        "result depends on the step at which the job ends; lower --learning-rate, or pass "
        "--learning-rate-schedule cosine",
        100 * swing);
  }
  for (const auto& [constant_key, constant_value] : summary.items()) {
    if (!constant_key.starts_with(kConstantMetricPrefix) || !constant_value.is_number()) {
      continue;
    }
    const std::string key = constant_key.substr(kConstantMetricPrefix.size());
    const auto compute_error = [&](double value) { return key.ends_with("rmse") ? value : 1 - value; };
    if (summary.at(key).is_number() &&
        compute_error(summary.at(key)) >= (1 - kMinErrorReduction) * compute_error(constant_value)) {
      print_notice(
          "warning: the model is no better than a constant prediction: its {} is {:.4g}, and a constant's is "
          "{:.4g}; check the features, the labels and the settings",
          key, summary.at(key).get<double>(), constant_value.get<double>());
    }
  }
}

}  // namespace halograph
