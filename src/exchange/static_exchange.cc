#include "exchange/static_exchange.h"

#include "collective/all_reduce.h"
#include "collective/all_to_all.h"
#include "common/pages.h"
#include "exchange/round_tags.h"

namespace halograph {

void TransportStaticExchange::fetch_halo_rows(std::span<const std::byte> owned_rows,
                                              std::span<std::byte> halo_rows, size_t row_bytes) {
  const SlotGroups& boundary = layout_.boundary_groups;
  const SlotGroups& halo = layout_.halo_groups;
  check_invariant(owned_rows.size() == layout_.owned_count * row_bytes &&
                      halo_rows.size() == halo.get_slot_count() * row_bytes,
                  "owned_rows and halo_rows have row_bytes bytes per row");
  std::vector<Bytes> payloads(layout_.neighbors.size());
  for (uint32_t neighbor = 0; neighbor < payloads.size(); ++neighbor) {
    reserve_large_bytes(payloads[neighbor],
                        boundary.count_neighbor_slots({0, boundary.phase_count}, neighbor) * row_bytes);
    for (uint32_t phase = 0; phase < boundary.phase_count; ++phase) {
      const RowRange slots = boundary.get_group_slots(phase, neighbor);
      for (SlotId slot = slots.begin; slot < slots.end; ++slot) {
        payloads[neighbor].append(
            view_bytes(owned_rows.subspan(layout_.boundary_rows[slot] * row_bytes, row_bytes)));
      }
    }
  }
  AllToAll all_to_all(transport_, layout_.neighbors, boundary.get_slot_count() * row_bytes,
                      /*is_single_use=*/true);
  all_to_all.start_round(kStaticRowsTag, std::move(payloads), TrafficClass::kSetup);
  payloads = all_to_all.finish_round(kStaticRowsTag);
  for (uint32_t neighbor = 0; neighbor < payloads.size(); ++neighbor) {
    ByteReader reader(payloads[neighbor], "frame of static rows");
    for (uint32_t phase = 0; phase < halo.phase_count; ++phase) {
      const RowRange slots = halo.get_group_slots(phase, neighbor);
      const ByteView rows = reader.read_bytes(slots.get_row_count() * row_bytes);
      rows.copy(reinterpret_cast<char*>(halo_rows.data()) + slots.begin * row_bytes, rows.size());
    }
    reader.expect_end();
  }
}

void TransportStaticExchange::sum_over_partitions(std::span<double> values) {
  all_reduce(transport_, values, TrafficClass::kSetup);
}

}  // namespace halograph
