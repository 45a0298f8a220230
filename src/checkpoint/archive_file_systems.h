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

  // Also destroys those that have no user and no overdue operation. Never waits for a disk.
  std::shared_ptr<FileSystem> get_file_system(const std::filesystem::path& archive_directory);

 private:
  FileSystem& base_;
  Runtime& runtime_;
  const Duration timeout_;
  std::map<std::filesystem::path, std::shared_ptr<DeadlineFileSystem>> file_systems_;
};

}  // namespace halograph
