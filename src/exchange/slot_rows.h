// The stored rows of one end of a channel.
#pragma once

#include <cstddef>

#include "common/bytes.h"
#include "common/pages.h"
#include "exchange/halo_layout.h"
#include "exchange/row_codec.h"

namespace halograph {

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
  SlotRows(const SlotGroups& groups, RowFormat format)
      : groups_(groups),
        format_(format),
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

  std::span<std::byte> get_bytes() { return bytes_; }
  std::span<const std::byte> get_bytes() const { return bytes_; }

  // Starts loading the slots of the tile after `tile_rows`, because slots that are adjacent by row are far
  // apart in memory.
  void prefetch_next_tile(const SlotIndex& index, RowRange tile_rows) const;

  // The same for a tile whose rows are `slots`. The model's next matrix products do the loading.
  void prefetch_next_slots(RowRange slots) const;

  // Sets every row to zero.
  void initialize_rows(ThreadPool& pool);

  // These three cover the slots of one neighbor in every phase.
  uint64_t hash_neighbor_rows(uint32_t neighbor) const;
  void write_neighbor_rows(uint32_t neighbor, Bytes& output) const;
  void read_neighbor_rows(uint32_t neighbor, ByteReader& reader);

 private:
  ByteView view_group(uint32_t phase, uint32_t neighbor) const;

  const SlotGroups& groups_;
  RowFormat format_;
  size_t row_bytes_;
  LargeVector<std::byte> bytes_;
};

}  // namespace halograph
