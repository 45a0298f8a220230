#include "dataset/import/gzip_reader.h"

#include <fcntl.h>

#include <algorithm>

#include "common/error.h"

namespace halograph {
namespace {

constexpr std::string_view kGzipSignature = "\x1f\x8b";
constexpr size_t kInputBufferBytes = size_t{128} << 10;
// Selects the gzip format in inflateInit2.
constexpr int kGzipWindowBits = MAX_WBITS + 16;

File open_regular_file(const std::filesystem::path& path) {
  if (std::filesystem::exists(path) && !std::filesystem::is_regular_file(path)) {
    throw_error(ErrorCode::kInvalidArgument, "{} is a directory, pipe or device; expected a regular file",
                path.native());
  }
  return {path, O_RDONLY};
}

}  // namespace

GzipReader::GzipReader(const std::filesystem::path& path)
    : file_(open_regular_file(path)), file_bytes_(file_.get_size()) {
  std::string signature(std::min(file_bytes_, kGzipSignature.size()), '\0');
  file_.read_at(0, signature);
  is_compressed_ = signature == kGzipSignature;
  input_buffer_.resize(is_compressed_ ? kInputBufferBytes : 0);
  if (inflateInit2(&stream_, kGzipWindowBits) != Z_OK) {
    throw std::bad_alloc();
  }
}

size_t GzipReader::read_stored_bytes(std::span<char> output) {
  const size_t byte_count = std::min(output.size(), file_bytes_ - file_offset_);
  file_.read_at(file_offset_, output.first(byte_count));
  file_offset_ += byte_count;
  return byte_count;
}

size_t GzipReader::inflate_input(std::span<char> output) {
  if (is_between_members_ && input_[0] != kGzipSignature[0]) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} has trailing bytes after its gzip data, from offset {}; compress appended rows with gzip "
                "too, or remove them",
                file_.get_path().native(), file_offset_ - input_.size());
  }
  stream_.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(input_.data()));
  stream_.avail_in = input_.size();
  stream_.next_out = reinterpret_cast<Bytef*>(output.data());
  stream_.avail_out = output.size();
  const int status = inflate(&stream_, Z_NO_FLUSH);
  if (status != Z_OK && status != Z_STREAM_END) {
    throw_error(ErrorCode::kInvalidArgument, "{}: {}; the gzip file is damaged, so copy or download it again",
                file_.get_path().native(), stream_.msg != nullptr ? stream_.msg : zError(status));
  }
  is_between_members_ = status == Z_STREAM_END;
  if (is_between_members_) {
    inflateReset(&stream_);
  }
  input_.remove_prefix(input_.size() - stream_.avail_in);
  return output.size() - stream_.avail_out;
}

size_t GzipReader::read_bytes(std::span<char> output) {
  if (!is_compressed_) {
    return read_stored_bytes(output);
  }
  size_t byte_count = 0;
  while (byte_count < output.size()) {
    if (input_.empty()) {
      input_ = {input_buffer_.data(), read_stored_bytes(input_buffer_)};
    }
    if (input_.empty() && !is_between_members_) {
      throw_error(ErrorCode::kInvalidArgument, "{}: the gzip file is truncated, so copy or download it again",
                  file_.get_path().native());
    }
    if (input_.empty()) {
      break;
    }
    if (is_between_members_ && input_[0] == '\0') {
      input_.remove_prefix(1);
    } else {
      byte_count += inflate_input(output.subspan(byte_count));
    }
  }
  return byte_count;
}

double GzipReader::get_completed_share() const {
  return static_cast<double>(file_offset_) / static_cast<double>(std::max<uint64_t>(file_bytes_, 1));
}

}  // namespace halograph
