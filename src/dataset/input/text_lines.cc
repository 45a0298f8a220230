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
  for (; stream.getline(buffer.data(), buffer.size()); ++line_number) {
    std::string_view line(buffer.data(), stream.gcount() - (stream.eof() ? 0 : 1));
    line.remove_suffix(line.ends_with('\r') ? 1 : 0);
    visit_line(line_number, line);
  }
  if (!stream.eof()) {
    throw_error(ErrorCode::kInvalidArgument, "{}: line {} cannot be read or is longer than {} bytes",
                path.native(), line_number, kMaxLineBytes);
  }
}

}  // namespace halograph
