// Finds the slots that belong to the rows of a tile.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/ids.h"
#include "kernels/prefetch.h"

namespace halograph {

// An index into an array with one row per slot, such as a cache.
using SlotId = uint32_t;

struct SlotEntry {
  LocalRowId row = 0;
  SlotId slot = 0;
};

// An immutable map from owned rows to slots. A row may have any number of slots.
class SlotIndex {
 public:
  SlotIndex() = default;

  // Slot `first_slot + i` belongs to slot_rows[i], which is below `row_count`.
  SlotIndex(std::span<const LocalRowId> slot_rows, SlotId first_slot, LocalRowId row_count);

  LocalRowId get_row_count() const { return row_count_; }

  // Ordered by row, then by slot.
  std::span<const SlotEntry> find_entries(RowRange rows) const {
    return {find_first_entry(rows.begin), find_first_entry(rows.end)};
  }

  // Prefetches what find_entries reads for a tile, which may end after the last row.
  void prefetch_entries(RowRange rows) const {
    const size_t block = rows.begin / kBlockRows;
    const size_t end = block_offsets_[std::min<size_t>(rows.end / kBlockRows, block_offsets_.size() - 1)];
    prefetch_values(std::span(entries_), block_offsets_[block], end + 1 - block_offsets_[block]);
  }

 private:
  static constexpr LocalRowId kBlockRows = 128;  // divides a tile, so that most lookups scan nothing

  const SlotEntry* find_first_entry(LocalRowId row) const {
    size_t index = block_offsets_[row / kBlockRows];
    while (index < entries_.size() && entries_[index].row < row) {
      ++index;
    }
    return entries_.data() + index;
  }

  LocalRowId row_count_ = 0;
  std::vector<SlotEntry> entries_;
  std::vector<uint32_t> block_offsets_;  // the first entry of every kBlockRows rows
};

}  // namespace halograph
