// The results of the best validated weights, where those are not a job's final ones.
#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "cli/client/api_client.h"

namespace halograph {

// Makes the top-level metrics and the digest of `summary` describe the best `weights`.
void describe_best_model(std::span<const float> weights, nlohmann::json& summary);

// "Step 175 was better: validation_accuracy 0.7230, ...", or empty if the summary's model is as good.
std::string describe_better_step(const nlohmann::json& summary);

// Writes a RUN_DIR of the best model below `run_directory`. It needs only those files and the dataset, not
// the training job.
void export_best_model(ApiClient& client, const std::filesystem::path& run_directory,
                       const std::string& dataset_location, bool overwrites);

}  // namespace halograph
