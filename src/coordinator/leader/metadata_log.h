// The contents of the metadata store in the order of their latest change, from which holders are updated.
#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>

#include "control.pb.h"
#include "coordinator/interfaces/metadata_store.h"

namespace halograph {

// Versions of one history compare as these pairs do.
inline std::pair<uint64_t, uint64_t> get_version_key(const proto::MetadataVersion& version) {
  return {version.term(), version.index()};
}

// Each write takes the next index, and replaces the earlier write of its key.
class MetadataLog {
 public:
  void append_write(MetadataWrite write);

  uint64_t get_last_index() const { return last_index_; }

  // By index. They include the latest deletions.
  const std::map<uint64_t, MetadataWrite>& get_writes() const { return writes_; }

  // Whether the log still has every deletion after `index`.
  bool has_deletions_after(uint64_t index) const { return index >= dropped_deletion_index_; }

  // Adds about a megabyte of the writes after `index` to `update`. Returns the index that it then covers.
  uint64_t add_entries_after(uint64_t index, proto::MetadataUpdate& update) const;

 private:
  std::map<uint64_t, MetadataWrite> writes_;
  std::map<std::string, uint64_t> key_indices_;
  std::set<uint64_t> deletion_indices_;
  uint64_t last_index_ = 0;
  uint64_t dropped_deletion_index_ = 0;
};

}  // namespace halograph
