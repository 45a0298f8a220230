#include "exchange/static_exchange.h"

#include <algorithm>

#include "exchange/round_tags.h"

namespace halograph {
namespace {

// The link carries one round while the threads unpack and pack others, or wait for the slowest neighbor.
constexpr uint32_t kConcurrentRoundCount = 2;

// Round `index` of `count` carries that part of every group.
struct Round {
  uint64_t index = 0;
  uint64_t count = 1;

  RowRange select_slots(RowRange group) const {
    return {static_cast<SlotId>(group.begin + group.get_row_count() * index / count),
            static_cast<SlotId>(group.begin + group.get_row_count() * (index + 1) / count)};
  }
};

void write_rows(const HaloLayout& layout, uint32_t neighbor, Round round, const StaticRows& rows,
                Bytes& payload) {
  const SlotGroups& groups = layout.boundary_groups;
  for (uint32_t phase = 0; phase < groups.phase_count; ++phase) {
    const RowRange slots = round.select_slots(groups.get_group_slots(phase, neighbor));
    for (SlotId slot = slots.begin; slot < slots.end; ++slot) {
      if (const std::span row = rows.get_source_row(layout.boundary_rows[slot]); !row.empty()) {
        payload.append(view_bytes(row));
      } else {
        payload.append(rows.row_bytes, 0);
      }
    }
  }
}

std::vector<Bytes> write_payloads(const HaloLayout& layout, Round round, const StaticRows& rows,
                                  ThreadPool& pool) {
  const SlotGroups& groups = layout.boundary_groups;
  std::vector<Bytes> payloads(layout.neighbors.size());
  // This thread allocates, so that one arena reuses the buffers of every round.
  for (uint32_t neighbor = 0; neighbor < payloads.size(); ++neighbor) {
    payloads[neighbor].reserve(
        (groups.count_neighbor_slots({0, groups.phase_count}, neighbor) / round.count + groups.phase_count) *
        rows.row_bytes);
  }
  pool.run_tasks(payloads.size(), [&](size_t neighbor, int /*thread_index*/) {
    // Adjacent elements of `payloads` share a cache line.
    Bytes payload = std::move(payloads[neighbor]);
    write_rows(layout, neighbor, round, rows, payload);
    payloads[neighbor] = std::move(payload);
  });
  return payloads;
}

void read_rows(const HaloLayout& layout, uint32_t neighbor, Round round, ByteView payload,
               const StaticRows& rows) {
  const SlotGroups& groups = layout.halo_groups;
  ByteReader reader(payload, "frame of static rows");
  for (uint32_t phase = 0; phase < groups.phase_count; ++phase) {
    const RowRange slots = round.select_slots(groups.get_group_slots(phase, neighbor));
    layout.halo_slots_to_rows.visit_ranges(slots, [&](RowRange /*slots*/, RowRange halo_rows) {
      for (LocalRowId row = halo_rows.begin; row < halo_rows.end; ++row) {
        reader.read_bytes(rows.row_bytes)
            .copy(reinterpret_cast<char*>(rows.halo_rows.data()) + row * rows.stride_bytes, rows.row_bytes);
      }
    });
  }
  reader.expect_end();
}

}  // namespace

uint64_t BlockStaticExchange::connect_neighbors(size_t row_bytes, uint64_t max_worker_byte_count) {
  if (traffic_ != TrafficClass::kSetup) {
    return 1;
  }
  RoundLoad load = {.is_single_use = true, .max_worker_byte_count = max_worker_byte_count};
  row_bytes = std::max<size_t>(row_bytes, 1);
  if (first_row_bytes_ == 0) {
    first_row_bytes_ = row_bytes;
    load.byte_count = layout_.halo_groups.get_slot_count() * row_bytes;
  } else {
    load.byte_count_factor = static_cast<double>(row_bytes) / static_cast<double>(first_row_bytes_);
  }
  return collective_.connect_neighbors(layout_.neighbors, load);
}

void BlockStaticExchange::transfer_rows(const StaticRows& rows) {
  const size_t source_bytes = rows.owned_rows.size() + rows.mean_rows.size();
  const size_t halo_count = layout_.halo_groups.get_slot_count();
  check_invariant((source_bytes == layout_.source_row_count * rows.stride_bytes ||
                   source_bytes == layout_.owned_count * rows.stride_bytes) &&
                      rows.halo_rows.size() == halo_count * rows.stride_bytes &&
                      rows.row_bytes <= rows.stride_bytes,
                  "the source rows and halo_rows have stride_bytes >= row_bytes bytes per row");
  const uint64_t round_count = connect_neighbors(rows.row_bytes, max_round_bytes_ / kConcurrentRoundCount);
  uint64_t started_count = 0;
  for (uint64_t index = 0; index < round_count; ++index) {
    for (; started_count < std::min(index + kConcurrentRoundCount, round_count); ++started_count) {
      collective_.start_round(kStaticRowsTag,
                              write_payloads(layout_, {started_count, round_count}, rows, pool_), traffic_);
    }
    const std::vector<Bytes> payloads = collective_.finish_round(kStaticRowsTag);
    pool_.run_tasks(payloads.size(), [&](size_t neighbor, int /*thread_index*/) {
      read_rows(layout_, neighbor, {index, round_count}, payloads[neighbor], rows);
    });
  }
}

std::vector<Bytes> BlockStaticExchange::exchange_payloads(std::vector<Bytes> payloads) {
  // The payloads describe halo rows. Only the route depends on their size.
  connect_neighbors(sizeof(LocalRowId), /*max_worker_byte_count=*/UINT64_MAX);
  collective_.start_round(kStaticRowsTag, std::move(payloads), traffic_);
  return collective_.finish_round(kStaticRowsTag);
}

void BlockStaticExchange::sum_over_partitions(std::span<double> values) {
  collective_.sum_over_blocks(values, traffic_);
}

}  // namespace halograph
