#include "exchange/slot_rows.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "common/checksum.h"
#include "kernels/prefetch.h"

namespace halograph {

SlotSample sample_scheduled_slots(const SlotGroups& groups, Step step, uint32_t max_slot_count) {
  const auto phase = static_cast<uint32_t>(step % groups.phase_count);
  RowRange slots = groups.get_phase_slots({phase, phase + 1});
  const auto interval = std::max<uint32_t>(divide_rounding_up(slots.get_row_count(), max_slot_count), 1);
  slots.begin += step / groups.phase_count % interval;
  return {phase, slots.begin, interval,
          static_cast<uint32_t>(divide_rounding_up(slots.get_row_count(), interval))};
}

MatrixView SlotRows::view_sample(const SlotSample& sample) const {
  MatrixView rows = get_view().get_rows({sample.first_slot, sample.first_slot + sample.slot_count});
  rows.stride *= sample.interval;
  return rows;
}

void SlotRows::prefetch_next_tile(const SlotIndex& index, RowRange tile_rows) const {
  const LocalRowId end_row = std::min(tile_rows.end + tile_rows.get_row_count(), index.get_row_count());
  const std::span<const SlotEntry> entries = index.find_entries({tile_rows.end, end_row});
  index.prefetch_entries({end_row, end_row + tile_rows.get_row_count()});
  for (const SlotEntry entry : entries) {
    prefetch_values(get_bytes(), entry.slot * row_bytes_, row_bytes_);
  }
}

void SlotRows::prefetch_next_slots(RowRange slots) const {
  const SlotId end_slot = std::min(slots.end + slots.get_row_count(), groups_.get_slot_count());
  if (slots.end < end_slot && row_bytes_ > 0) {
    get_prefetch_queue().add_rows(get_view().get_rows({slots.end, end_slot}));
  }
}

void SlotRows::initialize_rows(ThreadPool& pool) {
  run_byte_blocks(bytes_.size(), pool,
                  [&](size_t offset, size_t byte_count) { std::memset(&bytes_[offset], 0, byte_count); });
}

uint64_t SlotRows::hash_neighbor_rows(uint32_t neighbor) const {
  uint64_t hash = 0;
  for (uint32_t phase = 0; phase < groups_.phase_count; ++phase) {
    hash = compute_hash(view_slots(groups_.get_group_slots(phase, neighbor)), hash);
  }
  return hash;
}

void SlotRows::write_neighbor_rows(uint32_t neighbor, Bytes& output) const {
  reserve_large_bytes(
      output, output.size() + groups_.count_neighbor_slots({0, groups_.phase_count}, neighbor) * row_bytes_);
  for (uint32_t phase = 0; phase < groups_.phase_count; ++phase) {
    visit_slot_runs(mask_, groups_.get_group_slots(phase, neighbor),
                    [&](RowRange run) { output.append(view_slots(run)); });
  }
}

void SlotRows::read_neighbor_rows(uint32_t neighbor, ByteReader& reader) {
  for (uint32_t phase = 0; phase < groups_.phase_count; ++phase) {
    visit_slot_runs(mask_, groups_.get_group_slots(phase, neighbor), [&](RowRange run) {
      const ByteView rows = reader.read_bytes(run.get_row_count() * row_bytes_);
      rows.copy(reinterpret_cast<char*>(get_row(run.begin)), rows.size());
    });
  }
}

}  // namespace halograph
