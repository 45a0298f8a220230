#include "cli/terminal_text.h"

#include <fmt/format.h>

#include <cstdint>

namespace halograph {

std::string escape_for_terminal(std::string_view text) {
  std::string result;
  for (size_t index = 0; index < text.size(); ++index) {
    const auto byte = static_cast<uint8_t>(text[index]);
    const auto next_byte = static_cast<uint8_t>(index + 1 < text.size() ? text[index + 1] : 0);
    if (byte < 0x20 || byte == 0x7f) {
      result += fmt::format("\\x{:02x}", byte);
    } else if (byte == 0xc2 && next_byte >= 0x80 && next_byte < 0xa0) {  // U+0080 to U+009F
      result += fmt::format("\\x{:02x}", next_byte);
      ++index;
    } else {
      result += text[index];
    }
  }
  return result;
}

}  // namespace halograph
