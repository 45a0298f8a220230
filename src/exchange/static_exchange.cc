#include "exchange/static_exchange.h"

#include <algorithm>
#include <cmath>

#include "collective/all_reduce.h"
#include "collective/all_to_all.h"
#include "exchange/round_tags.h"

namespace halograph {
namespace {

// Round `index` of `count` carries that part of every group.
struct Round {
  uint64_t index = 0;
  uint64_t count = 1;

  RowRange select_slots(RowRange group) const {
    return {static_cast<SlotId>(group.begin + group.get_row_count() * index / count),
            static_cast<SlotId>(group.begin + group.get_row_count() * (index + 1) / count)};
  }
};

Bytes write_rows(const HaloLayout& layout, uint32_t neighbor, Round round,
                 std::span<const std::byte> owned_rows, size_t row_bytes) {
  const SlotGroups& groups = layout.boundary_groups;
  Bytes payload;
  payload.reserve(
      (groups.count_neighbor_slots({0, groups.phase_count}, neighbor) / round.count + groups.phase_count) *
      row_bytes);
  for (uint32_t phase = 0; phase < groups.phase_count; ++phase) {
    const RowRange slots = round.select_slots(groups.get_group_slots(phase, neighbor));
    for (SlotId slot = slots.begin; slot < slots.end; ++slot) {
      if (const size_t offset = layout.boundary_rows[slot] * row_bytes; offset < owned_rows.size()) {
        payload.append(view_bytes(owned_rows.subspan(offset, row_bytes)));
      } else {
        payload.append(row_bytes, 0);
      }
    }
  }
  return payload;
}

void read_rows(const HaloLayout& layout, uint32_t neighbor, Round round, ByteView payload,
               std::span<std::byte> halo_rows, size_t row_bytes) {
  const SlotGroups& groups = layout.halo_groups;
  ByteReader reader(payload, "frame of static rows");
  for (uint32_t phase = 0; phase < groups.phase_count; ++phase) {
    const RowRange slots = round.select_slots(groups.get_group_slots(phase, neighbor));
    layout.halo_slots_to_rows.visit_ranges(slots, [&](RowRange /*slots*/, RowRange rows) {
      const ByteView bytes = reader.read_bytes(rows.get_row_count() * row_bytes);
      bytes.copy(reinterpret_cast<char*>(halo_rows.data()) + rows.begin * row_bytes, bytes.size());
    });
  }
  reader.expect_end();
}

}  // namespace

void TransportStaticExchange::fetch_halo_rows(std::span<const std::byte> owned_rows,
                                              std::span<std::byte> halo_rows, size_t row_bytes) {
  check_invariant((owned_rows.size() == layout_.source_row_count * row_bytes ||
                   owned_rows.size() == layout_.owned_count * row_bytes) &&
                      halo_rows.size() == layout_.halo_groups.get_slot_count() * row_bytes,
                  "owned_rows and halo_rows have row_bytes bytes per row");
  RoundSize round_size =
      agree_on_round_size(transport_, layout_.neighbors.size(), halo_rows.size(), /*is_single_use=*/true);
  const double round_count =
      std::max(std::ceil(round_size.byte_count / static_cast<double>(max_round_bytes_)), 1.0);
  round_size.byte_count /= round_count;
  AllToAll all_to_all(transport_, layout_.neighbors, round_size);
  for (Round round{.count = static_cast<uint64_t>(round_count)}; round.index < round.count; ++round.index) {
    std::vector<Bytes> payloads(layout_.neighbors.size());
    for (uint32_t neighbor = 0; neighbor < payloads.size(); ++neighbor) {
      payloads[neighbor] = write_rows(layout_, neighbor, round, owned_rows, row_bytes);
    }
    all_to_all.start_round(kStaticRowsTag, std::move(payloads), TrafficClass::kSetup);
    payloads = all_to_all.finish_round(kStaticRowsTag);
    for (uint32_t neighbor = 0; neighbor < payloads.size(); ++neighbor) {
      read_rows(layout_, neighbor, round, payloads[neighbor], halo_rows, row_bytes);
    }
  }
}

std::vector<Bytes> TransportStaticExchange::exchange_payloads(std::vector<Bytes> payloads) {
  uint64_t byte_count = 0;
  for (const Bytes& payload : payloads) {
    byte_count += payload.size();
  }
  AllToAll all_to_all(transport_, layout_.neighbors, byte_count, /*is_single_use=*/true);
  all_to_all.start_round(kStaticRowsTag, std::move(payloads), TrafficClass::kSetup);
  return all_to_all.finish_round(kStaticRowsTag);
}

void TransportStaticExchange::sum_over_partitions(std::span<double> values) {
  all_reduce(transport_, values, TrafficClass::kSetup);
}

}  // namespace halograph
