// Which entries of an output directory are results, and whose. summary.json records both.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>

namespace halograph {

constexpr const char* kSummaryFileName = "summary.json";
constexpr const char* kModelFileName = "model.safetensors";
constexpr const char* kBestModelFileName = "best_model.safetensors";
constexpr const char* kModelDescriptionFileName = "model.json";
constexpr const char* kHistoryFileName = "history.jsonl";
// The subdirectory of a RUN_DIR that export_best_model writes.
constexpr const char* kBestDirectoryName = "best";
// The key of summary.json that lists the entries of its result.
constexpr const char* kResultFilesKey = "files";

struct ResultFiles {
  // Both are empty without a summary.json of this program. That of predict has no job ID.
  std::string job_id;
  std::string weights_digest;
  // The existing entries that the summary lists. One of release 0.2.0 or earlier has no list, and stands for
  // all that its command could write, except a `checkpoint` that is not its job's.
  std::set<std::string> recorded_names;
  // The other existing entries with the name of a result.
  std::set<std::string> foreign_names;

  bool belongs_to_job(const std::string& id) const { return !id.empty() && job_id == id; }
};

ResultFiles find_result_files(const std::filesystem::path& directory);

// Whether the summary.json beside `path` records it as a result.
bool is_result_file(const std::filesystem::path& path);

// Whether `digest`, of the file at `weights_path`, is that of the exported or the best weights of the summary
// beside it. Absent for the best weights' file if the history lacks their step, which alone has their digest.
std::optional<bool> are_weights_of_run(const std::filesystem::path& weights_path, const std::string& digest);

// Throws kConflict, which says that `path` is not a result of this job.
[[noreturn]] void throw_foreign_result(const std::filesystem::path& path);

// Throws kConflict if `directory` has an entry with the name of a result, unless it holds results of
// `job_id`. The entry `checkpoint`, which may be the job's archive, counts only if `writes_checkpoint`.
void check_no_other_results(const std::filesystem::path& directory, const std::string& job_id = "",
                            bool writes_checkpoint = false);

// Throws kConflict if new results in `directory` would replace `archive_directory`, or remove it with the
// checkpoint of the earlier results.
void check_archive_is_kept(const std::filesystem::path& directory,
                           const std::filesystem::path& archive_directory, bool writes_checkpoint);

// Throws kConflict if `directory` is a prepared dataset whose node IDs results could replace or remove.
void check_dataset_is_kept(const std::filesystem::path& directory);

// Throws kConflict if results in `directory` could replace or remove `input`, a file or directory that the
// command reads. `writes_checkpoint` is that of check_no_other_results.
void check_input_is_kept(const std::filesystem::path& directory, const std::filesystem::path& input,
                         bool writes_checkpoint = true);

}  // namespace halograph
