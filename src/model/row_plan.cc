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

RowPlanBuilder::RowPlanBuilder(const RowGrid& grid, const PartialMeans& partial_means)
    : grid_(grid), partial_means_(partial_means) {}

void RowPlanBuilder::add_sent_term(LocalRowId boundary_row, float weight) {
  if (boundary_row < grid_.halo.begin) {
    terms_.columns.push_back(boundary_row);
    terms_.weights.push_back(weight);
    return;
  }
  const CsrMatrix& means = partial_means_.get_terms();
  const uint32_t mean = boundary_row - grid_.halo.begin;
  for (EdgeIndex entry = means.offsets[mean]; entry < means.offsets[mean + 1]; ++entry) {
    terms_.columns.push_back(means.columns[entry]);
    terms_.weights.push_back(weight * means.weights[entry]);
  }
}

void RowPlanBuilder::add_received_slot(LocalRowId halo_row) {
  const size_t index = halo_row - grid_.halo.begin;
  plan_.halo_slots.resize(std::max(plan_.halo_slots.size(), index + 1), kNoSlot);
  plan_.halo_slots[index] = received_count_++;
}

void RowPlanBuilder::finish_neighbor() {
  plan_.sent_offsets.push_back(terms_.get_row_count());
  plan_.received_offsets.push_back(received_count_);
}

RowPlan RowPlanBuilder::finish_plan(const TileScheduler& scheduler) && {
  const RowRange used_rows = {grid_.halo.begin,
                              static_cast<LocalRowId>(grid_.halo.begin + plan_.halo_slots.size())};
  plan_.halo_slots.resize(scheduler.align_to_tiles(grid_.halo, used_rows).get_row_count(), kNoSlot);
  plan_.sent_rows = RowSums(std::move(terms_), grid_, scheduler);
  return std::move(plan_);
}

RowPlan make_row_plan(std::span<const NeighborRows> neighbors, const RowMasks* masks, const RowGrid& grid,
                      const PartialMeans& partial_means, const TileScheduler& scheduler) {
  RowPlanBuilder builder(grid, partial_means);
  for (size_t neighbor = 0; neighbor < neighbors.size(); ++neighbor) {
    const auto& [halo_rows, boundary_rows] = neighbors[neighbor];
    for (size_t index = 0; index < boundary_rows.size(); ++index) {
      if (masks == nullptr || masks->boundary_masks[neighbor][index] != 0) {
        builder.add_sent_term(boundary_rows[index], 1);
        builder.finish_sent_slot();
      }
    }
    for (size_t index = 0; index < halo_rows.size(); ++index) {
      if (masks == nullptr || masks->halo_masks[neighbor][index] != 0) {
        builder.add_received_slot(halo_rows[index]);
      }
    }
    builder.finish_neighbor();
  }
  return std::move(builder).finish_plan(scheduler);
}

RowMasks select_partial_means(std::span<const NeighborRows> neighbors, LocalRowId owned_count,
                              const PartialMeans& partial_means) {
  RowMasks masks;
  for (const NeighborRows& neighbor : neighbors) {
    masks.halo_masks.push_back(make_mask(neighbor.halo_rows, [&](LocalRowId row) {
      return !partial_means.find_halo_rows({row, row + 1}).empty();
    }));
    masks.boundary_masks.push_back(
        make_mask(neighbor.boundary_rows, [&](LocalRowId row) { return row >= owned_count; }));
  }
  return masks;
}

RowMasks agree_on_read_rows(const LocalGraph& graph, std::span<const LocalRowId> destinations,
                            StaticExchange& exchange) {
  Bytes is_read(graph.owned_count + graph.halo_count, 0);
  for (const LocalRowId row : destinations) {
    for (EdgeIndex edge = graph.edge_offsets[row]; edge < graph.edge_offsets[row + 1]; ++edge) {
      is_read[graph.edge_sources[edge]] = 1;
    }
  }
  RowMasks masks;
  for (const NeighborRows& neighbor : graph.neighbors) {
    masks.halo_masks.push_back(make_mask(neighbor.halo_rows, [&](LocalRowId row) { return is_read[row]; }));
  }
  masks.boundary_masks = exchange.exchange_payloads(masks.halo_masks);
  for (size_t neighbor = 0; neighbor < graph.neighbors.size(); ++neighbor) {
    check_invariant(masks.boundary_masks[neighbor].size() == graph.neighbors[neighbor].boundary_rows.size(),
                    "a neighbor's mask has one byte per boundary row");
  }
  return masks;
}

}  // namespace halograph
