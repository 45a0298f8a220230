// Exclusive use of a node's directory.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "common/files.h"

namespace halograph {

// Applies LOCK_SH or LOCK_EX without waiting, and returns false if another process holds a conflicting lock.
// A file system without flock(2) has no such process, so it gives true.
bool try_lock_file(const File& file, int operation);

// Holds flock(2) on `directory`/lock, which contains the ID of this process, until it is destroyed or the
// process ends. Creates `directory` if it is missing. Waits briefly for a previous holder that is still
// exiting, then throws kConflict naming it.
class DirectoryLock {
 public:
  explicit DirectoryLock(const std::filesystem::path& directory);

 private:
  File file_;
};

// The ID of the process that holds the lock of `directory`, if one does.
std::optional<pid_t> find_lock_holder(const std::filesystem::path& directory);

}  // namespace halograph
