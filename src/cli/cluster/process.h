// Starts, finds and stops processes on this host.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/runtime.h"
#include "common/subprocess.h"

namespace halograph {

// Identifies one process even after the kernel has reused its pid.
struct ProcessId {
  pid_t pid = 0;
  uint64_t start_tick = 0;
};

struct ProcessInfo {
  ProcessId id;
  pid_t parent_pid = 0;
  std::vector<std::string> arguments;
};

// Runs `command` in a new session. Its output is appended to `log_path`, and it inherits no other file.
ProcessId start_process(const std::vector<std::string>& command, const std::filesystem::path& log_path,
                        ProcessLifetime lifetime);

std::vector<ProcessInfo> list_processes();

// Reaps the process if it is a child that has ended.
bool is_process_running(const ProcessId& id);

// Sends SIGTERM, then SIGKILL to those that are left after `timeout`, and returns when all have ended.
void stop_processes(std::span<const ProcessId> ids, Duration timeout);

}  // namespace halograph
