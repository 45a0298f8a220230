// Turns SIGINT, SIGTERM and SIGHUP into an exception, so that a command can clean up.
#pragma once

namespace halograph {

// From now on, the first such signal only sets a flag, and a repeated one ends the process. SIGHUP stays
// ignored under nohup.
void defer_interruptions();

bool is_interrupted();

// Throws CommandExit if the flag is set.
void throw_if_interrupted();

}  // namespace halograph
