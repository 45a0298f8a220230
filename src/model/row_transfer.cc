#include "model/row_transfer.h"

#include <algorithm>

#include "kernels/rows.h"

namespace halograph {

TransferSlots::TransferSlots(std::span<const NeighborRows> neighbors,
                             std::vector<LocalRowId> NeighborRows::* member) {
  for (const NeighborRows& neighbor : neighbors) {
    std::ranges::copy(neighbor.*member, std::back_inserter(rows));
    offsets.push_back(rows.size());
  }
  rows.resize(rows.size() + kIndexLookahead);
}

// In the round, a neighbor's slots are those of the first matrix, then those of the second, and so on.
void RowTransfer::transfer_matrices(int point, uint32_t width, std::optional<Reduction> reduction,
                                    std::span<const MatrixView> matrices, FreshBoundary& boundary,
                                    TileScheduler& scheduler,
                                    const std::function<void()>& run_local_work) const {
  const TransferSlots& sent = reduction ? halo_slots : boundary_slots;
  const TransferSlots& received = reduction ? boundary_slots : halo_slots;
  const auto matrix_count = static_cast<uint32_t>(matrices.size());
  const auto scale_offsets = [&](std::vector<uint32_t> offsets) {
    std::ranges::transform(offsets, offsets.begin(), [&](uint32_t offset) { return offset * matrix_count; });
    return offsets;
  };
  const auto list_round_slots = [&](Tile& tile, const TransferSlots& slots, uint32_t matrix_index) {
    const std::span round_slots = tile.allocate_values<uint32_t>(tile.get_row_count());
    auto end = std::ranges::upper_bound(slots.offsets, tile.get_rows().begin);
    for (uint32_t index = 0; index < round_slots.size(); ++index) {
      const uint32_t slot = tile.get_rows().begin + index;
      end = std::find_if(end, slots.offsets.end(), [&](uint32_t offset) { return offset > slot; });
      round_slots[index] = end[-1] * matrix_count + (*end - end[-1]) * matrix_index + slot - end[-1];
    }
    return round_slots;
  };
  const std::vector<uint32_t> sent_offsets = scale_offsets(sent.offsets);
  const std::vector<uint32_t> received_offsets = scale_offsets(received.offsets);
  boundary.start_round(
      {point, /*has_gradients=*/reduction.has_value(), width, sent_offsets, received_offsets});
  for (uint32_t index = 0; index < matrix_count; ++index) {
    scheduler.run_tiles({0, sent.offsets.back()}, [&](Tile tile) {
      const MatrixView values = tile.allocate_rows(ElementType::kFloat32, width);
      gather_rows(matrices[index], &sent.rows[tile.get_rows().begin], values);
      boundary.write_rows(list_round_slots(tile, sent, index), values);
    });
  }
  boundary.send_rows();
  if (run_local_work) {
    run_local_work();
  }
  boundary.wait_for_rows();
  for (uint32_t index = 0; index < matrix_count; ++index) {
    // The slots of one neighbor have different rows, so its tiles can run concurrently.
    for (size_t neighbor = 0; neighbor < received.get_neighbor_count(); ++neighbor) {
      scheduler.run_tiles(received.get_neighbor_slots(neighbor), [&](Tile tile) {
        const MatrixView values = tile.allocate_rows(ElementType::kFloat32, width);
        fill_with_zeros(values);
        boundary.read_rows(list_round_slots(tile, received, index), values);
        const LocalRowId* indices = &received.rows[tile.get_rows().begin];
        reduction ? scatter_rows(*reduction, {values}, indices, nullptr, matrices[index])
                  : copy_rows(values, matrices[index], {.destination_rows = indices});
      });
    }
  }
  boundary.finish_round();
}

}  // namespace halograph
