// Replaces the results in a RUN_DIR all at once, and only once all of the new ones are complete.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "cli/export/entry_replacement.h"
#include "cli/export/result_files.h"
#include "common/directory_lock.h"

namespace halograph {

// A hidden subdirectory of the output directory. The destructor removes it.
class StagedResults {
 public:
  // Creates `output_directory`, and finishes an interrupted publication in it. Throws kConflict while another
  // process stages files for it, and, without `overwrites`, as check_no_other_results does.
  StagedResults(const std::filesystem::path& output_directory, std::string job_id, bool overwrites);
  StagedResults(const StagedResults&) = delete;
  StagedResults& operator=(const StagedResults&) = delete;
  ~StagedResults();

  const std::filesystem::path& get_path() const { return files_directory_; }

  // Replaces the earlier result with the staged entries and `summary`. The same job's checkpoint stays, as do
  // its per-node files of the same weights. An entry that no summary records is never removed, and is
  // replaced only with `overwrites`.
  void publish_files(nlohmann::json summary) const;

 private:
  explicit StagedResults(const std::filesystem::path& output_directory);

  std::filesystem::path output_directory_;
  EntryReplacement replacement_;
  DirectoryLock lock_;
  std::filesystem::path files_directory_;
  std::string job_id_;
  bool overwrites_ = false;
};

// For a command that reads `directory`: finishes a publication that was interrupted while it had no
// summary.json.
void restore_interrupted_results(const std::filesystem::path& directory);

}  // namespace halograph
