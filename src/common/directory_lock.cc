#include "common/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>
#include <charconv>

#include "common/runtime.h"

namespace halograph {
namespace {

constexpr std::chrono::milliseconds kRetryInterval{10};
constexpr int kAttemptCount = 200;
constexpr const char* kLockFileName = "lock";

File open_lock_file(const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  return {directory / kLockFileName, O_RDWR | O_CREAT};
}

// Returns 0 if the file holds no process ID.
pid_t read_process_id(const File& file) {
  const Bytes text = read_file(file.get_path());
  pid_t process_id = 0;
  std::from_chars(text.data(), text.data() + text.size(), process_id);
  return process_id;
}

}  // namespace

bool try_lock_file(const File& file, int operation) {
  // Lustre without the flock option answers ENOSYS, and NFS without a lock daemon ENOLCK.
  if (::flock(file.get_descriptor(), operation | LOCK_NB) == 0 || errno == ENOSYS || errno == ENOLCK ||
      errno == EOPNOTSUPP) {
    return true;
  }
  if (errno != EWOULDBLOCK) {
    throw_system_error("lock", file.get_path().native());
  }
  return false;
}

DirectoryLock::DirectoryLock(const std::filesystem::path& directory) : file_(open_lock_file(directory)) {
  for (int attempt = 1; !try_lock_file(file_, LOCK_EX); ++attempt) {
    if (attempt == kAttemptCount) {
      throw_error(ErrorCode::kConflict,
                  "directory {} is in use by process {}; stop that process or choose another directory",
                  directory.native(), read_process_id(file_));
    }
    get_system_runtime().sleep_for(kRetryInterval);
  }
  // A fixed width overwrites the previous ID in place, which needs no free space on the disk.
  file_.write_at(0, fmt::format("{:<10}\n", ::getpid()));
}

std::optional<pid_t> find_lock_holder(const std::filesystem::path& directory) {
  if (!std::filesystem::exists(directory / kLockFileName)) {
    return std::nullopt;
  }
  const File file(directory / kLockFileName, O_RDONLY);
  if (try_lock_file(file, LOCK_SH)) {
    return std::nullopt;
  }
  const pid_t process_id = read_process_id(file);
  return process_id > 0 ? std::optional(process_id) : std::nullopt;
}

}  // namespace halograph
