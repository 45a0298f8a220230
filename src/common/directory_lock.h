// Exclusive use of a directory.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "common/files.h"
#include "common/lock_claim.h"

namespace halograph {

// Applies LOCK_SH or LOCK_EX without waiting, and returns false if another process holds a conflicting lock.
// A file system without flock(2) has no such process, so it gives true.
bool try_lock_file(const File& file, int operation);

// Holds flock(2) on `directory`/lock, which contains the ID of this process, until it is destroyed or the
// process ends. On a file system without flock, it holds a LockClaim instead. Creates `directory` if it is
// missing. Waits briefly for a previous holder that is still exiting, then throws kConflict naming it.
class DirectoryLock {
 public:
  explicit DirectoryLock(const std::filesystem::path& directory);

  // Removes everything in the directory but the lock and `kept_names`.
  void remove_entries(const std::set<std::string>& kept_names = {}) const;

  // Removes the directory and releases the lock. Must be the last call. Unlike remove_all, it never removes a
  // file of the next holder.
  void remove_directory();

 private:
  // Sets `competitor` if another claim prevents it.
  bool try_acquire_lock(std::optional<ClaimOwner>& competitor);

  std::filesystem::path directory_;
  std::optional<File> file_;
  std::unique_ptr<LockClaim> claim_;
};

// Whether a process of any host holds the lock of `directory`.
bool is_directory_locked(const std::filesystem::path& directory);

// The ID of that process, if this one can see it and its open files.
std::optional<pid_t> find_lock_holder(const std::filesystem::path& directory);

}  // namespace halograph
