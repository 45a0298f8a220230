#include "exchange/slot_index.h"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace halograph {

SlotIndex::SlotIndex(std::span<const LocalRowId> slot_rows, SlotId first_slot, LocalRowId row_count)
    : row_count_(row_count), entries_(slot_rows.size()), block_offsets_(row_count / kBlockRows + 2) {
  for (const LocalRowId row : slot_rows) {
    ++block_offsets_[row / kBlockRows + 1];
  }
  std::partial_sum(block_offsets_.begin(), block_offsets_.end(), block_offsets_.begin());
  std::vector<uint32_t> next_indices = block_offsets_;
  for (SlotId index = 0; index < slot_rows.size(); ++index) {
    entries_[next_indices[slot_rows[index] / kBlockRows]++] = {slot_rows[index], first_slot + index};
  }
  for (size_t block = 0; block + 1 < block_offsets_.size(); ++block) {
    std::sort(entries_.begin() + block_offsets_[block], entries_.begin() + block_offsets_[block + 1],
              [](const SlotEntry& left, const SlotEntry& right) {
                return std::tie(left.row, left.slot) < std::tie(right.row, right.slot);
              });
  }
}

}  // namespace halograph
