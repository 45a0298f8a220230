// Replaces the results in a RUN_DIR only once all of the new ones are complete.
#pragma once

#include <filesystem>
#include <span>
#include <string_view>

#include "common/directory_lock.h"

namespace halograph {

constexpr const char* kSummaryFileName = "summary.json";

// A hidden subdirectory of the output directory. The destructor removes it.
class StagedResults {
 public:
  // Creates `output_directory`. Throws kConflict while another process stages files for it.
  explicit StagedResults(const std::filesystem::path& output_directory);
  StagedResults(const StagedResults&) = delete;
  StagedResults& operator=(const StagedResults&) = delete;
  ~StagedResults();

  const std::filesystem::path& get_path() const { return files_directory_; }

  // Removes `outdated_names` from the output directory and moves the staged entries into it. summary.json is
  // removed first and moved last, so a directory that has one never mixes two results.
  void publish_files(std::span<const std::string_view> outdated_names) const;

 private:
  std::filesystem::path output_directory_;
  std::filesystem::path files_directory_;
  DirectoryLock lock_;
};

}  // namespace halograph
