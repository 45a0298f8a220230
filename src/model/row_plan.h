// What a partition sends and receives at one exchange point of a fresh pass.
#pragma once

#include <vector>

#include "model/boundary.h"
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

// Each of the rows in `masks` travels by itself. Without masks, all rows do.
RowPlan make_row_plan(std::span<const NeighborRows> neighbors, const RowMasks* masks, const RowGrid& grid,
                      const TileScheduler& scheduler);

// A collective call. Selects the halo rows with a nonzero `is_read`, which has a byte per owned and halo row.
RowMasks agree_on_masks(std::span<const NeighborRows> neighbors, ByteView is_read, StaticExchange& exchange);

// A collective call. Selects the halo rows that the in-edges of `destinations` read.
RowMasks agree_on_read_rows(const LocalGraph& graph, std::span<const LocalRowId> destinations,
                            StaticExchange& exchange);

}  // namespace halograph
