// A holder's copy of the metadata store: a file of checksummed MetadataUpdates that is only appended to.
// No operation holds more than one record or part in memory.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "checkpoint/file_system.h"
#include "control.pb.h"

namespace halograph {

constexpr std::string_view kMetadataFileName = "metadata.log";

// A part of a copy ends with the entry that reaches this size. Heartbeats wait behind a part, so it must
// cross a slow link within the failure timeout.
constexpr size_t kMetadataPartBytes = size_t{256} << 10;

// The last complete version in a file.
struct StoredMetadataVersion {
  proto::MetadataHeader header;
  proto::MetadataPosition position;
  uint64_t end_offset = 0;  // of its last record
};

// Reads the records of the first `byte_count` bytes of a file. `file_system` must outlive it.
class MetadataRecordReader {
 public:
  MetadataRecordReader(FileSystem& file_system, std::filesystem::path path, uint64_t byte_count);

  // Returns nothing at the end, and at a partial or damaged record.
  std::optional<proto::MetadataUpdate> read_record();

  // The end of the last record that was returned.
  uint64_t get_offset() const { return offset_; }

 private:
  // The result is valid until the next call.
  ByteView read_range(uint64_t offset, uint64_t byte_count);

  FileSystem& file_system_;
  const std::filesystem::path path_;
  const uint64_t byte_count_;
  uint64_t offset_ = 0;
  Bytes buffer_;
  uint64_t buffer_offset_ = 0;
};

// Reads the present entries of a version in parts. The file must not be replaced meanwhile.
class MetadataCopyReader {
 public:
  MetadataCopyReader(FileSystem& file_system, const std::filesystem::path& path,
                     StoredMetadataVersion version);

  // Returns about kMetadataPartBytes of entries. Only the last part has the header and the end_position.
  proto::MetadataUpdate read_next_part();

  const StoredMetadataVersion& get_version() const { return version_; }

 private:
  const StoredMetadataVersion version_;
  // By the index of an entry in the file: whether it is the latest of its key, and no deletion.
  std::vector<bool> is_entry_present_;
  size_t entry_index_ = 0;
  MetadataRecordReader records_;
  proto::MetadataUpdate record_;
  int record_entry_index_ = 0;
};

// Not thread-safe. `file_system` must outlive it.
class MetadataFile {
 public:
  MetadataFile(FileSystem& file_system, std::filesystem::path directory);

  // Returns nothing if there is no file. Throws kCorruption if the file has no complete version.
  std::optional<StoredMetadataVersion> read_version() const;

  // `version` is a result of read_version. The reader is valid until the next write_update.
  std::unique_ptr<MetadataCopyReader> open_copy(StoredMetadataVersion version) const;

  // Stores `update`, which is durable on return if it has a header. One without a start_position begins a
  // copy that replaces the present one at its header. After an exception, only such an update is valid.
  void write_update(const proto::MetadataUpdate& update);

 private:
  void create_replacement();
  void create_compacted_replacement(const proto::MetadataPosition& expected_position);
  void append_update(const proto::MetadataUpdate& update);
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
