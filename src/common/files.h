// File access that reports every failure with the path.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <span>

#include "common/bytes.h"

namespace halograph {

// An open file descriptor. Positioned reads and writes are thread-safe.
class File {
 public:
  // `flags` and `mode` are those of open(2); O_CLOEXEC is always added.
  File(std::filesystem::path path, int flags, mode_t mode = 0644);
  File(File&& other) noexcept;
  File& operator=(File&& other) noexcept;
  ~File();

  const std::filesystem::path& get_path() const { return path_; }
  int get_descriptor() const { return descriptor_; }
  uint64_t get_size() const;

  // Fills `output`. Throws kCorruption if the file ends first.
  void read_at(uint64_t offset, std::span<char> output) const;
  void write_at(uint64_t offset, ByteView bytes) const;
  void sync_to_disk() const;

 private:
  std::filesystem::path path_;
  int descriptor_;
};

// Reads to the end, so it also works on pipes and files in /proc.
Bytes read_file(const std::filesystem::path& path);

// Replaces `path` through a temporary file, then syncs the file and its directory.
void write_file_atomically(const std::filesystem::path& path, ByteView bytes, mode_t mode = 0644);

void sync_directory(const std::filesystem::path& directory);

// A new directory that is deleted, with its contents, by the destructor.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::filesystem::path& parent = std::filesystem::temp_directory_path());
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace halograph
