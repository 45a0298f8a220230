#include "cli/cluster/process.h"

#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cctype>
#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>

#include "common/error.h"

namespace halograph {
namespace {

constexpr Duration kKillTimeout = std::chrono::seconds(60);
constexpr Duration kProcessPollInterval = std::chrono::milliseconds(5);

struct ProcessStatus {
  pid_t parent_pid = 0;
  uint64_t start_tick = 0;
  bool has_ended = false;
};

// Empty if the process has gone.
std::string read_process_file(pid_t pid, std::string_view name) {
  std::ostringstream contents;
  contents << std::ifstream(fmt::format("/proc/{}/{}", pid, name)).rdbuf();
  return contents.str();
}

std::optional<ProcessStatus> read_process_status(pid_t pid) {
  const std::string line = read_process_file(pid, "stat");
  // The fields of proc(5) from the third on. The second is a name, which may contain any character.
  std::istringstream stream(line.substr(line.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  constexpr size_t kState = 0, kParentPid = 1, kThreadCount = 17, kStartTick = 19;
  if (fields.size() <= kStartTick) {
    return std::nullopt;
  }
  // A zombie keeps its files and sockets until its last thread has ended.
  return ProcessStatus{std::stoi(fields[kParentPid]), std::stoull(fields[kStartTick]),
                       fields[kState] == "Z" && fields[kThreadCount] == "1"};
}

// The descriptor refers to one process for good, so checking its identity after the open leaves no race.
void send_signal(const ProcessId& id, int signal_number) {
  const int descriptor = ::syscall(SYS_pidfd_open, id.pid, 0);
  if (!is_process_running(id)) {
    ::close(descriptor);
    return;
  }
  // Kernels before 5.3 have no pidfd_open.
  const long result = descriptor >= 0
                          ? ::syscall(SYS_pidfd_send_signal, descriptor, signal_number, nullptr, 0)
                          : ::kill(id.pid, signal_number);
  const bool is_refused = result != 0 && errno == EPERM;
  ::close(descriptor);
  if (is_refused) {
    throw_error(ErrorCode::kPermissionDenied, "cannot stop process {}: it belongs to another user", id.pid);
  }
}

void signal_and_wait(std::vector<ProcessId>& running_ids, int signal_number, Duration timeout) {
  for (const ProcessId& id : running_ids) {
    send_signal(id, signal_number);
    send_signal(id, SIGCONT);
  }
  Runtime& runtime = get_system_runtime();
  const Instant deadline = runtime.get_time() + timeout;
  while (!running_ids.empty() && runtime.get_time() < deadline) {
    if (is_process_running(running_ids.back())) {
      runtime.sleep_for(kProcessPollInterval);
    } else {
      running_ids.pop_back();
    }
  }
}

}  // namespace

ProcessId start_process(const std::vector<std::string>& command, const std::filesystem::path& log_path,
                        ProcessLifetime lifetime) {
  const pid_t pid = spawn_process(command, {.lifetime = lifetime, .log_path = log_path});
  return {pid, read_process_status(pid).value_or(ProcessStatus{}).start_tick};
}

std::vector<ProcessInfo> list_processes() {
  std::vector<ProcessInfo> processes;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const std::string name = entry.path().filename();
    const pid_t pid = std::isdigit(name.front()) != 0 ? std::stoi(name) : 0;
    const std::optional<ProcessStatus> status = read_process_status(pid);
    if (!status || status->has_ended) {
      continue;
    }
    ProcessInfo& process = processes.emplace_back(ProcessInfo{{pid, status->start_tick}, status->parent_pid});
    std::istringstream command_line(read_process_file(pid, "cmdline"));
    for (std::string argument; std::getline(command_line, argument, '\0');) {
      process.arguments.push_back(argument);
    }
  }
  return processes;
}

bool is_process_running(const ProcessId& id) {
  const std::optional<ProcessStatus> status = read_process_status(id.pid);
  if (!status || status->start_tick != id.start_tick) {
    return false;
  }
  if (status->has_ended) {
    ::waitpid(id.pid, nullptr, WNOHANG);
  }
  return !status->has_ended;
}

void stop_processes(std::span<const ProcessId> ids, Duration timeout) {
  std::vector<ProcessId> running_ids(ids.begin(), ids.end());
  if (timeout > Duration::zero()) {
    signal_and_wait(running_ids, SIGTERM, timeout);
  }
  signal_and_wait(running_ids, SIGKILL, kKillTimeout);
  if (!running_ids.empty()) {
    throw_error(ErrorCode::kTimeout, "process {} has not ended {} s after SIGKILL", running_ids.back().pid,
                convert_to_seconds(kKillTimeout));
  }
}

}  // namespace halograph
