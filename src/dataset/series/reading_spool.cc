#include "dataset/series/reading_spool.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>
#include <queue>

namespace halograph {
namespace {

// A record is a ReadingKey without its padding, and then the channels.
constexpr size_t kKeyBytes = offsetof(ReadingKey, node) + sizeof(InputNodeId);
constexpr size_t kRunBytes = size_t{2} << 20;
// The buffers of all runs in a merge, and the least that one of them has.
constexpr size_t kMergeBytes = size_t{2} << 20;
constexpr size_t kMinBufferBytes = size_t{2} << 10;

ReadingKey read_key(const char* record) {
  ReadingKey key;
  std::memcpy(static_cast<void*>(&key), record, kKeyBytes);
  return key;
}

// The unread part of a run.
struct RunCursor {
  uint64_t file_offset = 0;
  Bytes buffer;
  size_t buffer_offset = 0;
};

}  // namespace

ReadingSpool::ReadingSpool(const std::filesystem::path& path, uint32_t channel_count)
    : file_(path, O_RDWR | O_CREAT | O_EXCL),
      channel_count_(channel_count),
      record_bytes_(kKeyBytes + channel_count * sizeof(float)) {
  std::filesystem::remove(path);
  records_.reserve(kRunBytes + record_bytes_);
}

void ReadingSpool::add_reading(const ReadingKey& key, std::span<const float> channels) {
  records_.append(reinterpret_cast<const char*>(&key), kKeyBytes).append(view_bytes(channels));
  if (records_.size() >= kRunBytes) {
    write_run();
  }
}

void ReadingSpool::write_run() {
  std::vector<std::pair<Timestamp, size_t>> order;
  for (size_t offset = 0; offset < records_.size(); offset += record_bytes_) {
    order.emplace_back(read_key(&records_[offset]).time, offset);
  }
  if (!std::ranges::is_sorted(order)) {
    std::ranges::sort(order);
    Bytes sorted_records;
    sorted_records.reserve(records_.capacity());
    for (const auto& [time, offset] : order) {
      sorted_records.append(records_, offset, record_bytes_);
    }
    records_.swap(sorted_records);
  }
  const uint64_t offset = runs_.empty() ? 0 : runs_.back().end_offset;
  file_.write_at(offset, records_);
  runs_.push_back({order[0].first, offset, offset + records_.size()});
  records_.clear();
}

void ReadingSpool::visit_readings(
    const std::function<void(const ReadingKey&, std::span<const float>)>& visit_reading) {
  if (!records_.empty()) {
    write_run();
  }
  const size_t buffer_bytes =
      (std::max(kMergeBytes / (runs_.size() + 1), kMinBufferBytes) / record_bytes_ + 1) * record_bytes_;
  std::vector<RunCursor> cursors(runs_.size());
  // The next time of each run, and its index.
  using Entry = std::pair<Timestamp, size_t>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  for (size_t index = 0; index < runs_.size(); ++index) {
    cursors[index].file_offset = runs_[index].begin_offset;
    queue.emplace(runs_[index].first_time, index);
  }
  std::vector<float> channels(channel_count_);
  while (!queue.empty()) {
    const auto [time, index] = queue.top();
    queue.pop();
    for (RunCursor& cursor = cursors[index];; cursor.buffer_offset += record_bytes_) {
      if (cursor.buffer_offset == cursor.buffer.size()) {
        cursor.buffer.resize(std::min(buffer_bytes, runs_[index].end_offset - cursor.file_offset));
        if (cursor.buffer.empty()) {
          cursor.buffer.shrink_to_fit();
          break;
        }
        file_.read_at(cursor.file_offset, cursor.buffer);
        cursor.file_offset += cursor.buffer.size();
        cursor.buffer_offset = 0;
      }
      const char* record = &cursor.buffer[cursor.buffer_offset];
      const ReadingKey key = read_key(record);
      if (key.time != time) {
        queue.emplace(key.time, index);
        break;
      }
      std::memcpy(channels.data(), record + kKeyBytes, record_bytes_ - kKeyBytes);
      visit_reading(key, channels);
    }
  }
}

}  // namespace halograph
