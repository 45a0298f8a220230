// Untrusted text on a terminal.
#pragma once

#include <string>
#include <string_view>

namespace halograph {

// Replaces control characters, so that other users' text cannot act on a terminal.
std::string escape_for_terminal(std::string_view text);

}  // namespace halograph
