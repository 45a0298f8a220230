#include "cli/export/inference.h"

#include "cli/client/job_progress.h"
#include "cli/client/submission.h"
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
  const std::string job_id =
      submit_job(client, {.dataset_location = request.dataset_location,
                          .worker_count = request.worker_count,
                          .name = request.job_name,
                          .config = make_inference_config(request.spec.config, request.selection),
                          .initial_model_state = make_initial_model_state(request.spec, request.weights)});
  wait_for_job(client, job_id);
  SavedJob job = download_saved_job(client, job_id);
  download_node_results(client, job, directory);
  client.send_json("DELETE", get_job_path(job_id));
  return job;
}

}  // namespace halograph
