// Mutual exclusion on a file system without flock(2).
//
// Each contender creates an empty file whose name identifies its process, and then lists the directory. It
// holds the lock if it finds no other claim of a process that may be running. Of two contenders, at least the
// later one sees the other.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace halograph {

struct ClaimOwner {
  std::filesystem::path path;
  pid_t process_id = 0;
  std::string host_name;
  // False for a process of another host or PID namespace, whose end this process cannot detect.
  bool is_local = false;
};

// The claims in `directory` whose processes may be running. Deletes the others.
std::vector<ClaimOwner> list_live_claims(const std::filesystem::path& directory);

bool is_claim_name(std::string_view file_name);

// This process's claim. The destructor deletes it.
class LockClaim {
 public:
  explicit LockClaim(const std::filesystem::path& directory);
  LockClaim(const LockClaim&) = delete;
  LockClaim& operator=(const LockClaim&) = delete;
  ~LockClaim();

  // Nothing if this claim holds the lock.
  std::optional<ClaimOwner> find_competitor() const;

 private:
  std::filesystem::path path_;
};

}  // namespace halograph
