#include "coordinator/leader/metadata_log.h"

namespace halograph {
namespace {

// A holder that has missed more of them receives a whole copy.
constexpr size_t kMaxDeletionCount = 4096;
constexpr size_t kUpdateBytes = size_t{1} << 20;

}  // namespace

void MetadataLog::append_write(MetadataWrite write) {
  const uint64_t previous_index = std::exchange(key_indices_[write.key], ++last_index_);
  writes_.erase(previous_index);
  deletion_indices_.erase(previous_index);
  if (!write.value) {
    deletion_indices_.insert(last_index_);
  }
  writes_.emplace_hint(writes_.end(), last_index_, std::move(write));
  if (deletion_indices_.size() > kMaxDeletionCount) {
    dropped_deletion_index_ = deletion_indices_.extract(deletion_indices_.begin()).value();
    key_indices_.erase(writes_.extract(dropped_deletion_index_).mapped().key);
  }
}

uint64_t MetadataLog::add_entries_after(uint64_t index, proto::MetadataUpdate& update) const {
  size_t byte_count = 0;
  for (auto item = writes_.upper_bound(index); item != writes_.end() && byte_count < kUpdateBytes; ++item) {
    const MetadataWrite& write = item->second;
    proto::MetadataEntry& entry = *update.add_entries();
    entry.set_key(write.key);
    entry.set_value(write.value.value_or(""));
    entry.set_is_deleted(!write.value);
    byte_count += entry.key().size() + entry.value().size();
    index = item->first;
  }
  return index;
}

}  // namespace halograph
