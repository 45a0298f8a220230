#include "dataset/import/text_file.h"

#include <algorithm>
#include <array>
#include <boost/iostreams/filter/gzip.hpp>
#include <boost/iostreams/filtering_streambuf.hpp>

#include "common/error.h"
#include "dataset/import/foreign_formats.h"

namespace halograph {
namespace {

constexpr size_t kBlockBytes = size_t{512} << 10;
constexpr std::streamsize kGzipBufferBytes = 64 << 10;

}  // namespace

TextFile::TextFile(std::filesystem::path path, bool is_space_delimited)
    : path_(std::move(path)), is_space_delimited_(is_space_delimited) {
  if (std::filesystem::exists(path_) && !std::filesystem::is_regular_file(path_)) {
    throw_error(ErrorCode::kInvalidArgument, "{} is a directory, pipe or device; expected a regular file",
                path_.native());
  }
  if (file_.open(path_, std::ios::in | std::ios::binary) == nullptr) {
    throw_system_error("open", path_.native());
  }
  file_bytes_ = std::filesystem::file_size(path_);
  if (file_.sgetc() == boost::iostreams::gzip::magic::id1) {
    auto decompressor = std::make_unique<boost::iostreams::filtering_istreambuf>();
    decompressor->push(
        boost::iostreams::gzip_decompressor(boost::iostreams::gzip::default_window_bits, kGzipBufferBytes),
        kGzipBufferBytes);
    decompressor->push(file_, kGzipBufferBytes);
    decompressor_ = std::move(decompressor);
  }
}

bool TextFile::append_bytes(std::string& block) {
  const size_t old_size = block.size();
  block.resize(old_size + kBlockBytes);
  size_t byte_count = 0;
  try {
    byte_count = (decompressor_ ? *decompressor_ : file_).sgetn(block.data() + old_size, kBlockBytes);
  } catch (const boost::iostreams::gzip_error&) {
    throw_error(ErrorCode::kInvalidArgument,
                "{}: the gzip file is truncated, damaged or followed by uncompressed bytes; copy or download "
                "it again, or compress the appended rows too",
                path_.native());
  } catch (const std::ios::failure& error) {
    errno = error.code().value();
    throw_system_error("read", path_.native());
  }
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

double TextFile::get_completed_share() {
  return static_cast<double>(file_.pubseekoff(0, std::ios::cur)) /
         static_cast<double>(std::max<uint64_t>(file_bytes_, 1));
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
