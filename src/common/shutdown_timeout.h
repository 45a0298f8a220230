// How long processes wait for the checkpoint that SIGTERM causes.
#pragma once

#include <chrono>

namespace halograph {

// A full-size checkpoint takes about 110 s, and may follow a pending one. No process needs to exit before a
// scheduler's SIGKILL, since all tolerate that at any point.
constexpr std::chrono::seconds kDefaultShutdownTimeout{600};

}  // namespace halograph
