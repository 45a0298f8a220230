#include "common/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <charconv>
#include <vector>

#include "common/runtime.h"

namespace halograph {
namespace {

constexpr std::chrono::milliseconds kRetryInterval{10};
constexpr int kAttemptCount = 200;
constexpr const char* kLockFileName = "lock";

// Returns nothing if the previous holder removes `directory` meanwhile.
std::optional<File> open_lock_file(const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  try {
    return File(directory / kLockFileName, O_RDWR | O_CREAT);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) {
      throw;
    }
    return std::nullopt;
  }
}

// The lock of a file that its previous holder has unlinked excludes no other process.
bool is_file_at_its_path(const File& file) {
  struct stat open_status{};
  struct stat path_status{};
  return ::fstat(file.get_descriptor(), &open_status) == 0 &&
         ::stat(file.get_path().c_str(), &path_status) == 0 && open_status.st_ino == path_status.st_ino;
}

// Returns 0 if the file holds no process ID.
pid_t read_process_id(const File& file) {
  Bytes text(file.get_size(), '\0');
  file.read_at(0, text);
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

DirectoryLock::DirectoryLock(const std::filesystem::path& directory) : directory_(directory) {
  for (int attempt = 1;; ++attempt) {
    file_ = open_lock_file(directory);
    if (file_ && try_lock_file(*file_, LOCK_EX) && is_file_at_its_path(*file_)) {
      break;
    }
    if (attempt == kAttemptCount) {
      throw_error(ErrorCode::kConflict,
                  "directory {} is in use by process {}; stop that process or choose another directory",
                  directory.native(), file_ ? read_process_id(*file_) : 0);
    }
    get_system_runtime().sleep_for(kRetryInterval);
  }
  // A fixed width overwrites the previous ID in place, which needs no free space on the disk.
  file_->write_at(0, fmt::format("{:<10}\n", ::getpid()));
}

void DirectoryLock::remove_entries(const std::set<std::string>& kept_names) const {
  const std::vector<std::filesystem::path> paths(std::filesystem::directory_iterator(directory_), {});
  for (const std::filesystem::path& path : paths) {
    if (path.filename() != kLockFileName && !kept_names.contains(path.filename())) {
      std::filesystem::remove_all(path);
    }
  }
}

void DirectoryLock::remove_directory() {
  remove_entries();
  std::filesystem::remove(directory_ / kLockFileName);
  // NFS keeps an unlinked file in its directory while it is open.
  file_.reset();
  // Fails if the next holder has created its lock file.
  ::rmdir(directory_.c_str());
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
