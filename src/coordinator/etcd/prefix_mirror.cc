#include "coordinator/etcd/prefix_mirror.h"

#include "common/error.h"

namespace halograph {
namespace {

constexpr ptrdiff_t kMaxListedKeyCount = 512;
constexpr int kMaxAttemptCount = 3;

}  // namespace

const std::map<std::string, Bytes>& PrefixMirror::read_contents() {
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      update_contents(client_.find_prefix_range(prefix_));
      return contents_;
    } catch (const Error& error) {
      // kConflict means that the revision was compacted during the read.
      if (error.get_code() != ErrorCode::kConflict || attempt_count == kMaxAttemptCount) {
        throw;
      }
    }
  }
}

bool PrefixMirror::has_usable_copy() {
  return !fingerprint_.empty() && read_fingerprint(revision_) == fingerprint_;
}

void PrefixMirror::update_contents(const EtcdRange& range) {
  Bytes fingerprint = read_fingerprint(range.revision);
  if (range.revision < revision_ || !has_usable_copy()) {
    contents_ = client_.read_range(range);
  } else if (range.revision > revision_) {
    std::map<std::string, Bytes> changes = client_.read_range(range, revision_ + 1);
    fingerprint_.clear();
    for (auto& [key, value] : changes) {
      contents_[key] = std::move(value);
    }
    erase_deleted_keys(range);
  }
  revision_ = range.revision;
  fingerprint_ = std::move(fingerprint);
}

Bytes PrefixMirror::read_fingerprint(uint64_t revision) {
  try {
    return client_.read_value(fingerprint_key_, revision).value_or(EtcdValue{}).bytes;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kConflict) {
      throw;
    }
    return {};
  }
}

void PrefixMirror::erase_deleted_keys(const EtcdRange& range) {
  auto entry = contents_.lower_bound(range.begin);
  const auto end = contents_.lower_bound(range.end);
  const ptrdiff_t copied_count = std::distance(entry, end);
  if (std::cmp_equal(copied_count, range.key_count)) {
    return;
  }
  if (copied_count <= kMaxListedKeyCount) {
    const std::map<std::string, Bytes> stored_keys = client_.read_range(range, 0, /*omits_values=*/true);
    while (entry != end) {
      entry = stored_keys.contains(entry->first) ? std::next(entry) : contents_.erase(entry);
    }
    return;
  }
  const EtcdRange lower_half =
      client_.count_keys({range.begin, std::next(entry, copied_count / 2)->first, range.revision});
  erase_deleted_keys(lower_half);
  erase_deleted_keys({lower_half.end, range.end, range.revision, range.key_count - lower_half.key_count});
}

}  // namespace halograph
