#include "worker/metadata_file.h"

#include <climits>
#include <unordered_map>

#include "common/checksum.h"

namespace halograph {
namespace {

// The file is rewritten when it has doubled and grown by this much, so a change costs a multiple of its size.
constexpr uint64_t kMinGrowthBytes = uint64_t{256} << 10;
// A record begins with the size and the hash of its payload.
constexpr uint64_t kRecordPrefixBytes = 2 * sizeof(uint64_t);

// A crash may leave a partial record, and updates that no header completes.
StoredMetadataVersion find_last_version(MetadataRecordReader& records) {
  StoredMetadataVersion version;
  while (const std::optional<proto::MetadataUpdate> record = records.read_record()) {
    if (record->has_header()) {
      version = {record->header(), record->end_position(), records.get_offset()};
    }
  }
  return version;
}

proto::MetadataUpdate read_intact_record(MetadataRecordReader& records) {
  std::optional<proto::MetadataUpdate> record = records.read_record();
  if (!record) {
    throw_error(ErrorCode::kIo, "two reads of {} differ at offset={}", kMetadataFileName,
                records.get_offset());
  }
  return std::move(*record);
}

// Two hashes take less memory than a key.
using KeyHash = std::pair<uint64_t, uint64_t>;

std::vector<bool> find_present_entries(FileSystem& file_system, const std::filesystem::path& path,
                                       uint64_t end_offset) {
  const auto get_bucket_hash = [](const KeyHash& hash) noexcept { return hash.first; };
  std::unordered_map<KeyHash, size_t, decltype(get_bucket_hash)> latest_indices;
  std::vector<bool> is_entry_present;
  for (MetadataRecordReader records(file_system, path, end_offset); records.get_offset() < end_offset;) {
    const proto::MetadataUpdate record = read_intact_record(records);
    for (const proto::MetadataEntry& entry : record.entries()) {
      const KeyHash hash(compute_hash(entry.key()), compute_hash(entry.key(), /*seed=*/1));
      if (const auto previous = latest_indices.extract(hash)) {
        is_entry_present[previous.mapped()] = false;
      }
      if (!entry.is_deleted()) {
        latest_indices.emplace(hash, is_entry_present.size());
      }
      is_entry_present.push_back(!entry.is_deleted());
    }
  }
  return is_entry_present;
}

}  // namespace

MetadataRecordReader::MetadataRecordReader(FileSystem& file_system, std::filesystem::path path,
                                           uint64_t byte_count)
    : file_system_(file_system), path_(std::move(path)), byte_count_(byte_count) {}

std::optional<proto::MetadataUpdate> MetadataRecordReader::read_record() {
  const uint64_t payload_offset = offset_ + kRecordPrefixBytes;
  if (payload_offset > byte_count_) {
    return std::nullopt;
  }
  ByteReader prefix(read_range(offset_, kRecordPrefixBytes), kMetadataFileName);
  const auto payload_byte_count = prefix.read_value<uint64_t>();
  const auto hash = prefix.read_value<uint64_t>();
  // Release 0.4.0 wrote an empty record in place of a copy above 2 GiB.
  if (payload_byte_count == 0 ||
      payload_byte_count > std::min<uint64_t>(byte_count_ - payload_offset, INT_MAX)) {
    return std::nullopt;
  }
  const ByteView payload = read_range(payload_offset, payload_byte_count);
  proto::MetadataUpdate record;
  if (compute_hash(payload) != hash ||
      !record.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return std::nullopt;
  }
  offset_ = payload_offset + payload_byte_count;
  return record;
}

ByteView MetadataRecordReader::read_range(uint64_t offset, uint64_t byte_count) {
  if (offset < buffer_offset_ || offset + byte_count > buffer_offset_ + buffer_.size()) {
    buffer_ = file_system_.read_range(
        path_, offset, std::min(std::max<uint64_t>(byte_count, kMetadataPartBytes), byte_count_ - offset));
    buffer_offset_ = offset;
  }
  return ByteView(buffer_).substr(offset - buffer_offset_, byte_count);
}

MetadataCopyReader::MetadataCopyReader(FileSystem& file_system, const std::filesystem::path& path,
                                       StoredMetadataVersion version)
    : version_(std::move(version)),
      is_entry_present_(find_present_entries(file_system, path, version_.end_offset)),
      records_(file_system, path, version_.end_offset) {}

proto::MetadataUpdate MetadataCopyReader::read_next_part() {
  proto::MetadataUpdate part;
  for (size_t byte_count = 0; entry_index_ < is_entry_present_.size(); ++entry_index_) {
    if (byte_count >= kMetadataPartBytes) {
      return part;
    }
    while (record_entry_index_ == record_.entries_size()) {
      record_ = read_intact_record(records_);
      record_entry_index_ = 0;
    }
    proto::MetadataEntry& entry = *record_.mutable_entries(record_entry_index_++);
    if (is_entry_present_[entry_index_]) {
      byte_count += entry.key().size() + entry.value().size();
      *part.add_entries() = std::move(entry);
    }
  }
  *part.mutable_header() = version_.header;
  *part.mutable_end_position() = version_.position;
  return part;
}

MetadataFile::MetadataFile(FileSystem& file_system, std::filesystem::path directory)
    : file_system_(file_system),
      directory_(std::move(directory)),
      path_(directory_ / kMetadataFileName),
      replacement_path_(path_.native() + ".new") {}

std::optional<StoredMetadataVersion> MetadataFile::read_version() const {
  const std::optional<uint64_t> byte_count = file_system_.get_file_size(path_);
  if (!byte_count) {
    return std::nullopt;
  }
  MetadataRecordReader records(file_system_, path_, *byte_count);
  StoredMetadataVersion version = find_last_version(records);
  // One faulty read must not make the copy look older than it is.
  if (records.get_offset() < *byte_count) {
    MetadataRecordReader repeated_records(file_system_, path_, *byte_count);
    if (find_last_version(repeated_records).end_offset != version.end_offset) {
      throw_error(ErrorCode::kIo, "two reads of {} differ", path_.native());
    }
  }
  if (version.end_offset == 0) {
    throw_error(ErrorCode::kCorruption, "{} has no intact version of the metadata", path_.native());
  }
  return version;
}

std::unique_ptr<MetadataCopyReader> MetadataFile::open_copy(StoredMetadataVersion version) const {
  return std::make_unique<MetadataCopyReader>(file_system_, path_, std::move(version));
}

void MetadataFile::write_update(const proto::MetadataUpdate& update) {
  if (!update.has_start_position()) {
    create_replacement();
  } else if (!file_) {
    create_compacted_replacement(update.start_position());
  }
  append_update(update);
  if (!update.has_header()) {
    return;
  }
  file_->sync_to_disk();
  if (std::exchange(is_replacement_, false)) {
    file_system_.rename_path(replacement_path_, path_);
    file_system_.sync_directory(directory_);
    compacted_byte_count_ = byte_count_;
  }
  if (file_system_.get_file_size(path_) != byte_count_) {
    throw_error(ErrorCode::kIo, "{} was removed or replaced while it was open", path_.native());
  }
  if (byte_count_ > 2 * compacted_byte_count_ + kMinGrowthBytes) {
    file_.reset();
  }
}

void MetadataFile::create_replacement() {
  file_.reset();
  create_durable_directory(file_system_, directory_);
  file_ = file_system_.create_file(replacement_path_);
  is_replacement_ = true;
  byte_count_ = 0;
}

void MetadataFile::create_compacted_replacement(const proto::MetadataPosition& expected_position) {
  const std::optional<StoredMetadataVersion> version = read_version();
  if (!version || version->position.SerializeAsString() != expected_position.SerializeAsString()) {
    throw_error(ErrorCode::kCorruption, "{} has lost index={}", path_.native(),
                expected_position.version().index());
  }
  MetadataCopyReader copy(file_system_, path_, *version);
  create_replacement();
  for (bool is_complete = false; !is_complete;) {
    const proto::MetadataUpdate part = copy.read_next_part();
    append_record(part);
    is_complete = part.has_header();
  }
}

// Only the last record has the header, so a crash within the update leaves the previous version.
void MetadataFile::append_update(const proto::MetadataUpdate& update) {
  proto::MetadataUpdate record;
  size_t byte_count = 0;
  for (const proto::MetadataEntry& entry : update.entries()) {
    if (byte_count >= kMetadataPartBytes) {
      append_record(std::exchange(record, {}));
      byte_count = 0;
    }
    *record.add_entries() = entry;
    byte_count += entry.key().size() + entry.value().size();
  }
  *record.mutable_end_position() = update.end_position();
  if (update.has_header()) {
    *record.mutable_header() = update.header();
  }
  append_record(record);
}

void MetadataFile::append_record(const proto::MetadataUpdate& update) {
  const Bytes payload = update.SerializeAsString();
  if (payload.empty()) {
    throw_error(ErrorCode::kInvalidArgument, "cannot serialize a record of {} bytes for {}",
                update.ByteSizeLong(), path_.native());
  }
  Bytes record;
  ByteWriter writer(record);
  writer.write_value<uint64_t>(payload.size());
  writer.write_value(compute_hash(payload));
  writer.write_bytes(payload);
  file_->append_bytes(record);
  byte_count_ += record.size();
}

}  // namespace halograph
