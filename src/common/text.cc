#include "common/text.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace halograph {

std::string abbreviate_text(std::string_view text, size_t max_byte_count) {
  using nlohmann::json;
  auto result =
      json::parse(json(text).dump(-1, ' ', false, json::error_handler_t::replace)).get<std::string>();
  if (result.size() > max_byte_count) {
    // The cut falls before a byte that starts a UTF-8 sequence.
    size_t byte_count = max_byte_count;
    while (byte_count > 0 && (result[byte_count] & 0xc0) == 0x80) {
      --byte_count;
    }
    result = result.substr(0, byte_count) + "...";
  }
  std::ranges::replace_if(result, [](unsigned char byte) { return byte < 0x20 || byte == 0x7f; }, ' ');
  return result;
}

}  // namespace halograph
