#include "dataset/import/text_file.h"

#include <algorithm>
#include <array>

#include "common/error.h"
#include "dataset/import/foreign_formats.h"

namespace halograph {
namespace {

constexpr size_t kBlockBytes = size_t{512} << 10;

}  // namespace

TextFile::TextFile(std::filesystem::path path, bool is_space_delimited)
    : path_(std::move(path)), is_space_delimited_(is_space_delimited), file_(path_) {}

bool TextFile::append_bytes(std::string& block) {
  const size_t old_size = block.size();
  block.resize(old_size + kBlockBytes);
  const size_t byte_count = file_.read_bytes(std::span(block).subspan(old_size));
  block.resize(old_size + byte_count);
  if (text_offset_ == 0) {
    block.erase(0, block.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
    check_no_foreign_format(path_, block);
  }
  if (const size_t position = block.find('\0', old_size); position != std::string::npos) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} has a NUL byte at offset {}, so it is binary or UTF-16; save it as UTF-8 text",
                path_.native(), text_offset_ + position - old_size);
  }
  text_offset_ += byte_count;
  return byte_count > 0;
}

void TextFile::read_block(std::string& block) {
  block.assign(incomplete_line_);
  incomplete_line_.clear();
  while (append_bytes(block)) {
    // The last record may be incomplete, so it stays with the next block.
    size_t last_begin = std::string_view(block).substr(0, block.size() - 1).find_last_of("\r\n") + 1;
    if (block.find('"') != std::string::npos || block[last_begin] == '\n') {
      visit_records(block, is_space_delimited_,
                    [&](std::string_view record, uint64_t) { last_begin = record.data() - block.data(); });
    }
    if (last_begin > 0) {
      incomplete_line_.assign(block, last_begin);
      block.resize(last_begin);
      return;
    }
    if (block.size() > kMaxLineBytes) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{}: the line at offset {} exceeds the limit of {} MiB, or has a quote that is not closed",
                  path_.native(), text_offset_ - block.size(), kMaxLineBytes >> 20);
    }
  }
}

uint64_t count_line_ends(std::string_view text) {
  uint64_t count = 0;
  for (const char byte : {'\n', '\r'}) {
    for (size_t index = text.find(byte); index != std::string_view::npos;
         index = text.find(byte, index + 1)) {
      count += text.substr(index).starts_with("\r\n") ? 0 : 1;
    }
  }
  return count;
}

bool has_comment_prefix(std::string_view line) {
  static constexpr auto kErrors =
      std::to_array<std::string_view>({"#DIV/0!", "#N/A", "#NAME?", "#NULL!", "#NUM!", "#REF!", "#VALUE!"});
  line.remove_prefix(std::ranges::find_if(line, [](char byte) { return byte != ' ' && byte != '\t'; }) -
                     line.begin());
  return (line.starts_with('#') || line.starts_with('%')) &&
         std::ranges::none_of(kErrors, [&](std::string_view error) { return line.starts_with(error); });
}

size_t skip_quoted_field(std::string_view record, size_t position, bool is_space_delimited) {
  const size_t previous = record.substr(0, position).find_last_not_of(is_space_delimited ? "" : " ");
  const auto is_delimiter = [&](char byte) {
    return std::string_view(is_space_delimited ? " \t" : ",;|\t").find(byte) != std::string_view::npos;
  };
  if (previous != std::string_view::npos && (!is_delimiter(record[previous]) || has_comment_prefix(record))) {
    return position;
  }
  do {
    position = std::min(std::find(record.begin() + position + 1, record.end(), '"'), record.end() - 1) + 1 -
               record.begin();
  } while (record.substr(position).starts_with('"'));
  return position - 1;
}

}  // namespace halograph
