#include "common/numa.h"

#include <sched.h>

#include <filesystem>
#include <numeric>

#include "common/cpu_affinity.h"
#include "common/error.h"

namespace halograph {
namespace {

// A core's directory has a link named after its node, unless the kernel was built without NUMA.
size_t find_numa_node(int core) {
  constexpr std::string_view kPrefix = "node";
  std::error_code ignored_error;
  for (const auto& entry : std::filesystem::directory_iterator(
           fmt::format("/sys/devices/system/cpu/cpu{}", core), ignored_error)) {
    if (const std::string name = entry.path().filename(); name.starts_with(kPrefix)) {
      return std::stoul(name.substr(kPrefix.size()));
    }
  }
  return 0;
}

std::vector<int> read_numa_core_counts() {
  std::vector<int> core_counts;
  for (const int core : list_allowed_cores()) {
    const size_t node = find_numa_node(core);
    core_counts.resize(std::max(core_counts.size(), node + 1));
    ++core_counts[node];
  }
  return core_counts;
}

}  // namespace

std::span<const int> get_numa_core_counts() {
  static const std::vector<int> core_counts = read_numa_core_counts();
  return core_counts;
}

size_t get_current_numa_node() {
  unsigned node = 0;
  ::getcpu(nullptr, &node);
  return node;
}

NumaTaskQueue::NumaTaskQueue(size_t task_count, std::span<const int> core_counts)
    : ranges_(core_counts.size()) {
  const size_t total_core_count = std::reduce(core_counts.begin(), core_counts.end());
  size_t core_count = 0;
  for (size_t node = 0; node < ranges_.size(); ++node) {
    ranges_[node].next_index = task_count * core_count / total_core_count;
    core_count += core_counts[node];
    ranges_[node].end_index = task_count * core_count / total_core_count;
  }
}

size_t NumaTaskQueue::take_task(size_t node) {
  for (size_t distance = 0;; ++distance) {
    check_invariant(distance < ranges_.size(), "a task is left");
    TaskRange& range = ranges_[(node + distance) % ranges_.size()];
    if (const size_t index = range.next_index++; index < range.end_index) {
      return index;
    }
  }
}

}  // namespace halograph
