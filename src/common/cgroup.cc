#include "common/cgroup.h"

#include <sys/stat.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <string>

#include "common/cpu_affinity.h"
#include "common/error.h"

namespace halograph {
namespace {

// Returns 0 if the file is missing or the field is not a number, such as "max".
double read_number(const std::filesystem::path& path, int field_index = 0) {
  std::ifstream stream(path);
  double value = 0;
  for (int index = 0; index <= field_index; ++index) {
    stream >> value;
  }
  return stream ? value : 0;
}

// A `value` that is not positive means no limit.
void apply_limit(CgroupLimit& limit, double value, const std::filesystem::path& directory) {
  if (value > 0 && value < limit.value) {
    struct stat status{};
    if (::stat(directory.c_str(), &status) != 0) {
      throw_system_error("stat", directory.string());
    }
    limit = {value, status.st_ino};
  }
}

void apply_cpu_quota(CgroupLimit& limit, double quota, double period,
                     const std::filesystem::path& directory) {
  if (period > 0) {
    apply_limit(limit, quota / period, directory);
  }
}

void apply_limits(CgroupLimits& limits, const std::filesystem::path& directory) {
  const CgroupLimit outer_limit = limits.memory_bytes;
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    apply_limit(limits.memory_bytes, read_number(directory / name), directory);
  }
  if (std::isfinite(outer_limit.value) && outer_limit.cgroup_id != limits.memory_bytes.cgroup_id) {
    limits.outer_memory_bytes.push_back(outer_limit);
  }
  apply_cpu_quota(limits.core_count, read_number(directory / "cpu.max"),
                  read_number(directory / "cpu.max", 1), directory);
  apply_cpu_quota(limits.core_count, read_number(directory / "cpu.cfs_quota_us"),
                  read_number(directory / "cpu.cfs_period_us"), directory);
}

}  // namespace

CgroupLimits read_cgroup_limits(const std::filesystem::path& membership_path,
                                const std::filesystem::path& mount_directory) {
  CgroupLimits limits;
  std::ifstream membership(membership_path);
  std::string hierarchy_id;
  std::string controllers;
  std::string cgroup_path;
  while (std::getline(membership, hierarchy_id, ':') && std::getline(membership, controllers, ':') &&
         std::getline(membership, cgroup_path)) {
    // A container may have its own cgroup mounted as the root, and then lacks the directories below it.
    std::filesystem::path directory = mount_directory / controllers;
    apply_limits(limits, directory);
    for (const std::filesystem::path& component : std::filesystem::path(cgroup_path).relative_path()) {
      directory /= component;
      apply_limits(limits, directory);
    }
  }
  return limits;
}

const CgroupLimits& get_cgroup_limits() {
  static const CgroupLimits limits = read_cgroup_limits();
  return limits;
}

int count_usable_cores(const CgroupLimit& quota) {
  return static_cast<int>(std::min(static_cast<double>(list_allowed_cores().size()), std::ceil(quota.value)));
}

}  // namespace halograph
