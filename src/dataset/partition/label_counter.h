// A hash table of sums that is cheap to reset.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>

#include "common/large_vector.h"

namespace halograph {

// Sums weights by label, such as the edges of one node by the clusters of its neighbors.
class LabelCounter {
 public:
  struct Entry {
    uint32_t label;
    uint64_t weight;
  };

  static constexpr uint64_t kMaxBytesPerLabel = sizeof(Entry) + 4 * sizeof(uint32_t);

  // Removes all entries. The time is linear in `max_label_count`.
  void reset_entries(size_t max_label_count) {
    const size_t slot_count = std::bit_ceil(2 * max_label_count + 2);
    shift_ = 64 - std::countr_zero(slot_count);
    slots_.assign(slot_count, 0);
    entries_.resize(max_label_count + 1);
    entries_[0].weight = 0;
    entry_count_ = 0;
  }

  // The sum wraps around, so a negated weight subtracts.
  void add_weight(uint32_t label, uint64_t weight) {
    uint32_t& slot = slots_[find_slot(label)];
    if (slot == 0) {
      slot = ++entry_count_;
      entries_[slot] = {label, 0};
    }
    entries_[slot].weight += weight;
  }

  uint64_t get_weight(uint32_t label) const { return entries_[slots_[find_slot(label)]].weight; }

  // In order of first appearance.
  std::span<const Entry> get_entries() const { return {entries_.data() + 1, entry_count_}; }

 private:
  size_t find_slot(uint32_t label) const {
    size_t index = (label * 0x9e3779b97f4a7c15ULL) >> shift_;
    while (slots_[index] != 0 && entries_[slots_[index]].label != label) {
      index = (index + 1) & (slots_.size() - 1);
    }
    return index;
  }

  // An index into entries_. Entry 0, with weight 0, marks a free slot.
  LargeVector<uint32_t> slots_;
  LargeVector<Entry> entries_;
  uint32_t entry_count_ = 0;
  int shift_ = 0;
};

}  // namespace halograph
