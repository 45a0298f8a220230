// Downloaded ranges of datasets on the local disk.
#pragma once

#include <cstdint>
#include <filesystem>
#include <mutex>

#include "dataset/byte_source.h"

namespace halograph {

// One file per range. Entries are neither synced nor renamed into place: every load is verified, so a
// partial or damaged entry is only a miss. Disk errors are misses too. Thread-safe, and several instances
// may share a directory.
class RangeCache {
 public:
  // The least recently used entries are evicted to stay within `max_byte_count`, and within half of the
  // space that the disk would have without the cache, which leaves room for checkpoints.
  RangeCache(std::filesystem::path directory, uint64_t max_byte_count);

  // Returns whether request.output now holds bytes that request.verify_output has accepted.
  bool load_range(const RangeRequest& request);

  // request.output must have been verified.
  void store_range(const RangeRequest& request);

 private:
  std::filesystem::path get_entry_path(const RangeRequest& request) const;
  // Returns false if the cache cannot hold `byte_count` more bytes.
  bool reserve_bytes(uint64_t byte_count);
  void evict_entries(uint64_t required_bytes);

  const std::filesystem::path directory_;
  const uint64_t max_byte_count_;
  std::mutex mutex_;
  // What this instance may store before it lists the directory again.
  uint64_t budget_bytes_ = 0;
};

}  // namespace halograph
