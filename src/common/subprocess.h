// Starts other programs.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace halograph {

enum class ProcessLifetime {
  kIndependent,
  // The kernel kills the process when the thread that started it ends, even by SIGKILL.
  kBoundToParent,
};

struct SubprocessOptions {
  ProcessLifetime lifetime = ProcessLifetime::kBoundToParent;
  // If not empty, the process gets a new session and no input, and its output is appended to this file.
  std::filesystem::path log_path;
  // NAME=VALUE entries that replace the environment of this process.
  std::optional<std::vector<std::string>> environment;
};

// Runs the program at the path command[0] as a child, which the caller must reap. It blocks no signal and
// inherits only the three standard streams. If the program cannot be run, the child exits with status 127.
pid_t spawn_process(std::vector<std::string> command, SubprocessOptions options);

}  // namespace halograph
