// Turns SIGINT, SIGTERM and SIGHUP into an exception, so that a command can clean up.
#pragma once

#include <csignal>
#include <functional>

namespace halograph {

// Blocks SIGTERM and starts a thread that waits for it and then ends the process. A command that partitions a
// graph needs this: during a call, METIS installs a handler of SIGTERM that jumps to the calling thread's
// stack, which crashes any other thread. Must be called before any other thread starts.
void start_termination_thread();

// From now on, such a signal only sets a flag, except that a second SIGINT ends the process. A closed
// terminal, timeout(1) and the death of a parent with several threads each send their signal more than once.
// SIGHUP stays ignored under nohup. The first call must precede the start of any thread.
void defer_interruptions();

bool is_interrupted();

// Throws CommandExit if the flag is set.
void throw_if_interrupted();

// Calls `run_cleanup`, during which throw_if_interrupted does not throw in this thread.
void run_without_interruption(const std::function<void()>& run_cleanup);

// For a node: blocks SIGTERM and SIGINT in this thread and in every thread that it starts afterwards, so that
// sigwait receives them.
sigset_t block_termination_signals();

}  // namespace halograph
