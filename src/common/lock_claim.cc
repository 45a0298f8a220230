#include "common/lock_claim.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <sstream>

#include "common/checksum.h"
#include "common/error.h"
#include "common/files.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kClaimPrefix = "lock.claim.";

// The fields of a claim's name. They are separated by commas.
struct ProcessIdentity {
  std::string boot_id;
  ino_t pid_namespace = 0;
  pid_t process_id = 0;
  // Distinguishes processes that had the same ID. 0 if it is unknown.
  uint64_t start_time = 0;
  std::string host_name;
};

struct ProcessStatus {
  char state = 0;
  uint64_t start_time = 0;
};

// Fields 3 and 22 of proc_pid_stat(5), or zeros if /proc hides the process.
ProcessStatus read_process_status(pid_t process_id) {
  constexpr int kSkippedFieldCount = 18;
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process_id)), line);
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  ProcessStatus status;
  fields >> status.state;
  for (int index = 0; index < kSkippedFieldCount; ++index) {
    fields >> line;
  }
  fields >> status.start_time;
  return status;
}

ProcessIdentity read_own_identity() {
  struct stat pid_namespace{};
  utsname names{};
  if (::stat("/proc/self/ns/pid", &pid_namespace) != 0 || ::uname(&names) != 0) {
    throw_system_error("stat", "/proc/self/ns/pid");
  }
  const Bytes boot_id = read_file("/proc/sys/kernel/random/boot_id");
  return {boot_id.substr(0, boot_id.find('\n')), pid_namespace.st_ino, ::getpid(),
          read_process_status(::getpid()).start_time, names.nodename};
}

ProcessIdentity parse_claim_name(std::string name) {
  std::ranges::replace(name, ',', ' ');
  std::istringstream fields(name.substr(kClaimPrefix.size()));
  ProcessIdentity identity;
  std::string nonce;
  fields >> nonce >> identity.boot_id >> identity.pid_namespace >> identity.process_id >>
      identity.start_time >> identity.host_name;
  return identity;
}

bool has_local_process_ended(const ProcessIdentity& identity) {
  const ProcessStatus status = read_process_status(identity.process_id);
  return (::kill(identity.process_id, 0) != 0 && errno == ESRCH) || status.state == 'Z' ||
         (status.start_time != 0 && identity.start_time != 0 && status.start_time != identity.start_time);
}

}  // namespace

bool is_claim_name(std::string_view file_name) { return file_name.starts_with(kClaimPrefix); }

std::vector<ClaimOwner> list_live_claims(const fs::path& directory) {
  const ProcessIdentity own = read_own_identity();
  std::vector<ClaimOwner> owners;
  for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(directory), {})) {
    if (!is_claim_name(path.filename().native())) {
      continue;
    }
    const ProcessIdentity other = parse_claim_name(path.filename());
    const bool is_local = other.boot_id == own.boot_id && other.pid_namespace == own.pid_namespace;
    const bool is_of_earlier_boot = other.host_name == own.host_name && other.boot_id != own.boot_id;
    if (is_of_earlier_boot || (is_local && has_local_process_ended(other))) {
      std::error_code ignored_error;
      fs::remove(path, ignored_error);
    } else {
      owners.push_back({path, other.process_id, other.host_name, is_local});
    }
  }
  return owners;
}

LockClaim::LockClaim(const fs::path& directory) {
  const ProcessIdentity own = read_own_identity();
  path_ =
      directory / fmt::format("{}{},{},{},{},{},{}", kClaimPrefix, encode_hex(generate_random_bytes(4)),
                              own.boot_id, own.pid_namespace, own.process_id, own.start_time, own.host_name);
  const File file(path_, O_WRONLY | O_CREAT | O_EXCL);
}

LockClaim::~LockClaim() { ::unlink(path_.c_str()); }

std::optional<ClaimOwner> LockClaim::find_competitor() const {
  for (const ClaimOwner& owner : list_live_claims(path_.parent_path())) {
    if (owner.path != path_) {
      return owner;
    }
  }
  return std::nullopt;
}

}  // namespace halograph
