#include "cli/export/result_files.h"

#include <algorithm>
#include <fstream>

#include "checkpoint/checkpoint_directory.h"
#include "cli/export/entry_replacement.h"
#include "cli/export/node_embedding_files.h"
#include "cli/export/node_results.h"
#include "cli/json_files.h"
#include "common/files.h"
#include "dataset/format.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

std::set<std::string> list_result_names(bool is_of_training) {
  std::set<std::string> names(kNodeFileNames.begin(), kNodeFileNames.end());
  names.insert(kSummaryFileName);
  if (is_of_training) {
    names.insert({kModelFileName, kBestModelFileName, kNodeEmbeddingsFileName, kBestNodeEmbeddingsFileName,
                  kModelDescriptionFileName, kHistoryFileName, std::string(kExportedCheckpointName)});
  }
  return names;
}

bool is_checkpoint_of_job(const fs::path& path, const std::string& job_id) {
  try {
    const StoredCheckpoint checkpoint = locate_stored_checkpoint(get_system_file_system(), path);
    return checkpoint.directory == path && checkpoint.manifest.job_id() == job_id;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

ResultFiles find_result_files(const fs::path& directory) {
  const fs::path path = directory / kSummaryFileName;
  const auto summary = nlohmann::json::parse(fs::is_regular_file(path) ? read_file(path) : "", nullptr,
                                             /*allow_exceptions=*/false);
  ResultFiles files;
  std::set<std::string> listed_names;
  if (summary.contains("weights_digest")) {
    files.job_id = summary.value("job_id", "");
    files.weights_digest = summary.at("weights_digest");
    listed_names = summary.value(kResultFilesKey, list_result_names(!files.job_id.empty()));
    if (!summary.contains(kResultFilesKey) &&
        !is_checkpoint_of_job(directory / kExportedCheckpointName, files.job_id)) {
      listed_names.erase(std::string(kExportedCheckpointName));
    }
  }
  for (const std::string& name : list_result_names(/*is_of_training=*/true)) {
    if (has_directory_entry(directory / name)) {
      (listed_names.contains(name) ? files.recorded_names : files.foreign_names).insert(name);
    }
  }
  return files;
}

bool is_result_file(const fs::path& path) {
  return find_result_files(path.parent_path()).recorded_names.contains(path.filename());
}

std::optional<bool> are_weights_of_run(const fs::path& weights_path, const std::string& digest) {
  const fs::path directory = weights_path.parent_path();
  const nlohmann::json summary = read_json_file(directory / kSummaryFileName);
  if (summary.at("weights_digest") == digest) {
    return true;
  }
  const nlohmann::json best_step = summary.value("best_step", nlohmann::json());
  std::ifstream history(directory / kHistoryFileName);
  for (std::string line; std::getline(history, line);) {
    const auto record = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (record.contains("weights_digest") && record.value("step", nlohmann::json()) == best_step) {
      return record.at("weights_digest") == digest;
    }
  }
  return weights_path.filename() == kBestModelFileName && !best_step.is_null() ? std::nullopt
                                                                               : std::optional(false);
}

void throw_foreign_result(const fs::path& path) {
  throw_error(ErrorCode::kConflict,
              "{} exists and is not a result of this job; choose another --output, or pass --overwrite",
              path.native());
}

void check_no_other_results(const fs::path& directory, const std::string& job_id, bool writes_checkpoint) {
  ResultFiles files = find_result_files(directory);
  if (!writes_checkpoint) {
    files.foreign_names.erase(std::string(kExportedCheckpointName));
  }
  if (files.belongs_to_job(job_id)) {
    return;
  }
  if (!files.recorded_names.empty()) {
    throw_foreign_result(directory / kSummaryFileName);
  }
  if (!files.foreign_names.empty()) {
    throw_foreign_result(directory / *files.foreign_names.begin());
  }
}

void check_archive_is_kept(const fs::path& directory, const fs::path& archive_directory,
                           bool writes_checkpoint) {
  if (archive_directory.empty()) {
    return;
  }
  std::error_code ignored_error;
  const fs::path relative_path =
      fs::relative(fs::absolute(archive_directory), fs::absolute(directory), ignored_error);
  if (!relative_path.empty() && *relative_path.begin() == kExportedCheckpointName &&
      (writes_checkpoint || is_result_file(directory / kExportedCheckpointName))) {
    throw_error(ErrorCode::kConflict,
                "the results would replace --archive-directory {}; choose another directory for either",
                archive_directory.native());
  }
}

void check_dataset_is_kept(const fs::path& directory) {
  if (has_directory_entry(directory / kShardTableFileName) &&
      has_directory_entry(directory / kNodeIdsFileName)) {
    throw_error(ErrorCode::kConflict,
                "{} belongs to a dataset and has the name of a result; choose another --output",
                (directory / kNodeIdsFileName).native());
  }
}

void check_input_is_kept(const fs::path& directory, const fs::path& input, bool writes_checkpoint) {
  check_dataset_is_kept(directory);
  std::error_code ignored_error;
  const fs::path relative_path = fs::relative(input, directory, ignored_error);
  if (input.empty() || relative_path.empty()) {
    return;
  }
  // An input directory's own files can have only these names of results.
  const std::vector<std::string> read_names =
      relative_path == "." ? std::vector<std::string>{kNodeIdsFileName, kLabelNamesFileName}
                           : std::vector<std::string>{*relative_path.begin()};
  ResultFiles files = find_result_files(directory);
  if (!writes_checkpoint) {
    files.foreign_names.erase(std::string(kExportedCheckpointName));
  }
  for (const std::string& name : read_names) {
    if (name == kBestDirectoryName) {
      check_input_is_kept(directory / name, input, /*writes_checkpoint=*/false);
    }
    if (files.foreign_names.contains(name) || (files.recorded_names.contains(name) && relative_path != ".")) {
      throw_error(ErrorCode::kConflict,
                  "{} is an input of this command and has the name of a result; rename it, or choose another "
                  "--output",
                  (directory / name).native());
    }
  }
}

}  // namespace halograph
