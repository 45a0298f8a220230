#include "cli/export/inference.h"

#include "cli/client/job_progress.h"
#include "cli/client/temporary_job.h"
#include "cli/export/node_results.h"
#include "cli/terminal_text.h"
#include "common/api_condition.h"
#include "model/architecture_settings.h"
#include "training/trainer.h"

namespace halograph {
namespace {

// Keeps only the settings that define the forward pass and its metrics.
JobConfig make_inference_config(const JobConfig& training, const ResultSelection& selection) {
  JobConfig config = {.model_outputs = training.model_outputs,
                      .steps = 0,
                      .loss = training.loss,
                      .huber_delta = training.huber_delta,
                      .focal_gamma = training.focal_gamma,
                      .class_weights = training.class_weights,
                      .metric = training.metric,
                      .staleness = 0,
                      .output_scores = selection.has_scores,
                      .output_embeddings = selection.has_embeddings};
  for (const JobConfigField& field : get_job_config_fields()) {
    if (is_architecture_setting(field.name)) {
      std::visit([&](auto member) { config.*member = training.*member; }, field.member);
    }
  }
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
  TemporaryJob temporary_job(
      client, {.dataset_location = request.dataset_location,
               .dataset_checksum = request.dataset_checksum,
               .worker_count = request.worker_count,
               .name = request.job_name,
               .config = make_inference_config(request.spec.config, request.selection),
               .scheduling = select_highest_priority(client),
               .initial_model_state = make_initial_model_state(request.spec, request.weights)});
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
