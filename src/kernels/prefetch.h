// Overlaps memory traffic with arithmetic. During a tile, callers queue the memory that the next tile will
// use, and every kernel prefetches a few cache lines of the queue in each iteration. The rate spreads one
// tile's lines evenly over one tile's arithmetic, because a burst stalls the processor and a pause leaves the
// memory idle. This never affects a result.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <span>

#include "kernels/matrix.h"

namespace halograph {

constexpr size_t kCacheLineBytes = 64;

[[gnu::always_inline]] inline void prefetch_line(const void* address) {
  __builtin_prefetch(address, 0, 3);
  // GCC deletes a loop whose only effect is a prefetch.
  asm volatile("");
}

// Prefetches at once those of `count` values from `begin` on that exist. A tile reads too few lines of an
// array with one value per row for the processor to see a stream.
template <typename Value>
void prefetch_values(std::span<Value> values, size_t begin, size_t count) {
  const auto* bytes = reinterpret_cast<const std::byte*>(values.data());
  const size_t end_offset = std::min(begin + count, values.size()) * sizeof(Value);
  for (size_t offset = begin * sizeof(Value) & -kCacheLineBytes; offset < end_offset;
       offset += kCacheLineBytes) {
    prefetch_line(bytes + offset);
  }
}

class PrefetchQueue {
 public:
  // These do nothing outside a tile or if the queue is full. The memory may be freed while it is queued.
  void add_rows(const MatrixView& rows) { add_bytes(rows.get_bytes()); }

  // Those of `count` values from `begin` on that exist.
  template <typename Value>
  void add_values(std::span<Value> values, size_t begin, size_t count) {
    if (begin < values.size()) {
      add_bytes(std::as_bytes(values.subspan(begin, std::min(count, values.size() - begin))));
    }
  }

  // `indices` must stay valid until finish_tiles.
  void add_indexed_rows(const MatrixView& matrix, std::span<const uint32_t> indices) {
    add_range({static_cast<const std::byte*>(matrix.data), indices.data(), indices.size(),
               matrix.get_stride_bytes()});
  }

  // Derives the rate from the preceding tiles, and drops what was queued for the last one.
  void start_tile() {
    if (is_in_tile_) {
      // The rate falls slowly, because tiles of different classes take turns.
      lines_per_cycle_ =
          std::max(lines_per_cycle_ * 15 / 16, added_line_count_ * kRateMargin / (cycle_count_ + 1));
      lines_per_cycle_ = std::min<size_t>(lines_per_cycle_, kOneLine);
    }
    if (begin_index_ <= tile_end_index_) {
      begin_index_ = tile_end_index_;
      current_.row_count = 0;
    }
    tile_end_index_ = end_index_;
    added_line_count_ = cycle_count_ = due_lines_ = 0;
    is_in_tile_ = true;
  }

  void finish_tiles() {
    begin_index_ = tile_end_index_ = end_index_;
    current_.row_count = 0;
    is_in_tile_ = false;
  }

  // A kernel calls this every few hundred cycles, with an estimate of the cycles until its next call.
  [[gnu::always_inline]] void prefetch_lines(size_t cycle_count) {
    cycle_count_ += cycle_count;
    due_lines_ += static_cast<int64_t>(cycle_count * lines_per_cycle_);
    while (due_lines_ > 0) {
      if (current_.row_count == 0) [[unlikely]] {
        if (begin_index_ == end_index_) {
          due_lines_ = 0;
          return;
        }
        current_ = ranges_[begin_index_++ % kCapacity];
      }
      prefetch_current_range();
    }
  }

 private:
  static constexpr size_t kCapacity = 64;
  // One cache line in the fixed-point format of lines_per_cycle_ and due_lines_.
  static constexpr int64_t kOneLine = 1 << 16;
  static constexpr size_t kRateMargin = kOneLine * 9 / 8;
  // A contiguous range has rows of this many lines.
  static constexpr size_t kLinesPerStep = 2;

  struct Range {
    const std::byte* first_row = nullptr;
    const uint32_t* indices = nullptr;  // null if the rows are consecutive
    size_t row_count = 0;
    size_t row_bytes = 0;
  };

  [[gnu::always_inline]] void prefetch_current_range() {
    Range range = current_;
    int64_t due_lines = due_lines_;
    if (range.indices == nullptr) {
      do {
#pragma GCC unroll 4
        for (size_t line = 0; line < kLinesPerStep; ++line) {
          prefetch_line(range.first_row + line * kCacheLineBytes);
        }
        range.first_row += kLinesPerStep * kCacheLineBytes;
        due_lines -= kOneLine * int64_t{kLinesPerStep};
      } while (--range.row_count > 0 && due_lines > 0);
      current_.first_row = range.first_row;
    } else {
      const auto prefetch_rows = [&](size_t row_bytes) __attribute__((always_inline)) {
        do {
          const size_t row = *range.indices++;
#pragma GCC unroll 2
          for (size_t offset = 0; offset < row_bytes; offset += kCacheLineBytes) {
            prefetch_line(range.first_row + row * row_bytes + offset);
          }
          due_lines -= kOneLine * static_cast<int64_t>(divide_rounding_up(row_bytes, kCacheLineBytes));
        } while (--range.row_count > 0 && due_lines > 0);
      };
      // For the narrowest rows, constants save two thirds of the instructions.
      if (range.row_bytes == kCacheLineBytes) {
        prefetch_rows(kCacheLineBytes);
      } else if (range.row_bytes == 2 * kCacheLineBytes) {
        prefetch_rows(2 * kCacheLineBytes);
      } else {
        prefetch_rows(range.row_bytes);
      }
      current_.indices = range.indices;
    }
    current_.row_count = range.row_count;
    due_lines_ = due_lines;
  }

  void add_bytes(std::span<const std::byte> bytes) {
    constexpr size_t kStepBytes = kLinesPerStep * kCacheLineBytes;
    const size_t offset = bytes.empty() ? 0 : reinterpret_cast<uintptr_t>(bytes.data()) % kCacheLineBytes;
    add_range({bytes.data(), nullptr, divide_rounding_up(offset + bytes.size(), kStepBytes), kStepBytes});
  }

  void add_range(const Range& range) {
    if (is_in_tile_ && range.row_count > 0 && end_index_ - begin_index_ < kCapacity) {
      ranges_[end_index_++ % kCapacity] = range;
      added_line_count_ += range.row_count * divide_rounding_up(range.row_bytes, kCacheLineBytes);
    }
  }

  Range current_;  // the rest of the range before begin_index_
  int64_t due_lines_ = 0;
  size_t lines_per_cycle_ = 0;
  size_t cycle_count_ = 0;  // in this tile
  size_t added_line_count_ = 0;
  size_t begin_index_ = 0;
  size_t end_index_ = 0;
  size_t tile_end_index_ = 0;  // end_index_ at the start of this tile
  bool is_in_tile_ = false;
  std::array<Range, kCapacity> ranges_ = {};
};

// The calling thread's queue.
inline PrefetchQueue& get_prefetch_queue() {
  static constinit thread_local PrefetchQueue queue;
  return queue;
}

}  // namespace halograph
