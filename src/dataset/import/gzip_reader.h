// Sequential reading of a file that may be compressed with gzip.
#pragma once

#include <zlib.h>

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>

#include "common/files.h"

namespace halograph {

// Unlike zlib's gzread, it refuses bytes after the last gzip member, except for a padding of zeros.
class GzipReader {
 public:
  // Throws unless `path` is a regular file, because importers read a file more than once.
  explicit GzipReader(const std::filesystem::path& path);
  GzipReader(const GzipReader&) = delete;
  GzipReader& operator=(const GzipReader&) = delete;
  ~GzipReader() { inflateEnd(&stream_); }

  // Fills `output` unless the file ends first, and returns the byte count. An uncompressed file is passed
  // through. Throws kInvalidArgument for damaged gzip data.
  size_t read_bytes(std::span<char> output);

  double get_completed_share() const;

 private:
  size_t read_stored_bytes(std::span<char> output);
  // Consumes some of input_, and returns the number of bytes written to `output`.
  size_t inflate_input(std::span<char> output);

  File file_;
  uint64_t file_bytes_;
  uint64_t file_offset_ = 0;
  bool is_compressed_ = false;
  bool is_between_members_ = false;
  std::string input_buffer_;
  // The unconsumed part of input_buffer_.
  std::string_view input_;
  z_stream stream_{};
};

}  // namespace halograph
