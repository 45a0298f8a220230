// Buffered output to a new file.
#pragma once

#include "checkpoint/file_system.h"

namespace halograph {

class TextWriter {
 public:
  explicit TextWriter(const std::filesystem::path& path)
      : file_(get_system_file_system().create_file(path)) {}

  void write_line(std::string_view line) {
    buffer_.append(line).push_back('\n');
    if (buffer_.size() >= kBufferBytes) {
      file_->append_bytes(buffer_);
      buffer_.clear();
    }
  }

  // Must be the last call. Syncs the file.
  void finish_file() {
    file_->append_bytes(buffer_);
    file_->sync_to_disk();
  }

 private:
  static constexpr size_t kBufferBytes = size_t{1} << 20;

  std::unique_ptr<WritableFile> file_;
  Bytes buffer_;
};

}  // namespace halograph
