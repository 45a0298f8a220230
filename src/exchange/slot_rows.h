// The stored rows of one end of a channel.
#pragma once

#include <algorithm>
#include <cstddef>

#include "common/bytes.h"
#include "common/pages.h"
#include "exchange/halo_layout.h"
#include "exchange/row_codec.h"

namespace halograph {

// By slot, 1 for a row that travels and 0 for one that keeps its value. Empty if all rows travel. It must
// outlive its users.
using SlotMask = std::span<const uint8_t>;

// Calls visit_run(RowRange) for each maximal range of `slots` whose rows travel.
template <typename Visitor>
void visit_slot_runs(SlotMask mask, RowRange slots, const Visitor& visit_run) {
  if (mask.empty()) {
    visit_run(slots);
    return;
  }
  const auto find_slot = [&](SlotId first_slot, uint8_t value) -> SlotId {
    return std::find(mask.begin() + first_slot, mask.begin() + slots.end, value) - mask.begin();
  };
  for (RowRange run = {slots.begin, slots.begin}; (run.begin = find_slot(run.end, 1)) < slots.end;) {
    run.end = find_slot(run.begin, 0);
    visit_run(run);
  }
}

// Evenly spaced slots of one phase.
struct SlotSample {
  uint32_t phase = 0;
  SlotId first_slot = 0;
  uint32_t interval = 1;
  uint32_t slot_count = 0;

  SlotId get_slot(uint32_t index) const { return first_slot + index * interval; }
};

// At most `max_slot_count` slots of the phase that the fixed schedule sends in `step`. Steps that are
// phase_count apart take turns, so that every slot is sampled in time.
SlotSample sample_scheduled_slots(const SlotGroups& groups, Step step, uint32_t max_slot_count);

// One row per slot, initially zero. `groups` must outlive the object.
class SlotRows {
 public:
  SlotRows(const SlotGroups& groups, RowFormat format, SlotMask mask = {})
      : groups_(groups),
        format_(format),
        mask_(mask),
        row_bytes_(format.get_stored_bytes()),
        bytes_(allocate_zero_bytes(groups.get_slot_count() * row_bytes_)) {}

  // To be used as an input only.
  MatrixView get_view() const {
    const auto stride = static_cast<uint32_t>(format_.get_stride());
    return {const_cast<std::byte*>(bytes_.data()), format_.get_stored_type(), groups_.get_slot_count(),
            stride, stride};
  }

  MatrixView view_sample(const SlotSample& sample) const;

  const SlotGroups& get_groups() const { return groups_; }

  std::byte* get_row(SlotId slot) { return bytes_.data() + slot * row_bytes_; }
  const std::byte* get_row(SlotId slot) const { return bytes_.data() + slot * row_bytes_; }

  ByteView view_slots(RowRange slots) const {
    return view_bytes(std::span(get_row(slots.begin), get_row(slots.end)));
  }

  std::span<std::byte> get_bytes() { return bytes_; }
  std::span<const std::byte> get_bytes() const { return bytes_; }

  // Starts loading the slots of the tile after `tile_rows`, because slots that are adjacent by row are far
  // apart in memory.
  void prefetch_next_tile(const SlotIndex& index, RowRange tile_rows) const;

  // The same for a tile whose rows are `slots`. The model's next matrix products do the loading.
  void prefetch_next_slots(RowRange slots) const;

  // Sets every row to zero.
  void initialize_rows(ThreadPool& pool);

  // These three cover the slots of one neighbor in every phase. The last two skip those outside the mask.
  uint64_t hash_neighbor_rows(uint32_t neighbor) const;
  void write_neighbor_rows(uint32_t neighbor, Bytes& output) const;
  void read_neighbor_rows(uint32_t neighbor, ByteReader& reader);

 private:
  const SlotGroups& groups_;
  RowFormat format_;
  SlotMask mask_;
  size_t row_bytes_;
  LargeVector<std::byte> bytes_;
};

}  // namespace halograph
