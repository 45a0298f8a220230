// summary.json and history.jsonl.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>

#include "cli/export/saved_job.h"

namespace halograph {

// The summary of the job's last saved weights.
nlohmann::json make_summary(const SavedJob& job);

// The metrics of the last saved weights, or an empty object if those were not evaluated.
nlohmann::json get_saved_metrics(const proto::ModelState& state);

// Downloads the history pieces of job.manifest, one at a time. The export in `earlier_directory` may have the
// last copy of some steps, so its pieces come first, and its history.jsonl fills any gap.
void write_history(ApiClient& client, const SavedJob& job, const std::filesystem::path& path,
                   const std::filesystem::path& earlier_directory);

// "validation_accuracy 0.8712, test_accuracy 0.8650": the chief validation and test metric of a summary.
std::string describe_metrics(const nlohmann::json& summary);

// Warns if the model of a finished job is no better than a constant, or if its selection metric is undefined.
void print_model_warnings(const nlohmann::json& summary);

}  // namespace halograph
