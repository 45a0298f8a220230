// The interface through which all checkpoint storage goes, so that a test can fail a sync, fill the disk or
// drop unsynced bytes.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"

namespace halograph {

class WritableFile {
 public:
  virtual ~WritableFile() = default;

  // A hint before the first append_bytes: the file is large and is unlikely to be read soon. Its last bytes
  // may then be invisible, and a failure to write them unreported, until sync_to_disk.
  virtual void bypass_page_cache() {}

  virtual void append_bytes(ByteView bytes) = 0;

  // Makes the contents durable, but not the file's name. After a failure the contents are undefined.
  virtual void sync_to_disk() = 0;
};

// Thread-safe. A failure throws kNotFound, kResourceExhausted (the disk is full) or kIo, naming the path.
// A new, renamed or removed name is durable only after sync_directory on its parent.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // Replaces an existing file. The parent directory must exist.
  virtual std::unique_ptr<WritableFile> create_file(const std::filesystem::path& path) = 0;

  // Throws kCorruption if the file ends before offset + byte_count.
  virtual Bytes read_range(const std::filesystem::path& path, uint64_t offset, uint64_t byte_count) = 0;

  // A hint that the range is not needed soon, so that its next read comes from the device. A
  // `byte_count` of 0 extends it to the end of the file.
  virtual void evict_range(const std::filesystem::path& /*path*/, uint64_t /*offset*/,
                           uint64_t /*byte_count*/) {}

  // Returns nothing unless `path` is a regular file.
  virtual std::optional<uint64_t> get_file_size(const std::filesystem::path& path) = 0;

  // Of the file system that holds `path`. All sizes are 0 if they are unknown.
  virtual std::filesystem::space_info get_space(const std::filesystem::path& /*path*/) { return {}; }

  // The names in ascending order; empty unless `directory` is a directory.
  virtual std::vector<std::string> list_directory(const std::filesystem::path& directory) = 0;

  // Does nothing if `directory` exists. Throws kNotFound if its parent does not.
  virtual void create_directory(const std::filesystem::path& directory) = 0;

  // Atomic. Replaces a file at `target`, but not a directory that has entries.
  virtual void rename_path(const std::filesystem::path& source, const std::filesystem::path& target) = 0;

  // Gives the file `source` the second name `target`. Returns false if that fails, as on a file system
  // without hard links.
  virtual bool link_file(const std::filesystem::path& source, const std::filesystem::path& target) = 0;

  // Removes a file, or a directory with its contents. Does nothing if `path` is missing.
  virtual void remove_path(const std::filesystem::path& path) = 0;

  virtual void sync_directory(const std::filesystem::path& directory) = 0;
};

// The operating system's files.
FileSystem& get_system_file_system();

// Creates `directory` and its missing ancestors, and makes its name and theirs durable.
void create_durable_directory(FileSystem& file_system, const std::filesystem::path& directory);

}  // namespace halograph
