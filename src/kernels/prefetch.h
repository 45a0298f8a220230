// Overlaps memory traffic with arithmetic. A caller names the rows that it will need next, and the matrix
// product kernels prefetch a few cache lines of them in each iteration. This never affects a result.
#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "kernels/matrix.h"

namespace halograph {

constexpr size_t kCacheLineBytes = 64;

// Prefetches at once those of `count` values from `begin` on that exist. A tile reads too few lines of an
// array with one value per row for the processor to see a stream.
template <typename Value>
void prefetch_values(std::span<Value> values, size_t begin, size_t count) {
  const auto* bytes = reinterpret_cast<const std::byte*>(values.data());
  const size_t end_offset = std::min(begin + count, values.size()) * sizeof(Value);
  for (size_t offset = begin * sizeof(Value) & -kCacheLineBytes; offset < end_offset;
       offset += kCacheLineBytes) {
    __builtin_prefetch(bytes + offset);
    // GCC deletes a loop whose only effect is a prefetch.
    asm volatile("");
  }
}

class PrefetchQueue {
 public:
  // Drops the oldest rows if the queue is full. The rows may be freed while they are queued.
  void add_rows(const MatrixView& rows) {
    const auto* begin = static_cast<const std::byte*>(rows.data);
    ranges_[end_index_++ % kCapacity] = {begin, begin + rows.row_count * rows.get_stride_bytes()};
    begin_index_ += end_index_ - begin_index_ > kCapacity ? 1 : 0;
  }

  void clear_rows() { begin_index_ = end_index_; }

  template <size_t kLineCount>
  void prefetch_lines() {
    if (begin_index_ == end_index_) {
      return;
    }
    Range& range = ranges_[begin_index_ % kCapacity];
    const std::byte* begin = range.begin;
#pragma GCC unroll 32
    for (size_t line = 0; line < kLineCount; ++line) {
      __builtin_prefetch(begin + line * kCacheLineBytes);
    }
    range.begin = begin + kLineCount * kCacheLineBytes;
    begin_index_ += range.begin >= range.end ? 1 : 0;
  }

 private:
  static constexpr size_t kCapacity = 8;

  struct Range {
    const std::byte* begin = nullptr;
    const std::byte* end = nullptr;
  };

  std::array<Range, kCapacity> ranges_ = {};
  size_t begin_index_ = 0;
  size_t end_index_ = 0;
};

// The calling thread's queue.
inline PrefetchQueue& get_prefetch_queue() {
  static constinit thread_local PrefetchQueue queue;
  return queue;
}

}  // namespace halograph
