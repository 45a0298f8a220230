// Moves single rows of a matrix between partitions in one fresh round.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "kernels/indexing.h"
#include "model/boundary.h"
#include "model/local_graph.h"
#include "model/tile_scheduler.h"

namespace halograph {

// One end of the slots that a partition shares with its neighbors.
struct TransferSlots {
  TransferSlots(std::span<const NeighborRows> neighbors, std::vector<LocalRowId> NeighborRows::* member);

  size_t get_neighbor_count() const { return offsets.size() - 1; }
  RowRange get_neighbor_slots(size_t neighbor) const { return {offsets[neighbor], offsets[neighbor + 1]}; }

  std::vector<uint32_t> offsets = {0};  // as in FreshRound
  std::vector<LocalRowId> rows;         // by slot, followed by kIndexLookahead zeros
};

struct RowTransfer {
  explicit RowTransfer(std::span<const NeighborRows> neighbors)
      : halo_slots(neighbors, &NeighborRows::halo_rows),
        boundary_slots(neighbors, &NeighborRows::boundary_rows) {}

  // A collective call on the first `width` columns of the fp32 `rows`. Without `reduction`, it copies the
  // halo rows from their owners. Otherwise it reduces them into their owners' rows. It calls
  // `run_local_work` while the rows travel, after it has read them and before it changes any.
  void transfer_rows(int point, uint32_t width, std::optional<Reduction> reduction, const MatrixView& rows,
                     FreshBoundary& boundary, TileScheduler& scheduler,
                     const std::function<void()>& run_local_work = {}) const;

  TransferSlots halo_slots;
  TransferSlots boundary_slots;
};

struct TransferredMatrix {
  const RowTransfer* transfer;
  MatrixView rows;
};

// As RowTransfer::transfer_rows, for several matrices in one round. Their transfers have the same neighbors.
void transfer_matrices(int point, uint32_t width, std::optional<Reduction> reduction,
                       std::span<const TransferredMatrix> matrices, FreshBoundary& boundary,
                       TileScheduler& scheduler, const std::function<void()>& run_local_work);

}  // namespace halograph
