// The text files beside the arrays of the NumPy layout.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string_view>

namespace halograph {

// Calls visit_line(line_number, line) for each line, numbered from 1, without its LF, CRLF or CR or a byte
// order mark. Blank lines at the end are skipped.
void scan_text_lines(const std::filesystem::path& path,
                     const std::function<void(uint64_t, std::string_view)>& visit_line);

}  // namespace halograph
