#include "worker/operating_system.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <ctime>
#include <fstream>

#include "common/build_info.h"
#include "common/cgroup.h"
#include "common/checksum.h"
#include "common/compute_progress.h"
#include "common/cpu_affinity.h"
#include "common/files.h"
#include "common/heap.h"
#include "common/random.h"
#include "kernels/instruction_set.h"

namespace halograph {
namespace {

// Hosts may share a name, and virtual machines cloned from one snapshot share a boot ID.
std::string read_host_id() {
  try {
    const Bytes boot_id = read_file("/proc/sys/kernel/random/boot_id");
    return fmt::format("{}/{}", get_host_name(), boot_id.substr(0, boot_id.find('\n')));
  } catch (const Error&) {
    return get_host_name();
  }
}

uint64_t hash_cpu_affinity() {
  const std::vector<int> cores = list_allowed_cores();
  return compute_hash(view_bytes(cores));
}

Duration read_cpu_clock(clockid_t clock) {
  timespec time{};
  if (::clock_gettime(clock, &time) != 0) {
    throw_system_error("read", "the CPU time");
  }
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// A kernel without CONFIG_SCHED_INFO has no such file. Its first field trails the CPU clock by up to a tick.
Duration read_run_queue_time() {
  thread_local std::ifstream file("/proc/thread-self/schedstat");
  int64_t ignored_nanoseconds = 0;
  int64_t run_queue_nanoseconds = 0;
  file.seekg(0) >> ignored_nanoseconds >> run_queue_nanoseconds;
  return Duration(run_queue_nanoseconds);
}

// proc(5): steal time is the eighth number in a line of /proc/stat, in clock ticks.
Duration read_steal_time() {
  const std::vector<int> cores = list_allowed_cores();
  std::ifstream file("/proc/stat");
  int64_t tick_count = 0;
  for (std::string name; file >> name && name.starts_with("cpu"); file.ignore(INT_MAX, '\n')) {
    if (name != "cpu" && std::ranges::binary_search(cores, std::stoi(name.substr(3)))) {
      std::array<int64_t, 8> fields{};
      std::ranges::for_each(fields, [&](int64_t& field) { file >> field; });
      tick_count += fields.back();
    }
  }
  return convert_to_duration(static_cast<double>(tick_count) /
                             static_cast<double>(::sysconf(_SC_CLK_TCK) * std::ssize(cores)));
}

// The file takes too long to read at each round of a small job.
Duration get_recent_steal_time() {
  constexpr std::chrono::milliseconds kInterval{100};
  thread_local Instant next_time = Instant::min();
  thread_local Duration steal_time{};
  if (const Instant now = get_system_runtime().get_time(); now >= next_time) {
    next_time = now + kInterval;
    steal_time = read_steal_time();
  }
  return steal_time;
}

}  // namespace

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  if (::gethostname(name.data(), HOST_NAME_MAX) != 0) {
    throw_system_error("read", "the host name");
  }
  return name.data();
}

void describe_cores(proto::WorkerInfo& info) {
  const CgroupLimit quota = read_cgroup_limits().core_count;
  info.set_core_count(count_usable_cores(quota));
  info.set_core_set_id(hash_keys(hash_cpu_affinity(), quota.cgroup_id));
}

proto::WorkerInfo describe_host() {
  proto::WorkerInfo info;
  describe_cores(info);
  info.set_memory_bytes(static_cast<uint64_t>(::sysconf(_SC_PHYS_PAGES)) * ::sysconf(_SC_PAGESIZE));
  info.set_instruction_set(std::string(format_instruction_set(get_instruction_set())));
  info.set_version(std::string(get_version()));
  info.set_build_commit(std::string(get_build_commit()));
  info.set_host_id(read_host_id());
  const CgroupLimits& limits = get_cgroup_limits();
  if (limits.memory_bytes.value < static_cast<double>(info.memory_bytes())) {
    info.set_memory_limit_bytes(static_cast<uint64_t>(limits.memory_bytes.value));
    info.set_memory_cgroup_id(limits.memory_bytes.cgroup_id);
  }
  for (const CgroupLimit& limit : limits.outer_memory_bytes) {
    if (limit.value < static_cast<double>(info.memory_bytes())) {
      proto::WorkerInfo::CgroupLimit& outer_limit = *info.add_outer_cgroup_limits();
      outer_limit.set_cgroup_id(limit.cgroup_id);
      outer_limit.set_memory_limit_bytes(static_cast<uint64_t>(limit.value));
    }
  }
  return info;
}

// getrusage would include the size of the parent process at the time of the fork.
uint64_t get_process_peak_memory_bytes() {
  constexpr std::string_view kLabel = "VmHWM:";
  const Bytes status = read_file("/proc/self/status");
  const size_t position = status.find(kLabel);
  return position == Bytes::npos ? 0 : std::stoull(status.substr(position + kLabel.size())) << 10;
}

void release_process_memory() {
  release_freed_pages();
  try {
    // proc(5): the value 5 resets the peak resident set size.
    File("/proc/self/clear_refs", O_WRONLY).write_at(0, "5");
  } catch (const Error& error) {
    spdlog::debug("the peak memory of the next job includes earlier jobs: {}", error.what());
  }
}

ThreadTimes read_thread_times() {
  register_compute_thread();
  return {read_cpu_clock(CLOCK_THREAD_CPUTIME_ID), read_run_queue_time(),
          read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID) - read_compute_progress().cpu_time,
          get_recent_steal_time()};
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) {
    throw_system_error("read", "the descriptor limit");
  }
  limit.rlim_cur = limit.rlim_max;
  if (::setrlimit(RLIMIT_NOFILE, &limit) != 0) {
    spdlog::warn("cannot raise the descriptor limit to {}; a job with many workers may fail", limit.rlim_max);
  }
}

}  // namespace halograph
