#include "worker/metadata_file.h"

#include <map>

#include "common/checksum.h"

namespace halograph {
namespace {

// The file is rewritten when it has doubled and grown by this much, so a change costs a multiple of its size.
constexpr uint64_t kMinGrowthBytes = uint64_t{256} << 10;

// Removes the intact records from the start of `data`, and returns those up to the last header. A crash may
// leave a partial record, and updates that no header completes.
std::vector<proto::MetadataUpdate> take_records(ByteView& data) {
  std::vector<proto::MetadataUpdate> updates;
  size_t complete_count = 0;
  while (data.size() >= 2 * sizeof(uint64_t)) {
    ByteReader reader(data, kMetadataFileName);
    const auto byte_count = reader.read_value<uint64_t>();
    const auto hash = reader.read_value<uint64_t>();
    const ByteView payload = reader.read_bytes(std::min(byte_count, reader.get_remaining_size()));
    if (payload.size() != byte_count || compute_hash(payload) != hash ||
        !updates.emplace_back().ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
      break;
    }
    data.remove_prefix(data.size() - reader.get_remaining_size());
    complete_count = updates.back().has_header() ? updates.size() : complete_count;
  }
  updates.resize(complete_count);
  return updates;
}

}  // namespace

MetadataFile::MetadataFile(FileSystem& file_system, std::filesystem::path directory)
    : file_system_(file_system),
      directory_(std::move(directory)),
      path_(directory_ / kMetadataFileName),
      replacement_path_(path_.native() + ".new") {}

std::optional<proto::MetadataUpdate> MetadataFile::read_contents() const {
  const std::optional<uint64_t> byte_count = file_system_.get_file_size(path_);
  if (!byte_count) {
    return std::nullopt;
  }
  const Bytes data = file_system_.read_range(path_, 0, *byte_count);
  ByteView remaining_data = data;
  std::vector<proto::MetadataUpdate> updates = take_records(remaining_data);
  // One faulty read must not make the copy look older than it is.
  if (!remaining_data.empty() && file_system_.read_range(path_, 0, *byte_count) != data) {
    throw_error(ErrorCode::kIo, "two reads of {} differ", path_.native());
  }
  if (updates.empty()) {
    throw_error(ErrorCode::kCorruption, "{} has no intact version of the metadata", path_.native());
  }
  std::map<std::string, proto::MetadataEntry*> latest_entries;
  for (proto::MetadataUpdate& update : updates) {
    for (proto::MetadataEntry& entry : *update.mutable_entries()) {
      latest_entries[entry.key()] = &entry;
    }
  }
  proto::MetadataUpdate contents;
  for (const auto& [key, entry] : latest_entries) {
    if (!entry->is_deleted()) {
      *contents.add_entries() = std::move(*entry);
    }
  }
  *contents.mutable_header() = updates.back().header();
  *contents.mutable_end_position() = updates.back().end_position();
  return contents;
}

void MetadataFile::write_update(const proto::MetadataUpdate& update) {
  if (!update.has_start_position()) {
    create_replacement();
  } else if (!file_) {
    const std::optional<proto::MetadataUpdate> contents = read_contents();
    if (!contents ||
        contents->end_position().SerializeAsString() != update.start_position().SerializeAsString()) {
      throw_error(ErrorCode::kCorruption, "{} has lost index={}", path_.native(),
                  update.start_position().version().index());
    }
    create_replacement();
    append_record(*contents);
  }
  append_record(update);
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

void MetadataFile::append_record(const proto::MetadataUpdate& update) {
  const Bytes payload = update.SerializeAsString();
  Bytes record;
  ByteWriter writer(record);
  writer.write_value<uint64_t>(payload.size());
  writer.write_value(compute_hash(payload));
  writer.write_bytes(payload);
  file_->append_bytes(record);
  byte_count_ += record.size();
}

}  // namespace halograph
