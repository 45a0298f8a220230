// Whether a disk has room for a file. The leader and the workers apply the same rule.
#pragma once

#include <cstdint>

#include "control.pb.h"

namespace halograph {

// True if `disk_space` is unknown.
inline bool has_free_bytes(const proto::DiskSpace& disk_space, uint64_t byte_count) {
  return disk_space.capacity_bytes() == 0 || disk_space.free_bytes() >= byte_count;
}

}  // namespace halograph
