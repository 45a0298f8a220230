// Assembles a RUN_DIR from the pieces that a cluster has saved. docs/reference/commands.md describes its
// files.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "cli/export/result_files.h"

namespace halograph {

class ApiClient;

struct ResultSelection {
  std::string model = "final";  // or "best"
  bool has_scores = false;
  bool has_embeddings = false;
};

struct ExportOptions {
  std::filesystem::path output_directory;
  ResultSelection selection;
  bool has_checkpoint = false;
  // Does not need the history pieces, as when all of their holders are lost.
  bool has_only_recent_history = false;
  // Replaces the results of another job.
  bool overwrites = false;
  // Where this host can read the dataset's node IDs, if not at the job's location.
  std::string dataset_location;
  // If not empty, it has the result of write_id_files, which is read instead of the dataset.
  std::filesystem::path id_directory;
};

// Returns the contents of summary.json. Results that the job did not save are computed by a further job.
// After a failure, the output directory has its previous files.
nlohmann::json export_job(ApiClient& client, const std::string& job_id, const ExportOptions& options);

}  // namespace halograph
