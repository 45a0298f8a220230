// Sequential reading of a text file that may be compressed with gzip.
#pragma once

#include <zlib.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

namespace halograph {

constexpr size_t kMaxLineBytes = size_t{8} << 20;

class TextFile {
 public:
  // Throws unless `path` is a regular file, because importers read a file more than once.
  explicit TextFile(std::filesystem::path path);

  // Replaces `block` with the next whole lines, without a UTF-8 byte order mark. It is empty at the end of
  // the file. Throws kInvalidArgument for damaged gzip data, a NUL byte or a line over kMaxLineBytes.
  void read_block(std::string& block);

  double get_completed_share() const;

 private:
  // Returns false at the end of the file.
  bool append_bytes(std::string& block);

  std::filesystem::path path_;
  std::unique_ptr<gzFile_s, int (*)(gzFile_s*)> file_;
  uint64_t file_bytes_ = 0;
  uint64_t text_offset_ = 0;
  std::string incomplete_line_;
};

// Calls visit_line(line) for every line of `text`. A line ends with LF, CRLF or CR, which is removed.
template <typename Visitor>
void visit_lines(std::string_view text, const Visitor& visit_line) {
  for (size_t begin = 0; begin < text.size();) {
    size_t end = begin;
    while (end < text.size() && text[end] != '\n' && text[end] != '\r') {
      ++end;
    }
    visit_line(text.substr(begin, end - begin));
    begin = end + (end + 1 < text.size() && text[end] == '\r' && text[end + 1] == '\n' ? 2 : 1);
  }
}

}  // namespace halograph
