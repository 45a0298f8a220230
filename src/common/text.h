// Prepares text from files, paths and errors for a protobuf string, whose reader rejects invalid UTF-8.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace halograph {

// Of an error message that one process sends to another.
constexpr size_t kMaxErrorBytes = 4000;

// Shortens `text` to about `max_byte_count` bytes. Replaces control characters with spaces, and bytes that
// are not UTF-8 with U+FFFD.
std::string abbreviate_text(std::string_view text, size_t max_byte_count);

}  // namespace halograph
