// Sequential reading of a text file that may be compressed with gzip.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace halograph {

constexpr size_t kMaxLineBytes = size_t{8} << 20;
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

class TextFile {
 public:
  // Throws unless `path` is a regular file, because importers read a file more than once.
  explicit TextFile(std::filesystem::path path, bool is_space_delimited = false);
  TextFile(const TextFile&) = delete;
  TextFile& operator=(const TextFile&) = delete;

  // Replaces `block` with the next whole records, without a UTF-8 byte order mark. It is empty at the end of
  // the file. Throws kInvalidArgument for damaged gzip data, a NUL byte or a line over kMaxLineBytes.
  void read_block(std::string& block);

  double get_completed_share();

 private:
  // Returns false at the end of the file.
  bool append_bytes(std::string& block);

  std::filesystem::path path_;
  bool is_space_delimited_;
  std::filebuf file_;
  uint64_t file_bytes_ = 0;
  // Reads from file_. Null for an uncompressed file.
  std::unique_ptr<std::streambuf> decompressor_;
  uint64_t text_offset_ = 0;
  std::string incomplete_line_;
};

// Whether `line` starts with '#' or '%', after any spaces, and not with a spreadsheet error such as #N/A.
bool has_comment_prefix(std::string_view line);

// If record[position] is a quote that opens a field: the position of its closing quote, or else the last one
// of `record`. Otherwise `position`.
size_t skip_quoted_field(std::string_view record, size_t position, bool is_space_delimited);

uint64_t count_line_ends(std::string_view text);

// Calls visit_record(record, line_count) for every record of `block`, which has no NUL byte. A record ends
// with the first LF, CRLF or CR outside a quoted field, which is removed. So is a byte order mark before it,
// as concatenated files have.
template <typename Visitor>
void visit_records(const std::string& block, bool is_space_delimited, const Visitor& visit_record) {
  for (std::string_view text = block; !text.empty();) {
    text.remove_prefix(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
    size_t end = 0;
    uint64_t line_count = 1;
    for (; text.substr(end += std::strcspn(text.begin() + end, "\r\n\"")).starts_with('"'); ++end) {
      const size_t begin = std::exchange(end, skip_quoted_field(text, end, is_space_delimited));
      line_count += std::count(&text[begin], &text[end], '\n');
    }
    visit_record(text.substr(0, end), line_count);
    text.remove_prefix(std::min(end + (text.substr(end).starts_with("\r\n") ? 2 : 1), text.size()));
  }
}

}  // namespace halograph
