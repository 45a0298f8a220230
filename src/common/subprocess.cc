#include "common/subprocess.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "common/error.h"
#include "common/files.h"

namespace halograph {
namespace {

constexpr int kExitNotExecuted = 127;

// Ends with a null pointer.
std::vector<char*> make_pointer_array(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

}  // namespace

pid_t spawn_process(std::vector<std::string> command, SubprocessOptions options) {
  const std::vector<char*> arguments = make_pointer_array(command);
  const std::vector<char*> environment =
      options.environment ? make_pointer_array(*options.environment) : std::vector<char*>();
  std::optional<File> input;
  std::optional<File> log;
  if (!options.log_path.empty()) {
    input.emplace("/dev/null", O_RDONLY);
    log.emplace(options.log_path, O_WRONLY | O_CREAT | O_APPEND);
  }
  const pid_t parent_pid = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) {
    throw_system_error("start", command.front());
  }
  if (pid > 0) {
    return pid;
  }

  // The child may make only async-signal-safe calls.
  if (options.lifetime == ProcessLifetime::kBoundToParent &&
      (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent_pid)) {
    ::_exit(kExitNotExecuted);
  }
  if (input && log) {
    ::setsid();
    ::dup2(input->get_descriptor(), STDIN_FILENO);
    ::dup2(log->get_descriptor(), STDOUT_FILENO);
    ::dup2(log->get_descriptor(), STDERR_FILENO);
  }
  ::closefrom(STDERR_FILENO + 1);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  ::execve(arguments[0], arguments.data(), options.environment ? environment.data() : environ);
  ::_exit(kExitNotExecuted);
}

}  // namespace halograph
