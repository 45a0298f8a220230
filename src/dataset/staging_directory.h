// All-or-nothing creation of a directory of files.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/directory_lock.h"

namespace halograph {

// Files are written to the sibling directory ".NAME.partial", which replaces the output directory in
// publish_files. The destructor removes it; after a crash, the next instance for the same output does.
class StagingDirectory {
 public:
  // The output must be absent, empty, or an earlier result: it has `file_names[0]`, and no entry outside
  // `file_names`. Throws kConflict otherwise, and if another process is writing the same output.
  StagingDirectory(const std::filesystem::path& output_directory, std::vector<std::string> file_names);
  StagingDirectory(const StagingDirectory&) = delete;
  StagingDirectory& operator=(const StagingDirectory&) = delete;
  ~StagingDirectory();

  // The directory to write the files to.
  std::filesystem::path get_path() const { return partial_directory_ / "files"; }
  // An empty directory on the same file system, which is not published.
  std::filesystem::path get_scratch_path() const { return partial_directory_ / "scratch"; }

  // Syncs the files to disk, then replaces the output directory.
  void publish_files();

 private:
  void check_output_is_replaceable() const;
  void restore_previous_output() const;

  std::filesystem::path output_directory_;
  std::filesystem::path partial_directory_;
  std::vector<std::string> file_names_;
  std::optional<DirectoryLock> lock_;
};

}  // namespace halograph
