#include "dataset/input/text_lines.h"

#include <fstream>
#include <vector>

#include "common/error.h"

namespace halograph {

void scan_text_lines(const std::filesystem::path& path,
                     const std::function<void(uint64_t, std::string_view)>& visit_line) {
  constexpr size_t kMaxLineBytes = 1 << 20;
  std::ifstream stream(path, std::ios::binary);
  if (!stream) {
    throw_system_error("open", path.native());
  }
  std::vector<char> buffer(kMaxLineBytes);
  uint64_t line_number = 1;
  uint64_t visited_count = 0;
  while (stream.getline(buffer.data(), buffer.size())) {
    std::string_view text(buffer.data(), stream.gcount() - (stream.eof() ? 0 : 1));
    text.remove_prefix(line_number == 1 && text.starts_with("\xef\xbb\xbf") ? 3 : 0);
    do {
      const std::string_view line = text.substr(0, text.find('\r'));
      text.remove_prefix(std::min(line.size() + 1, text.size()));
      while (visited_count < line_number && line.find_first_not_of(" \t") != std::string_view::npos) {
        ++visited_count;
        visit_line(visited_count, visited_count == line_number ? line : "");
      }
      ++line_number;
    } while (!text.empty());
  }
  if (!stream.eof()) {
    throw_error(ErrorCode::kInvalidArgument, "{}: line {} cannot be read or is longer than {} bytes",
                path.native(), line_number, kMaxLineBytes);
  }
}

}  // namespace halograph
