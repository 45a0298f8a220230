// Tests whether a TCP port accepts connections.
#pragma once

#include <cstdint>
#include <string>

#include "common/runtime.h"

namespace halograph {

// Opens a connection and closes it. The peer's kernel answers, so a busy server still counts as reachable.
// The first lookup of `host` may take longer than `timeout`.
bool is_port_reachable(const std::string& host, uint16_t port, Duration timeout);

// Whether the host answers that nothing listens at `port`.
bool is_port_refused(const std::string& host, uint16_t port, Duration timeout);

}  // namespace halograph
