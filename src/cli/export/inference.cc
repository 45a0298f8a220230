#include "cli/export/inference.h"

#include "cli/client/job_progress.h"
#include "cli/client/temporary_job.h"
#include "cli/export/node_results.h"
#include "training/trainer.h"

namespace halograph {
namespace {

// Keeps only the settings that define the forward pass and its metrics.
JobConfig make_inference_config(const JobConfig& training, const ResultSelection& selection) {
  return {.model = training.model,
          .layers = training.layers,
          .hidden = training.hidden,
          .heads = training.heads,
          .layer_norm = training.layer_norm,
          .residual = training.residual,
          .linear_residual = training.linear_residual,
          .input_projection = training.input_projection,
          .linear_head = training.linear_head,
          .edge_weights = training.edge_weights,
          .edge_features = training.edge_features,
          .standardize = training.standardize,
          .model_outputs = training.model_outputs,
          .steps = 0,
          .loss = training.loss,
          .huber_delta = training.huber_delta,
          .focal_gamma = training.focal_gamma,
          .class_weights = training.class_weights,
          .metric = training.metric,
          .staleness = 0,
          .output_scores = selection.has_scores,
          .output_embeddings = selection.has_embeddings};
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
               .initial_model_state = make_initial_model_state(request.spec, request.weights)});
  const std::string& job_id = temporary_job.get_job_id();
  wait_for_job(client, job_id);
  SavedJob job = download_saved_job(client, job_id);
  download_node_results(client, job, directory);
  temporary_job.delete_job();
  return job;
}

}  // namespace halograph
