#include "cli/export/best_model.h"

#include <fcntl.h>
#include "cli/export/inference.h"
#include "cli/export/job_report.h"
#include "cli/export/node_embedding_files.h"
#include "cli/export/node_results.h"
#include "cli/export/result_files.h"
#include "cli/export/staged_results.h"
#include "cli/json_files.h"
#include "common/checksum.h"
#include "model/export.h"
#include "model/metrics.h"
#include "training/trainer.h"

namespace halograph {
namespace {

ModelSpec make_summary_spec(const nlohmann::json& summary) {
  return make_model_spec(parse_job_config(summary.at("config")),
                         parse_dataset_info(summary.at("dataset_info")));
}

}  // namespace

void describe_best_model(std::span<const float> weights, nlohmann::json& summary) {
  const nlohmann::json best_metrics = summary.at("best_metrics");
  const std::string digest = encode_hex(compute_weights_digest(weights));
  summary["final_metrics"] = nlohmann::json::object();
  for (const auto& item : best_metrics.items()) {
    nlohmann::json& value = summary[item.key()];
    if (!value.is_null()) {
      summary["final_metrics"][item.key()] = value;
    }
    // best_metrics have the precision of training. Only a forward pass of `weights` gives exact ones.
    if (summary.at("weights_digest") != digest) {
      value = nullptr;
    }
  }
  summary["exported_model"] = "best";
  summary["weights_digest"] = digest;
}

std::string describe_better_step(const nlohmann::json& summary) {
  const SelectionMetric metric = get_selection_metric(make_summary_spec(summary));
  nlohmann::json best = summary.at("best_metrics");
  const nlohmann::json best_value = best.value(metric.key, nlohmann::json());
  const nlohmann::json value = summary.value(metric.key, nlohmann::json());
  if (summary.at("exported_model") == "best" || summary.at("best_step") == summary.at("steps") ||
      !best_value.is_number() || !value.is_number() ||
      (metric.is_higher_better ? best_value <= value : best_value >= value)) {
    return "";
  }
  best["selection_metric"] = metric.key;
  return fmt::format("Step {} was better: {}", summary.at("best_step").dump(), describe_metrics(best));
}

void export_best_model(ApiClient& client, const std::filesystem::path& run_directory,
                       const std::string& dataset_location, bool overwrites) {
  nlohmann::json summary = read_json_file(run_directory / kSummaryFileName);
  if (summary.at("best_step").is_null()) {
    throw_error(ErrorCode::kConflict, "{} has no best model, because no step was validated",
                run_directory.native());
  }
  const StagedResults staging(run_directory / kBestDirectoryName, summary.at("job_id"), overwrites);
  const Bytes model = read_file(run_directory / kBestModelFileName);
  write_file_atomically(staging.get_path() / kModelFileName, model);
  const auto copy_result = [&](const char* source_name, const char* name) {
    std::filesystem::copy_file(run_directory / source_name, staging.get_path() / name);
    File(staging.get_path() / name, O_RDONLY).sync_to_disk();
  };
  for (const char* name : {kBestModelFileName, kModelDescriptionFileName, kHistoryFileName}) {
    copy_result(name, name);
  }
  const ModelSpec spec = make_summary_spec(summary);
  if (spec.config.node_embeddings > 0) {
    copy_result(kBestNodeEmbeddingsFileName, kBestNodeEmbeddingsFileName);
    copy_result(kBestNodeEmbeddingsFileName, kNodeEmbeddingsFileName);
  }
  const std::vector<float> weights = decode_safetensors(spec, model);
  if (are_weights_of_run(run_directory / kBestModelFileName, encode_hex(compute_weights_digest(weights))) ==
      false) {
    throw_error(ErrorCode::kConflict,
                "{} does not belong to the {} beside it; restore it, or pass --overwrite to train again",
                (run_directory / kBestModelFileName).native(), kSummaryFileName);
  }
  const ResultSelection selection{.has_scores = spec.config.output_scores,
                                  .has_embeddings = spec.config.output_embeddings};
  InferenceRequest request = {
      dataset_location, summary.at("dataset_checksum"), summary.at("workers"), "best model", spec, weights,
      selection};
  request.node_embeddings = copy_initial_embeddings(spec, staging.get_path() / kNodeEmbeddingsFileName,
                                                    staging.get_path().parent_path());
  const SavedJob job = run_inference(client, request, staging.get_path());
  write_named_results(job, job.dataset.label_names, staging.get_path());
  if (summary.at("exported_model") != "best") {
    describe_best_model(weights, summary);
  }
  summary.update(get_saved_metrics(job.state));
  staging.publish_files(summary);
}

}  // namespace halograph
