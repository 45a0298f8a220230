// Parses JSON that users wrote.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

namespace halograph {

// Throws kInvalidArgument, naming `subject`, if `text` is malformed or nested deeper than 8 levels. Copying,
// comparing and printing a value recurse, so a deeper one could overflow the stack.
nlohmann::json parse_json(std::string_view text, std::string_view subject);

}  // namespace halograph
