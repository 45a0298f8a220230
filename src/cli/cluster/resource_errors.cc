#include "cli/cluster/resource_errors.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "common/error.h"
#include "common/files.h"
#include "common/scope_exit.h"

namespace halograph {
namespace {

constexpr uint64_t kMaxSearchedBytes = 64 << 10;

std::string describe_limit(int resource, uint64_t unit) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  return limit.rlim_cur == RLIM_INFINITY ? "unlimited" : std::to_string(limit.rlim_cur / unit);
}

}  // namespace

std::string read_log_start(const std::filesystem::path& log_path, uint64_t offset) {
  const File file(log_path, O_RDONLY);
  std::string log(std::min(std::max(file.get_size(), offset) - offset, kMaxSearchedBytes), '\0');
  file.read_at(offset, log);
  return log;
}

void check_log_for_resource_error(const std::filesystem::path& log_path, uint64_t offset) {
  const std::string log = read_log_start(log_path, offset);
  const auto has_any = [&](std::initializer_list<std::string_view> texts) {
    return std::ranges::any_of(texts, [&](std::string_view text) { return boost::icontains(log, text); });
  };
  // On a disk without any space, the log is empty too.
  const uint64_t available_bytes = std::filesystem::space(log_path).available;
  std::string cause;
  if (available_bytes == 0 || has_any({"no space left on device", "disk quota exceeded", "file too large"})) {
    cause = fmt::format(
        "its disk is full or over a quota ({} MiB available, ulimit -f {}); free some space or choose "
        "another "
        "directory, because each coordinator needs 130 MiB besides the checkpoints",
        available_bytes >> 20, describe_limit(RLIMIT_FSIZE, 1024));
  } else if (has_any({"cannot allocate memory", "out of memory", "failed to reserve", "bad_alloc",
                      "pthread_create", "error: resource temporarily unavailable"})) {
    cause = fmt::format(
        "it is out of memory, address space or threads (ulimit -v {}, ulimit -u {}); raise these limits",
        describe_limit(RLIMIT_AS, 1024), describe_limit(RLIMIT_NPROC, 1));
  } else if (has_any({"too many open files"})) {
    cause = fmt::format("it has too many open files (ulimit -n {}); raise that limit",
                        describe_limit(RLIMIT_NOFILE, 1));
  } else {
    return;
  }
  throw_error(ErrorCode::kResourceExhausted, "{} cannot run, because {}. Its log is {}",
              log_path.stem().native(), cause, log_path.native());
}

void check_file_system_holds_cluster(const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  const std::filesystem::path path = directory / fmt::format(".probe-{}", ::getpid());
  const ScopeExit remove_file([&] { ::unlink(path.c_str()); });
  try {
    File(path, O_WRONLY | O_CREAT | O_TRUNC).write_at(0, "xx");
    File(path, O_WRONLY).write_at(1, "y");
    const File file(path, O_RDWR);
    if (::ftruncate(file.get_descriptor(), 1) != 0) {
      throw_system_error("truncate", path.native());
    }
    void* const address = ::mmap(nullptr, 1, PROT_READ, MAP_SHARED, file.get_descriptor(), 0);
    if (address == MAP_FAILED) {
      throw_system_error("mmap", path.native());
    }
    ::munmap(address, 1);
  } catch (const Error& error) {
    // check_log_for_resource_error describes a full disk.
    if (error.get_code() != ErrorCode::kResourceExhausted) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "the file system of {} cannot hold a cluster, whose files are changed in place ({}); choose a "
          "directory on a local disk or a POSIX file system, and copy the results afterwards",
          directory.native(), error.what());
    }
  }
}

}  // namespace halograph
