// The limits that a process's control groups set, as under Slurm, systemd or a container.
#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>
#include <vector>

namespace halograph {

// The lowest limit of a process's cgroup and its ancestors.
struct CgroupLimit {
  double value = std::numeric_limits<double>::infinity();
  // The inode of the cgroup that sets `value`, or 0. Processes of a host with the same ID share the limit.
  uint64_t cgroup_id = 0;
};

struct CgroupLimits {
  CgroupLimit memory_bytes;
  CgroupLimit core_count;
  // The higher limits of the ancestors of memory_bytes.cgroup_id, from the root down. They bound it together
  // with other cgroups.
  std::vector<CgroupLimit> outer_memory_bytes;
};

// Reads versions 1 and 2. `membership_path` has the format of /proc/self/cgroup.
CgroupLimits read_cgroup_limits(const std::filesystem::path& membership_path = "/proc/self/cgroup",
                                const std::filesystem::path& mount_directory = "/sys/fs/cgroup");

// The limits of this process at the first call.
const CgroupLimits& get_cgroup_limits();

// The cores of the CPU affinity, or `quota` rounded up if that is less.
int count_usable_cores(const CgroupLimit& quota);

}  // namespace halograph
