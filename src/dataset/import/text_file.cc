#include "dataset/import/text_file.h"

#include <algorithm>

#include "common/error.h"

namespace halograph {
namespace {

constexpr size_t kBlockBytes = size_t{512} << 10;
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

}  // namespace

TextFile::TextFile(std::filesystem::path path) : path_(std::move(path)), file_(nullptr, gzclose) {
  if (std::filesystem::exists(path_) && !std::filesystem::is_regular_file(path_)) {
    throw_error(ErrorCode::kInvalidArgument, "{} is a directory, pipe or device; expected a regular file",
                path_.native());
  }
  // zlib passes uncompressed files through.
  file_.reset(gzopen(path_.c_str(), "rbe"));
  if (!file_) {
    throw_system_error("open", path_.native());
  }
  gzbuffer(file_.get(), kBlockBytes / 4);
  file_bytes_ = std::filesystem::file_size(path_);
}

bool TextFile::append_bytes(std::string& block) {
  const size_t old_size = block.size();
  block.resize(old_size + kBlockBytes);
  const int byte_count = gzread(file_.get(), block.data() + old_size, kBlockBytes);
  int status = Z_OK;
  const char* message = gzerror(file_.get(), &status);
  if (status == Z_ERRNO) {
    throw_system_error("read", path_.native());
  }
  if (status != Z_OK) {
    throw_error(ErrorCode::kInvalidArgument, "{}; the gzip file is {}, so copy or download it again", message,
                status == Z_BUF_ERROR ? "truncated" : "damaged");
  }
  block.resize(old_size + byte_count);
  if (const size_t position = block.find('\0', old_size); position != std::string::npos) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} has a NUL byte at offset {}, so it is binary or UTF-16; save it as UTF-8 text",
                path_.native(), text_offset_ + position - old_size);
  }
  if (text_offset_ == 0 && block.starts_with(kByteOrderMark)) {
    block.erase(0, kByteOrderMark.size());
  }
  text_offset_ += byte_count;
  return byte_count > 0;
}

void TextFile::read_block(std::string& block) {
  block.assign(incomplete_line_);
  incomplete_line_.clear();
  while (append_bytes(block)) {
    if (block.size() > kMaxLineBytes && block.find_first_of("\r\n") > kMaxLineBytes) {
      throw_error(ErrorCode::kInvalidArgument, "{}: the line at offset {} exceeds the limit of {} MiB",
                  path_.native(), text_offset_ - block.size(), kMaxLineBytes >> 20);
    }
    // A final CR may be the first half of CRLF, so it stays with the next block.
    const size_t searched_size = block.size() - (block.ends_with('\r') ? 1 : 0);
    const size_t line_end = std::string_view(block).substr(0, searched_size).find_last_of("\r\n");
    if (line_end != std::string::npos) {
      incomplete_line_.assign(block, line_end + 1);
      block.resize(line_end + 1);
      return;
    }
  }
}

double TextFile::get_completed_share() const {
  return static_cast<double>(gzoffset(file_.get())) / static_cast<double>(std::max<uint64_t>(file_bytes_, 1));
}

}  // namespace halograph
