// One exact forward pass of given weights, run as a job of no steps.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/export/initial_embeddings.h"
#include "cli/export/run_directory.h"
#include "cli/export/saved_job.h"

namespace halograph {

struct InferenceRequest {
  std::string dataset_location;
  std::string dataset_checksum;
  int worker_count = 1;
  std::string job_name;
  // Of the training job, with the dataset's has_edge_weights.
  ModelSpec spec;
  std::vector<float> weights;
  ResultSelection selection;
  // Whether a job that stalls on its dataset is deleted. That throws ApiConditionError, as a refusal does.
  bool abandons_stalled_dataset = false;
  // As in Submission.
  bool accepts_outdated_dataset = true;
  std::shared_ptr<const InitialEmbeddings> node_embeddings;  // those of `weights`
};

// Downloads the .npy files of the nodes into `directory`, then deletes the job and returns it. Throws
// kConflict if the dataset has another checksum.
SavedJob run_inference(ApiClient& client, const InferenceRequest& request,
                       const std::filesystem::path& directory);

}  // namespace halograph
