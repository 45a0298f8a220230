// One DeadlineFileSystem for each archive directory, so that a blocked one fails only the jobs that use it.
#pragma once

#include <map>

#include "checkpoint/deadline_file_system.h"

namespace halograph {

// Not thread-safe. The references must outlive the object, and the object the file systems that it returns.
class ArchiveFileSystems {
 public:
  ArchiveFileSystems(FileSystem& base, Runtime& runtime, Duration timeout)
      : base_(base), runtime_(runtime), timeout_(timeout) {}

  // Also destroys those that have no user and no overdue operation. Never waits for a disk. With `roots`, the
  // result has the operating system's files below them instead of those of `base`.
  std::shared_ptr<DeadlineFileSystem> get_file_system(const std::filesystem::path& archive_directory,
                                                      const std::vector<std::string>& roots = {});

 private:
  FileSystem& base_;
  Runtime& runtime_;
  const Duration timeout_;
  std::map<std::vector<std::string>, std::unique_ptr<FileSystem>> confined_file_systems_;  // by roots
  std::map<std::pair<std::filesystem::path, std::vector<std::string>>, std::shared_ptr<DeadlineFileSystem>>
      file_systems_;
};

}  // namespace halograph
