#include "dataset/range_cache.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "common/arithmetic.h"
#include "common/checksum.h"
#include "common/files.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kEntryExtension = ".range";
// The directory is listed again whenever this fraction of the capacity has been stored.
constexpr uint64_t kListingsPerCapacity = 16;

// A file occupies whole blocks, which have this size by default in ext4, XFS, Btrfs and tmpfs.
uint64_t estimate_disk_bytes(uint64_t file_bytes) {
  constexpr uint64_t kBlockBytes = 4096;
  return divide_rounding_up(file_bytes, kBlockBytes) * kBlockBytes;
}

}  // namespace

RangeCache::RangeCache(fs::path directory, uint64_t max_byte_count)
    : directory_(std::move(directory)), max_byte_count_(max_byte_count) {}

fs::path RangeCache::get_entry_path(const RangeRequest& request) const {
  const std::string key =
      fmt::format("{}/{}/{}", request.content_checksum, request.offset, request.output.size());
  return directory_ / compute_checksum(key).append(kEntryExtension);
}

bool RangeCache::load_range(const RangeRequest& request) {
  const fs::path path = get_entry_path(request);
  std::error_code ignored_error;
  if (!fs::exists(path, ignored_error)) {
    return false;
  }
  try {
    File(path, O_RDONLY).read_at(0, request.output);
    request.verify_output();
  } catch (const Error&) {
    spdlog::warn("the cache entry {} is unreadable or damaged; downloading the range again", path.native());
    fs::remove(path, ignored_error);
    return false;
  }
  fs::last_write_time(path, fs::file_time_type::clock::now(), ignored_error);
  return true;
}

void RangeCache::store_range(const RangeRequest& request) {
  const fs::path path = get_entry_path(request);
  try {
    if (reserve_bytes(estimate_disk_bytes(request.output.size()))) {
      File(path, O_WRONLY | O_CREAT, 0600).write_at(0, view_bytes(request.output));
    }
  } catch (const std::runtime_error& error) {
    spdlog::warn("a downloaded range is not cached: {}", error.what());
    std::error_code ignored_error;
    fs::remove(path, ignored_error);
  }
}

bool RangeCache::reserve_bytes(uint64_t byte_count) {
  const std::lock_guard lock(mutex_);
  if (byte_count > budget_bytes_) {
    evict_entries(byte_count);
  }
  if (byte_count > budget_bytes_) {
    return false;
  }
  budget_bytes_ -= byte_count;
  return true;
}

void RangeCache::evict_entries(uint64_t required_bytes) {
  fs::create_directories(directory_);
  std::vector<std::tuple<fs::file_time_type, uint64_t, fs::path>> entries;
  uint64_t stored_bytes = 0;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory_)) {
    // Another instance may remove an entry at any time.
    std::error_code error;
    const uint64_t byte_count = estimate_disk_bytes(entry.file_size(error));
    if (!error && entry.path().extension() == kEntryExtension) {
      entries.emplace_back(entry.last_write_time(error), byte_count, entry.path());
      stored_bytes += byte_count;
    }
  }
  const uint64_t capacity = std::min(max_byte_count_, (fs::space(directory_).available + stored_bytes) / 2);
  budget_bytes_ = required_bytes > capacity ? 0 : std::max(required_bytes, capacity / kListingsPerCapacity);
  std::ranges::sort(entries);
  for (const auto& [use_time, byte_count, path] : entries) {
    if (stored_bytes + budget_bytes_ <= capacity) {
      break;
    }
    fs::remove(path);
    stored_bytes -= byte_count;
  }
}

}  // namespace halograph
