// Turns SIGINT, SIGTERM and SIGHUP into an exception, so that a command can clean up.
#pragma once

#include <csignal>

namespace halograph {

// From now on, the first such signal only sets a flag, and a repeated one ends the process. SIGHUP stays
// ignored under nohup.
void defer_interruptions();

bool is_interrupted();

// Throws CommandExit if the flag is set.
void throw_if_interrupted();

// For a node: blocks SIGTERM and SIGINT in this thread and in every thread that it starts afterwards, so that
// sigwait receives them.
sigset_t block_termination_signals();

}  // namespace halograph
