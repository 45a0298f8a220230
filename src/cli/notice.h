// Messages on standard error.
#pragma once

#include <fmt/format.h>

#include <cstdio>

namespace halograph {

// Writes one line. Unlike fmt::print it never throws: Ctrl-C also ends the reader of a pipe, and the command
// must still save its checkpoint.
template <typename... Arguments>
void print_notice(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  std::fputs((fmt::format(format, std::forward<Arguments>(arguments)...) + "\n").c_str(), stderr);
}

}  // namespace halograph
