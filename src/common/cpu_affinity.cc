#include "common/cpu_affinity.h"

#include <sched.h>

#include <cerrno>

#include "common/error.h"

namespace halograph {

std::vector<int> list_allowed_cores() {
  constexpr size_t kMaxSetCount = 1024;
  // The kernel refuses a mask with fewer bits than it has possible cores.
  std::vector<cpu_set_t> mask(1);
  while (::sched_getaffinity(0, mask.size() * sizeof(cpu_set_t), mask.data()) != 0) {
    if (errno != EINVAL || mask.size() >= kMaxSetCount) {
      throw_system_error("sched_getaffinity", "of this process");
    }
    mask.resize(2 * mask.size());
  }
  std::vector<int> cores;
  for (size_t core = 0; core < mask.size() * CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core % CPU_SETSIZE, &mask[core / CPU_SETSIZE])) {
      cores.push_back(static_cast<int>(core));
    }
  }
  return cores;
}

}  // namespace halograph
