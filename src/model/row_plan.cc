#include "model/row_plan.h"

#include <algorithm>

#include "common/error.h"

namespace halograph {
namespace {

template <typename Predicate>
Bytes make_mask(std::span<const LocalRowId> rows, const Predicate& is_selected) {
  Bytes mask(rows.size(), 0);
  std::ranges::transform(rows, mask.begin(), is_selected);
  return mask;
}

}  // namespace

RowPlan make_row_plan(std::span<const NeighborRows> neighbors, const RowMasks* masks, const RowGrid& grid,
                      const TileScheduler& scheduler) {
  RowPlan plan;
  CsrMatrix sent_rows;
  uint32_t received_count = 0;
  for (size_t neighbor = 0; neighbor < neighbors.size(); ++neighbor) {
    const auto& [halo_rows, boundary_rows] = neighbors[neighbor];
    for (size_t index = 0; index < boundary_rows.size(); ++index) {
      if (masks == nullptr || masks->boundary_masks[neighbor][index] != 0) {
        sent_rows.columns.push_back(boundary_rows[index]);
        sent_rows.offsets.push_back(sent_rows.columns.size());
      }
    }
    for (size_t index = 0; index < halo_rows.size(); ++index) {
      if (masks == nullptr || masks->halo_masks[neighbor][index] != 0) {
        const size_t halo_index = halo_rows[index] - grid.halo.begin;
        plan.halo_slots.resize(std::max(plan.halo_slots.size(), halo_index + 1), kNoSlot);
        plan.halo_slots[halo_index] = received_count++;
      }
    }
    plan.sent_offsets.push_back(sent_rows.get_row_count());
    plan.received_offsets.push_back(received_count);
  }
  const RowRange used_rows = {grid.halo.begin,
                              static_cast<LocalRowId>(grid.halo.begin + plan.halo_slots.size())};
  plan.halo_slots.resize(scheduler.align_to_tiles(grid.halo, used_rows).get_row_count(), kNoSlot);
  plan.sent_rows = RowSums(sent_rows, grid, scheduler);
  return plan;
}

RowMasks agree_on_read_rows(const LocalGraph& graph, std::span<const LocalRowId> destinations,
                            StaticExchange& exchange) {
  Bytes is_read(graph.owned_count + graph.halo_count, 0);
  for (const LocalRowId row : destinations) {
    for (EdgeIndex edge = graph.edge_offsets[row]; edge < graph.edge_offsets[row + 1]; ++edge) {
      is_read[graph.edge_sources[edge]] = 1;
    }
  }
  return agree_on_masks(graph.neighbors, is_read, exchange);
}

RowMasks agree_on_masks(std::span<const NeighborRows> neighbors, ByteView is_read, StaticExchange& exchange) {
  RowMasks masks;
  for (const NeighborRows& neighbor : neighbors) {
    masks.halo_masks.push_back(make_mask(neighbor.halo_rows, [&](LocalRowId row) { return is_read[row]; }));
  }
  masks.boundary_masks = exchange.exchange_payloads(masks.halo_masks);
  for (size_t neighbor = 0; neighbor < neighbors.size(); ++neighbor) {
    check_invariant(masks.boundary_masks[neighbor].size() == neighbors[neighbor].boundary_rows.size(),
                    "a neighbor's mask has one byte per boundary row");
  }
  return masks;
}

}  // namespace halograph
