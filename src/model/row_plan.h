// What a partition sends and receives at one exchange point of a fresh pass.
#pragma once

#include <vector>

#include "model/boundary.h"
#include "model/partial_means.h"
#include "model/row_sums.h"

namespace halograph {

// Gradients travel through the same slots in the other direction.
struct RowPlan {
  std::vector<uint32_t> sent_offsets = {0};  // as in FreshRound
  std::vector<uint32_t> received_offsets = {0};
  RowSums sent_rows;  // by sent slot
  // By halo row, its received slot or kNoSlot. It covers whole tiles, and the consumer reads no later row.
  std::vector<uint32_t> halo_slots;
};

// Builds a RowPlan, one neighbor after the other. The references must outlive it.
class RowPlanBuilder {
 public:
  RowPlanBuilder(const RowGrid& grid, const PartialMeans& partial_means);

  // Adds a term to the current sent slot. `boundary_row` is an element of NeighborRows::boundary_rows.
  void add_sent_term(LocalRowId boundary_row, float weight);
  void finish_sent_slot() { terms_.offsets.push_back(terms_.columns.size()); }
  void add_received_slot(LocalRowId halo_row);
  void finish_neighbor();

  RowPlan finish_plan(const TileScheduler& scheduler) &&;

 private:
  const RowGrid& grid_;
  const PartialMeans& partial_means_;
  RowPlan plan_;
  CsrMatrix terms_;
  uint32_t received_count_ = 0;
};

// Each of the rows in `masks` travels by itself. Without masks, all rows do.
RowPlan make_row_plan(std::span<const NeighborRows> neighbors, const RowMasks* masks, const RowGrid& grid,
                      const PartialMeans& partial_means, const TileScheduler& scheduler);

// Selects the partial means. `owned_count` is that of the LocalGraph.
RowMasks select_partial_means(std::span<const NeighborRows> neighbors, LocalRowId owned_count,
                              const PartialMeans& partial_means);

// A collective call. Selects the halo rows that the in-edges of `destinations` read.
RowMasks agree_on_read_rows(const LocalGraph& graph, std::span<const LocalRowId> destinations,
                            StaticExchange& exchange);

}  // namespace halograph
