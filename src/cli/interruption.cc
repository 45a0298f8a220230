#include "cli/interruption.h"

#include <fmt/format.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <thread>

#include "cli/exit_status.h"
#include "common/scope_exit.h"

namespace halograph {
namespace {

std::atomic<int> received_signal = 0;
std::atomic<bool> is_termination_deferred = false;
thread_local bool is_cleaning_up = false;

void receive_terminations(sigset_t signals) {
  int signal_number = 0;
  while (::sigwait(&signals, &signal_number) == 0 && is_termination_deferred) {
    received_signal = signal_number;
  }
  std::_Exit(kExitSignalBase + SIGTERM);
}

}  // namespace

void start_termination_thread() {
  static std::once_flag once;
  std::call_once(once, [] {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGTERM);
    ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    std::thread(receive_terminations, signals).detach();
  });
}

void defer_interruptions() {
  is_termination_deferred = true;
  start_termination_thread();
  struct sigaction action{};
  action.sa_handler = [](int signal_number) { received_signal = signal_number; };
  action.sa_flags = SA_RESTART | SA_RESETHAND;
  ::sigaction(SIGINT, &action, nullptr);
  action.sa_flags = SA_RESTART;
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) {
    ::sigaction(SIGHUP, &action, nullptr);
  }
}

bool is_interrupted() { return received_signal != 0; }

void throw_if_interrupted() {
  if (is_interrupted() && !is_cleaning_up) {
    throw CommandExit(kExitSignalBase + received_signal,
                      fmt::format("interrupted by SIG{}", ::sigabbrev_np(received_signal)));
  }
}

void run_without_interruption(const std::function<void()>& run_cleanup) {
  is_cleaning_up = true;
  const ScopeExit end_cleanup([] { is_cleaning_up = false; });
  run_cleanup();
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
