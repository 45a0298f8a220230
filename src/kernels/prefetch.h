// Overlaps memory traffic with arithmetic. A caller names the rows that it will need next, and the kernels
// prefetch a few cache lines of them in each iteration, at about the rate at which the memory delivers them.
// A faster burst would stall the processor. This never affects a result.
#pragma once

#include <algorithm>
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
  // Each of these drops the oldest range if the queue is full. The memory may be freed while it is queued.
  void add_rows(const MatrixView& rows) { add_bytes(rows.get_bytes()); }

  // Those of `count` values from `begin` on that exist.
  template <typename Value>
  void add_values(std::span<Value> values, size_t begin, size_t count) {
    if (begin < values.size()) {
      add_bytes(std::as_bytes(values.subspan(begin, std::min(count, values.size() - begin))));
    }
  }

  // The cache lines at base + index * unit_bytes. The queue holds the first kMaxIndexCount indices of one
  // call.
  void add_lines(const void* base, std::span<const uint32_t> indices, size_t unit_bytes) {
    const size_t count = std::min(indices.size(), kMaxIndexCount);
    std::copy_n(indices.begin(), count, indices_.begin());
    const std::span bytes = std::as_bytes(std::span(indices_).first(count));
    add_range({bytes.data(), bytes.data() + bytes.size(), static_cast<const std::byte*>(base), unit_bytes});
  }

  void clear_rows() {
    begin_index_ = end_index_;
    current_.begin = current_.end;
  }

  template <size_t kLineCount>
  [[gnu::always_inline]] void prefetch_lines() {
    static_assert(kLineCount <= kMaxLineCount);
    const std::byte* begin = current_.begin;
    if (begin >= current_.end) {
      if (begin_index_ == end_index_) {
        return;
      }
      current_ = ranges_[begin_index_++ % kCapacity];
      begin = current_.begin;
    }
    if (current_.base != nullptr) {
#pragma GCC unroll 32
      for (size_t line = 0; line < kLineCount; ++line) {
        __builtin_prefetch(current_.base +
                           reinterpret_cast<const uint32_t*>(begin)[line] * current_.unit_bytes);
      }
      current_.begin = begin + kLineCount * sizeof(uint32_t);
      return;
    }
#pragma GCC unroll 32
    for (size_t line = 0; line < kLineCount; ++line) {
      __builtin_prefetch(begin + line * kCacheLineBytes);
    }
    current_.begin = begin + kLineCount * kCacheLineBytes;
  }

 private:
  static constexpr size_t kCapacity = 16;
  static constexpr size_t kMaxIndexCount = 1024;
  static constexpr size_t kMaxLineCount = 32;

  struct Range {
    const std::byte* begin = nullptr;
    const std::byte* end = nullptr;
    const std::byte* base = nullptr;  // Unless it is null, the range is a part of indices_.
    size_t unit_bytes = 0;
  };

  void add_bytes(std::span<const std::byte> bytes) { add_range({bytes.data(), bytes.data() + bytes.size()}); }

  void add_range(const Range& range) {
    if (range.begin != range.end) {
      ranges_[end_index_++ % kCapacity] = range;
      begin_index_ += end_index_ - begin_index_ > kCapacity ? 1 : 0;
    }
  }

  Range current_;
  size_t begin_index_ = 0;
  size_t end_index_ = 0;
  std::array<Range, kCapacity> ranges_ = {};
  std::array<uint32_t, kMaxIndexCount + kMaxLineCount> indices_ = {};
};

// The calling thread's queue.
inline PrefetchQueue& get_prefetch_queue() {
  static constinit thread_local PrefetchQueue queue;
  return queue;
}

}  // namespace halograph
