#include "common/files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>

#include "common/checksum.h"

namespace halograph {

File::File(std::filesystem::path path, int flags, mode_t mode)
    : path_(std::move(path)), descriptor_(::open(path_.c_str(), flags | O_CLOEXEC, mode)) {
  if (descriptor_ < 0) {
    throw_system_error("open", path_.native());
  }
}

File::File(File&& other) noexcept
    : path_(std::move(other.path_)), descriptor_(std::exchange(other.descriptor_, -1)) {}

File& File::operator=(File&& other) noexcept {
  std::swap(path_, other.path_);
  std::swap(descriptor_, other.descriptor_);
  return *this;
}

File::~File() {
  if (descriptor_ >= 0) {
    ::close(descriptor_);
  }
}

uint64_t File::get_size() const {
  struct stat status{};
  if (::fstat(descriptor_, &status) != 0) {
    throw_system_error("stat", path_.native());
  }
  return status.st_size;
}

void File::read_at(uint64_t offset, std::span<char> output) const {
  while (!output.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(::pread(descriptor_, output.data(), output.size(), offset));
    if (byte_count < 0) {
      throw_system_error("read", path_.native());
    }
    if (byte_count == 0) {
      throw_error(ErrorCode::kCorruption, "{} is truncated: expected {} more bytes at offset {}",
                  path_.native(), output.size(), offset);
    }
    output = output.subspan(byte_count);
    offset += byte_count;
  }
}

void File::write_at(uint64_t offset, ByteView bytes) const {
  while (!bytes.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(::pwrite(descriptor_, bytes.data(), bytes.size(), offset));
    if (byte_count < 0) {
      throw_system_error("write", path_.native());
    }
    bytes.remove_prefix(byte_count);
    offset += byte_count;
  }
}

void File::sync_to_disk() const {
  if (::fsync(descriptor_) != 0) {
    throw_system_error("fsync", path_.native());
  }
}

Bytes read_file(const std::filesystem::path& path) {
  const File file(path, O_RDONLY);
  Bytes bytes;
  bytes.reserve(file.get_size());
  std::array<char, 1 << 16> buffer;
  while (const ssize_t byte_count =
             TEMP_FAILURE_RETRY(::read(file.get_descriptor(), buffer.data(), buffer.size()))) {
    if (byte_count < 0) {
      throw_system_error("read", path.native());
    }
    bytes.append(buffer.data(), byte_count);
  }
  return bytes;
}

void write_file_atomically(const std::filesystem::path& path, ByteView bytes, mode_t mode) {
  const std::filesystem::path temporary_path =
      fmt::format("{}.{}.tmp", path.native(), encode_hex(generate_random_bytes(4)));
  const File file(temporary_path, O_WRONLY | O_CREAT | O_EXCL, mode);
  try {
    file.write_at(0, bytes);
    file.sync_to_disk();
    if (::rename(temporary_path.c_str(), path.c_str()) != 0) {
      throw_system_error("rename to", path.native());
    }
  } catch (const Error&) {
    ::unlink(temporary_path.c_str());
    throw;
  }
  sync_directory(std::filesystem::absolute(path).parent_path());
}

void sync_directory(const std::filesystem::path& directory) {
  // This process cannot have changed an ancestor that it may not write, and may be unable to open it.
  // A file system may have turned read-only after an error, with changes that only fsync reports as lost.
  if (::access(directory.c_str(), W_OK) != 0 &&
      (errno == EACCES || (errno == EROFS && ::access(directory.c_str(), R_OK) != 0))) {
    return;
  }
  const File file(directory, O_RDONLY | O_DIRECTORY);
  // EINVAL comes from a file system that cannot sync a directory, such as an automounter's or CIFS.
  if (::fsync(file.get_descriptor()) != 0 && errno != EINVAL) {
    throw_system_error("fsync", directory.native());
  }
}

TemporaryDirectory::TemporaryDirectory(const std::filesystem::path& parent) {
  std::string pattern = parent / ".halograph-XXXXXX";
  if (::mkdtemp(pattern.data()) == nullptr) {
    throw_system_error("create a temporary directory in", parent.native());
  }
  path_ = pattern;
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code ignored_error;
  std::filesystem::remove_all(path_, ignored_error);
}

}  // namespace halograph
