// The text files beside the arrays of the NumPy layout.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string_view>

namespace halograph {

// Calls visit_line(line_number, line) for each line, numbered from 1, without its LF or CRLF.
void scan_text_lines(const std::filesystem::path& path,
                     const std::function<void(uint64_t, std::string_view)>& visit_line);

}  // namespace halograph
