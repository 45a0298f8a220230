// A holder's copy of the metadata store: a file of checksummed MetadataUpdates that is only appended to.
#pragma once

#include <filesystem>
#include <memory>

#include "checkpoint/file_system.h"
#include "control.pb.h"

namespace halograph {

constexpr std::string_view kMetadataFileName = "metadata.log";

// Not thread-safe. `file_system` must outlive it.
class MetadataFile {
 public:
  MetadataFile(FileSystem& file_system, std::filesystem::path directory);

  // The entries and the header of the last complete version, or nothing if there is no file. Throws
  // kCorruption if the file has no such version.
  std::optional<proto::MetadataUpdate> read_contents() const;

  // Stores `update`, which is durable on return if it has a header. One without a start_position begins a
  // copy that replaces the present one at its header. After an exception, only such an update is valid.
  void write_update(const proto::MetadataUpdate& update);

 private:
  void create_replacement();
  void append_record(const proto::MetadataUpdate& update);

  FileSystem& file_system_;
  const std::filesystem::path directory_;
  const std::filesystem::path path_;
  const std::filesystem::path replacement_path_;
  std::unique_ptr<WritableFile> file_;
  bool is_replacement_ = false;  // whether file_ is at replacement_path_
  uint64_t byte_count_ = 0;
  uint64_t compacted_byte_count_ = 0;
};

}  // namespace halograph
