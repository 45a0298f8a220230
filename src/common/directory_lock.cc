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

enum class FlockResult : uint8_t { kLocked, kBusy, kUnsupported };

FlockResult apply_flock(const File& file, int operation) {
  if (::flock(file.get_descriptor(), operation | LOCK_NB) == 0) {
    return FlockResult::kLocked;
  }
  // Lustre without the flock option answers ENOSYS, and NFS without a lock daemon ENOLCK.
  if (errno == ENOSYS || errno == ENOLCK || errno == EOPNOTSUPP) {
    return FlockResult::kUnsupported;
  }
  if (errno != EWOULDBLOCK) {
    throw_system_error("lock", file.get_path().native());
  }
  return FlockResult::kBusy;
}

}  // namespace

bool try_lock_file(const File& file, int operation) {
  return apply_flock(file, operation) != FlockResult::kBusy;
}

DirectoryLock::DirectoryLock(const std::filesystem::path& directory) : directory_(directory) {
  Runtime& runtime = get_system_runtime();
  for (int attempt = 1;; ++attempt) {
    std::optional<ClaimOwner> competitor;
    if (try_acquire_lock(competitor)) {
      break;
    }
    claim_.reset();
    if (attempt == kAttemptCount && competitor && !competitor->is_local) {
      throw_error(ErrorCode::kConflict,
                  "directory {} is in use by process {} on host {}; stop that process or choose another "
                  "directory. If it has ended, delete {}, because this file system has no flock",
                  directory.native(), competitor->process_id, competitor->host_name,
                  competitor->path.native());
    }
    if (attempt == kAttemptCount) {
      throw_error(ErrorCode::kConflict,
                  "directory {} is in use by process {}; stop that process or choose another directory",
                  directory.native(), file_ ? read_process_id(*file_) : 0);
    }
    // Two claims that exclude each other must not be repeated at the same time.
    runtime.sleep_for(kRetryInterval * (50 + static_cast<int>(runtime.generate_random_number() % 101)) / 100);
  }
  // A fixed width overwrites the previous ID in place, which needs no free space on the disk.
  file_->write_at(0, fmt::format("{:<10}\n", ::getpid()));
}

bool DirectoryLock::try_acquire_lock(std::optional<ClaimOwner>& competitor) {
  try {
    std::filesystem::create_directories(directory_);
    file_.emplace(directory_ / kLockFileName, O_RDWR | O_CREAT);
    const FlockResult result = apply_flock(*file_, LOCK_EX);
    if (result == FlockResult::kUnsupported) {
      claim_ = std::make_unique<LockClaim>(directory_);
      competitor = claim_->find_competitor();
    }
    return result != FlockResult::kBusy && !competitor && is_file_at_its_path(*file_);
  } catch (const Error& error) {
    // The previous holder has removed the directory meanwhile.
    if (error.get_code() != ErrorCode::kNotFound) {
      throw;
    }
    return false;
  }
}

void DirectoryLock::remove_entries(const std::set<std::string>& kept_names) const {
  const std::vector<std::filesystem::path> paths(std::filesystem::directory_iterator(directory_), {});
  for (const std::filesystem::path& path : paths) {
    const std::string name = path.filename();
    if (name != kLockFileName && !is_claim_name(name) && !kept_names.contains(name)) {
      std::filesystem::remove_all(path);
    }
  }
}

void DirectoryLock::remove_directory() {
  remove_entries();
  std::filesystem::remove(directory_ / kLockFileName);
  // NFS keeps an unlinked file in its directory while it is open.
  file_.reset();
  claim_.reset();
  // Fails if the next holder has created its lock file.
  ::rmdir(directory_.c_str());
}

bool is_directory_locked(const std::filesystem::path& directory) {
  if (!std::filesystem::exists(directory / kLockFileName)) {
    return false;
  }
  const FlockResult result = apply_flock(File(directory / kLockFileName, O_RDONLY), LOCK_SH);
  return result == FlockResult::kUnsupported ? !list_live_claims(directory).empty()
                                             : result == FlockResult::kBusy;
}

std::optional<pid_t> find_lock_holder(const std::filesystem::path& directory) {
  if (!is_directory_locked(directory)) {
    return std::nullopt;
  }
  // The ID may be that of another host or PID namespace, and name an unrelated process here.
  const pid_t process_id = read_process_id(File(directory / kLockFileName, O_RDONLY));
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", process_id), error), end;
       entry != end; entry.increment(error)) {
    if (std::filesystem::equivalent(entry->path(), directory / kLockFileName, error)) {
      return process_id;
    }
  }
  return std::nullopt;
}

}  // namespace halograph
