// A subset of rows, with one bit each, that threads fill and then copy in order.
#pragma once

#include <atomic>
#include <bit>
#include <cstdint>
#include <vector>

#include "common/large_vector.h"

namespace halograph {

class RowSelection {
 public:
  explicit RowSelection(uint64_t row_count = 0) : row_count_(row_count), words_(row_count / 64 + 1, 0) {}

  // Thread-safe.
  void add_row(uint64_t row) {
    std::atomic_ref(words_[row / 64]).fetch_or(uint64_t{1} << row % 64, std::memory_order_relaxed);
  }

  bool contains_row(uint64_t row) const { return (words_[row / 64] >> row % 64 & 1) != 0; }

  // Must follow the last add_row and precede the counts.
  void finish_selection() {
    prefix_counts_.clear();
    uint64_t count = 0;
    for (size_t index = 0; index < words_.size(); ++index) {
      if (index % kWordsPerCount == 0) {
        prefix_counts_.push_back(count);
      }
      count += std::popcount(words_[index]);
    }
  }

  uint64_t count_rows_before(uint64_t row) const {
    const size_t end_word = row / 64;
    uint64_t count = prefix_counts_[end_word / kWordsPerCount];
    for (size_t index = end_word - end_word % kWordsPerCount; index < end_word; ++index) {
      count += std::popcount(words_[index]);
    }
    return count + std::popcount(words_[end_word] & ((uint64_t{1} << row % 64) - 1));
  }

  uint64_t count_rows() const { return count_rows_before(row_count_); }

 private:
  static constexpr size_t kWordsPerCount = 128;

  uint64_t row_count_;
  LargeVector<uint64_t> words_;
  std::vector<uint64_t> prefix_counts_;
};

}  // namespace halograph
