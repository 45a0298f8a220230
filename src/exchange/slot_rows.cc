#include "exchange/slot_rows.h"

#include "common/checksum.h"

namespace halograph {

ByteView SlotRows::view_group(uint32_t phase, uint32_t neighbor) const {
  const RowRange slots = groups_.get_group_slots(phase, neighbor);
  return view_bytes(std::span(get_row(slots.begin), get_row(slots.end)));
}

MatrixView SlotRows::view_sample(PhaseRange phases, uint32_t max_row_count, Step step) const {
  RowRange slots = groups_.get_phase_slots(phases);
  const size_t interval = std::max<size_t>(divide_rounding_up(slots.get_row_count(), max_row_count), 1);
  slots.begin += step / groups_.phase_count % interval;
  MatrixView sample = get_view().get_rows(slots);
  sample.row_count = divide_rounding_up(sample.row_count, interval);
  sample.stride *= interval;
  return sample;
}

uint64_t SlotRows::hash_neighbor_rows(uint32_t neighbor, uint64_t seed) const {
  for (uint32_t phase = 0; phase < groups_.phase_count; ++phase) {
    seed = compute_hash(view_group(phase, neighbor), seed);
  }
  return seed;
}

void SlotRows::write_neighbor_rows(uint32_t neighbor, Bytes& output) const {
  for (uint32_t phase = 0; phase < groups_.phase_count; ++phase) {
    output.append(view_group(phase, neighbor));
  }
}

void SlotRows::read_neighbor_rows(uint32_t neighbor, ByteReader& reader) {
  for (uint32_t phase = 0; phase < groups_.phase_count; ++phase) {
    const RowRange slots = groups_.get_group_slots(phase, neighbor);
    const ByteView rows = reader.read_bytes(slots.get_row_count() * row_bytes_);
    rows.copy(reinterpret_cast<char*>(get_row(slots.begin)), rows.size());
  }
}

}  // namespace halograph
