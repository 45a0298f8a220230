#include "model/row_transfer.h"

#include "model/exchange_point.h"

namespace halograph {

TransferSlots::TransferSlots(std::span<const NeighborRows> neighbors,
                             std::vector<LocalRowId> NeighborRows::* member) {
  for (const NeighborRows& neighbor : neighbors) {
    std::ranges::copy(neighbor.*member, std::back_inserter(rows));
    offsets.push_back(rows.size());
  }
  rows.resize(rows.size() + kIndexLookahead);
}

void RowTransfer::transfer_rows(int point, uint32_t width, std::optional<Reduction> reduction,
                                const MatrixView& rows, FreshBoundary& boundary, TileScheduler& scheduler,
                                const std::function<void()>& run_local_work) const {
  const TransferSlots& sent = reduction ? halo_slots : boundary_slots;
  const TransferSlots& received = reduction ? boundary_slots : halo_slots;
  boundary.start_round(
      {point, /*has_gradients=*/reduction.has_value(), width, sent.offsets, received.offsets});
  scheduler.run_tiles({0, sent.offsets.back()}, [&](Tile tile) {
    const MatrixView values = tile.allocate_rows(ElementType::kFloat32, width);
    gather_rows(rows, &sent.rows[tile.get_rows().begin], values);
    boundary.write_rows(list_slots(tile), values);
  });
  boundary.send_rows();
  if (run_local_work) {
    run_local_work();
  }
  boundary.wait_for_rows();
  // The slots of one neighbor have different rows, so its tiles can run concurrently.
  for (size_t neighbor = 0; neighbor < received.get_neighbor_count(); ++neighbor) {
    scheduler.run_tiles(received.get_neighbor_slots(neighbor), [&](Tile tile) {
      const MatrixView values = tile.allocate_rows(ElementType::kFloat32, width);
      fill_with_zeros(values);
      boundary.read_rows(list_slots(tile), values);
      const LocalRowId* indices = &received.rows[tile.get_rows().begin];
      reduction ? scatter_rows(*reduction, {values}, indices, nullptr, rows)
                : copy_rows(values, rows, {.destination_rows = indices});
    });
  }
  boundary.finish_round();
}

}  // namespace halograph
