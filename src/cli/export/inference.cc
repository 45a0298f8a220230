#include "cli/export/inference.h"

#include "cli/client/job_progress.h"
#include "cli/client/temporary_job.h"
#include "cli/export/node_results.h"
#include "cli/terminal_text.h"
#include "common/api_condition.h"
#include "training/trainer.h"

namespace halograph {
namespace {

// Inherits every setting, so that the same weights give the same results and metrics, except those that make
// a job train, save or reserve resources for training.
JobConfig make_inference_config(JobConfig config, const ResultSelection& selection) {
  const JobConfig defaults;
  config.steps = 0;
  config.early_stopping_evaluations = 0;
  config.target_metric = 0;
  config.optimizer = defaults.optimizer;
  config.staleness = 0;
  config.precision = defaults.precision;
  config.rebalance = defaults.rebalance;
  config.threads = defaults.threads;
  config.recompute_activations = defaults.recompute_activations;
  config.keep_checkpoints = defaults.keep_checkpoints;
  config.archive_directory.clear();
  config.trace_rows = false;
  config.output_scores = selection.has_scores;
  config.output_embeddings = selection.has_embeddings;
  return config;
}

// Otherwise the export of a running job of priority high could wait for that job's end.
SchedulingSettings select_highest_priority(ApiClient& client) {
  const bool is_permitted = client.get_json("/v1/user").value("may_use_high_priority", false);
  return {.priority = is_permitted ? std::optional(Priority::kHigh) : std::nullopt};
}

}  // namespace

SavedJob run_inference(ApiClient& client, const InferenceRequest& request,
                       const std::filesystem::path& directory) {
  TemporaryJob temporary_job(client,
                             {.dataset_location = request.dataset_location,
                              .dataset_checksum = request.dataset_checksum,
                              .accepts_outdated_dataset = request.accepts_outdated_dataset,
                              .worker_count = request.worker_count,
                              .name = request.job_name,
                              .config = make_inference_config(request.spec.config, request.selection),
                              .scheduling = select_highest_priority(client),
                              .initial_model_state = make_initial_model_state(request.spec, request.weights),
                              .initial_embeddings = request.node_embeddings});
  const std::string& job_id = temporary_job.get_job_id();
  const auto handle_stall = [&](const std::string& reason) {
    if (request.abandons_stalled_dataset && reason.find(request.dataset_location) != std::string::npos) {
      temporary_job.delete_job();
      throw ApiConditionError(ErrorCode::kUnavailable, /*condition=*/"", escape_for_terminal(reason));
    }
  };
  wait_for_job(client, job_id, {.handle_stall = handle_stall});
  SavedJob job = download_saved_job(client, job_id);
  download_node_results(client, job, directory);
  temporary_job.delete_job();
  return job;
}

}  // namespace halograph
