// A FileSystem in memory whose operations a test can observe, fail or block.
#pragma once

#include <atomic>
#include <functional>

#include "tests/support/memory_file_system.h"

namespace halograph {

class FaultyFileSystem final : public MemoryFileSystem {
 public:
  using Hook = std::function<void(const std::filesystem::path&)>;

  std::unique_ptr<WritableFile> create_file(const std::filesystem::path& path) override {
    before_creation(path);
    return MemoryFileSystem::create_file(path);
  }

  Bytes read_range(const std::filesystem::path& path, uint64_t offset, uint64_t byte_count) override {
    if (read_error_count > 0) {
      --read_error_count;
      throw_error(ErrorCode::kIo, "read {}: Input/output error", path.native());
    }
    read_byte_count += byte_count;
    return MemoryFileSystem::read_range(path, offset, byte_count);
  }

  void evict_range(const std::filesystem::path& path, uint64_t /*offset*/, uint64_t /*byte_count*/) override {
    before_eviction(path);
  }

  std::optional<uint64_t> get_file_size(const std::filesystem::path& path) override {
    before_lookup(path);
    return MemoryFileSystem::get_file_size(path);
  }

  std::vector<std::string> list_directory(const std::filesystem::path& directory) override {
    before_lookup(directory);
    return MemoryFileSystem::list_directory(directory);
  }

  void remove_path(const std::filesystem::path& path) override {
    before_removal(path);
    MemoryFileSystem::remove_path(path);
    after_removal(path);
  }

  std::atomic<int> read_error_count = 0;  // of the next reads
  std::atomic<uint64_t> read_byte_count = 0;
  // Set them before another thread uses the file system.
  Hook before_creation = [](const std::filesystem::path& /*path*/) {};
  Hook before_removal = before_creation;
  Hook after_removal = before_creation;
  Hook before_eviction = before_creation;
  Hook before_lookup = before_creation;  // of a file's size or a directory's entries
};

}  // namespace halograph
