#include "checkpoint/file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>

#include "common/files.h"
#include "common/pages.h"

namespace halograph {
namespace {

bool is_missing_path_error(int error_number) { return error_number == ENOENT || error_number == ENOTDIR; }

[[noreturn]] void throw_path_error(const std::error_code& error, std::string_view operation,
                                   const std::filesystem::path& path) {
  errno = error.value();
  throw_system_error(operation, path.native());
}

class SystemWritableFile final : public WritableFile {
 public:
  explicit SystemWritableFile(const std::filesystem::path& path)
      : file_(path, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW) {}

  // New pages of the cache cost five times the processor time of a direct write. See
  // journal/checkpoint-replication.md.
  void bypass_page_cache() override {
    if (set_direct_flag(true)) {
      direct_block_.reserve(kHugePageBytes);
    }
  }

  void append_bytes(ByteView bytes) override {
    if (direct_block_.capacity() > 0) {
      append_to_direct_blocks(bytes);
      return;
    }
    write_bytes(bytes);
    if (byte_count_ - submitted_byte_count_ >= kWritebackBytes) {
      // Starts writeback without waiting, so that sync_to_disk has little left to do. That call reports any
      // failure.
      ::sync_file_range(file_.get_descriptor(), submitted_byte_count_, byte_count_ - submitted_byte_count_,
                        SYNC_FILE_RANGE_WRITE);
      submitted_byte_count_ = byte_count_;
    }
  }

  void sync_to_disk() override {
    if (direct_block_.capacity() > 0) {
      // A direct write must be a multiple of the device's block size.
      if (!set_direct_flag(false)) {
        throw_system_error("end direct writes to", file_.get_path().native());
      }
      write_bytes(view_bytes(std::exchange(direct_block_, LargeVector<char>())));
    }
    file_.sync_to_disk();
  }

 private:
  static constexpr uint64_t kWritebackBytes = uint64_t{4} << 20;

  // Fails on a file system without direct I/O.
  bool set_direct_flag(bool is_direct) {
    return ::fcntl(file_.get_descriptor(), F_SETFL, is_direct ? O_DIRECT : 0) == 0;
  }

  void append_to_direct_blocks(ByteView bytes) {
    while (!bytes.empty()) {
      const size_t offset = direct_block_.size();
      direct_block_.resize(std::min(offset + bytes.size(), kHugePageBytes));
      bytes.remove_prefix(bytes.copy(&direct_block_[offset], direct_block_.size() - offset));
      if (direct_block_.size() == kHugePageBytes) {
        write_bytes(view_bytes(direct_block_));
        direct_block_.clear();
      }
    }
  }

  void write_bytes(ByteView bytes) {
    file_.write_at(byte_count_, bytes);
    byte_count_ += bytes.size();
  }

  File file_;
  uint64_t byte_count_ = 0;
  uint64_t submitted_byte_count_ = 0;
  LargeVector<char> direct_block_;  // page-aligned; without capacity unless writes are direct
};

class SystemFileSystem final : public FileSystem {
 public:
  std::unique_ptr<WritableFile> create_file(const std::filesystem::path& path) override {
    return std::make_unique<SystemWritableFile>(path);
  }

  Bytes read_range(const std::filesystem::path& path, uint64_t offset, uint64_t byte_count) override {
    const File file(path, O_RDONLY);
    const uint64_t file_size = file.get_size();
    if (offset > file_size || byte_count > file_size - offset) {
      throw_error(ErrorCode::kCorruption, "{} is truncated: it has {} bytes, expected {} at offset {}",
                  path.native(), file_size, byte_count, offset);
    }
    Bytes bytes;
    reserve_large_bytes(bytes, byte_count);
    bytes.resize(byte_count);
    file.read_at(offset, bytes);
    return bytes;
  }

  void evict_range(const std::filesystem::path& path, uint64_t offset, uint64_t byte_count) override {
    ::posix_fadvise(File(path, O_RDONLY).get_descriptor(), static_cast<off_t>(offset),
                    static_cast<off_t>(byte_count), POSIX_FADV_DONTNEED);
  }

  std::optional<uint64_t> get_file_size(const std::filesystem::path& path) override {
    struct stat status{};
    if (::stat(path.c_str(), &status) != 0 && !is_missing_path_error(errno)) {
      throw_system_error("stat", path.native());
    }
    return S_ISREG(status.st_mode) ? std::optional<uint64_t>(status.st_size) : std::nullopt;
  }

  std::filesystem::space_info get_space(const std::filesystem::path& path) override {
    std::error_code error;
    const std::filesystem::space_info space = std::filesystem::space(path, error);
    return error ? std::filesystem::space_info{} : space;
  }

  std::vector<std::string> list_directory(const std::filesystem::path& directory) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error && !is_missing_path_error(error.value())) {
      throw_path_error(error, "list", directory);
    }
    std::ranges::sort(names);
    return names;
  }

  void create_directory(const std::filesystem::path& directory) override {
    if (::mkdir(directory.c_str(), 0777) != 0 && errno != EEXIST) {
      throw_system_error("create directory", directory.native());
    }
  }

  void rename_path(const std::filesystem::path& source, const std::filesystem::path& target) override {
    if (::rename(source.c_str(), target.c_str()) != 0) {
      throw_system_error("rename to", target.native());
    }
  }

  bool link_file(const std::filesystem::path& source, const std::filesystem::path& target) override {
    return ::link(source.c_str(), target.c_str()) == 0;
  }

  void remove_path(const std::filesystem::path& path) override {
    std::error_code error;
    std::filesystem::remove_all(path, error);
    if (error && !is_missing_path_error(error.value())) {
      throw_path_error(error, "remove", path);
    }
  }

  void sync_directory(const std::filesystem::path& directory) override {
    halograph::sync_directory(directory);
  }
};

}  // namespace

FileSystem& get_system_file_system() {
  static SystemFileSystem file_system;
  return file_system;
}

// An ancestor that exists may not be durable yet, as after an attempt whose sync failed.
void create_durable_directory(FileSystem& file_system, const std::filesystem::path& directory) {
  std::filesystem::path parent = directory.is_absolute() ? directory.root_path() : ".";
  for (const std::filesystem::path& component : directory.relative_path()) {
    file_system.create_directory(parent / component);
    file_system.sync_directory(parent);
    parent /= component;
  }
}

}  // namespace halograph
