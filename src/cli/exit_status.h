// The exit statuses of the program. docs/reference/commands.md lists them.
#pragma once

#include <stdexcept>
#include <string>

namespace halograph {

constexpr int kExitError = 1;
constexpr int kExitUsage = 2;
constexpr int kExitJobFailed = 3;
constexpr int kExitJobCancelled = 4;
constexpr int kExitUnavailable = 5;
constexpr int kExitWaitTimeout = 6;
// Plus the number of the signal, as in a shell.
constexpr int kExitSignalBase = 128;

// Ends a command with a message and a particular exit status.
class CommandExit : public std::runtime_error {
 public:
  CommandExit(int exit_status, const std::string& message)
      : std::runtime_error(message), exit_status_(exit_status) {}

  int get_exit_status() const { return exit_status_; }

 private:
  int exit_status_;
};

}  // namespace halograph
