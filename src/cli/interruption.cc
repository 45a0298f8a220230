#include "cli/interruption.h"

#include <fmt/format.h>

#include <atomic>
#include <csignal>
#include <cstring>

#include "cli/exit_status.h"

namespace halograph {
namespace {

std::atomic<int> received_signal = 0;

}  // namespace

void defer_interruptions() {
  struct sigaction action{};
  action.sa_handler = [](int signal_number) { received_signal = signal_number; };
  action.sa_flags = SA_RESTART | SA_RESETHAND;
  ::sigaction(SIGINT, &action, nullptr);
  ::sigaction(SIGTERM, &action, nullptr);
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) {
    ::sigaction(SIGHUP, &action, nullptr);
  }
}

bool is_interrupted() { return received_signal != 0; }

void throw_if_interrupted() {
  if (is_interrupted()) {
    throw CommandExit(kExitSignalBase + received_signal,
                      fmt::format("interrupted by SIG{}", ::sigabbrev_np(received_signal)));
  }
}

sigset_t block_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

}  // namespace halograph
