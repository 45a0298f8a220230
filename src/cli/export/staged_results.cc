#include "cli/export/staged_results.h"

#include "checkpoint/file_system.h"

namespace halograph {

StagedResults::StagedResults(const std::filesystem::path& output_directory)
    : output_directory_(output_directory),
      files_directory_(output_directory / ".halograph-staging" / "files"),
      lock_(files_directory_.parent_path()) {
  std::filesystem::remove_all(files_directory_);
  create_durable_directory(get_system_file_system(), files_directory_);
}

StagedResults::~StagedResults() {
  std::error_code ignored_error;
  std::filesystem::remove_all(files_directory_.parent_path(), ignored_error);
}

void StagedResults::publish_files(std::span<const std::string_view> outdated_names) const {
  std::filesystem::remove(output_directory_ / kSummaryFileName);
  for (const std::string_view name : outdated_names) {
    std::filesystem::remove_all(output_directory_ / name);
  }
  for (const std::string& name : get_system_file_system().list_directory(files_directory_)) {
    if (std::filesystem::is_directory(files_directory_ / name)) {
      std::filesystem::remove_all(output_directory_ / name);
    }
    if (name != kSummaryFileName) {
      std::filesystem::rename(files_directory_ / name, output_directory_ / name);
    }
  }
  sync_directory(output_directory_);
  std::filesystem::rename(files_directory_ / kSummaryFileName, output_directory_ / kSummaryFileName);
  sync_directory(output_directory_);
}

}  // namespace halograph
