#include "model/row_transfer.h"

#include <algorithm>

#include "kernels/rows.h"

namespace halograph {
namespace {

// In a round, a neighbor's slots are those of the first matrix, then those of the second, and so on.
struct RoundSlots {
  RoundSlots(std::span<const TransferredMatrix> matrices, TransferSlots RowTransfer::* member) {
    for (const TransferredMatrix& matrix : matrices) {
      matrix_slots.push_back(&(matrix.transfer->*member));
    }
    for (size_t neighbor = 0; neighbor < matrix_slots[0]->get_neighbor_count(); ++neighbor) {
      offsets.push_back(offsets.back());
      for (const TransferSlots* slots : matrix_slots) {
        first_slots.push_back(offsets.back());
        offsets.back() += slots->get_neighbor_slots(neighbor).get_row_count();
      }
    }
  }

  // Those of a tile of the matrix's own slots.
  std::span<const uint32_t> list_slots(Tile& tile, size_t matrix_index) const {
    const std::vector<uint32_t>& matrix_offsets = matrix_slots[matrix_index]->offsets;
    const std::span round_slots = tile.allocate_values<uint32_t>(tile.get_row_count());
    auto end = std::ranges::upper_bound(matrix_offsets, tile.get_rows().begin);
    for (uint32_t index = 0; index < round_slots.size(); ++index) {
      const uint32_t slot = tile.get_rows().begin + index;
      end = std::find_if(end, matrix_offsets.end(), [&](uint32_t offset) { return offset > slot; });
      const size_t neighbor = end - matrix_offsets.begin() - 1;
      round_slots[index] = first_slots[neighbor * matrix_slots.size() + matrix_index] + slot - end[-1];
    }
    return round_slots;
  }

  std::vector<const TransferSlots*> matrix_slots;
  std::vector<uint32_t> offsets = {0};  // as in FreshRound
  std::vector<uint32_t> first_slots;    // by neighbor, then by matrix
};

}  // namespace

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
  transfer_matrices(point, width, reduction, std::array{TransferredMatrix{this, rows}}, boundary, scheduler,
                    run_local_work);
}

void transfer_matrices(int point, uint32_t width, std::optional<Reduction> reduction,
                       std::span<const TransferredMatrix> matrices, FreshBoundary& boundary,
                       TileScheduler& scheduler, const std::function<void()>& run_local_work) {
  const RoundSlots sent(matrices, reduction ? &RowTransfer::halo_slots : &RowTransfer::boundary_slots);
  const RoundSlots received(matrices, reduction ? &RowTransfer::boundary_slots : &RowTransfer::halo_slots);
  boundary.start_round(
      {point, /*has_gradients=*/reduction.has_value(), width, sent.offsets, received.offsets});
  for (size_t index = 0; index < matrices.size(); ++index) {
    const TransferSlots& slots = *sent.matrix_slots[index];
    scheduler.run_tiles({0, slots.offsets.back()}, [&](Tile tile) {
      const MatrixView values = tile.allocate_rows(ElementType::kFloat32, width);
      gather_rows(matrices[index].rows, &slots.rows[tile.get_rows().begin], values);
      boundary.write_rows(sent.list_slots(tile, index), values);
    });
  }
  boundary.send_rows();
  if (run_local_work) {
    run_local_work();
  }
  boundary.wait_for_rows();
  for (size_t index = 0; index < matrices.size(); ++index) {
    const TransferSlots& slots = *received.matrix_slots[index];
    // The slots of one neighbor have different rows, so its tiles can run concurrently.
    for (size_t neighbor = 0; neighbor < slots.get_neighbor_count(); ++neighbor) {
      scheduler.run_tiles(slots.get_neighbor_slots(neighbor), [&](Tile tile) {
        const MatrixView values = tile.allocate_rows(ElementType::kFloat32, width);
        fill_with_zeros(values);
        boundary.read_rows(received.list_slots(tile, index), values);
        const LocalRowId* indices = &slots.rows[tile.get_rows().begin];
        reduction ? scatter_rows(*reduction, {values}, indices, nullptr, matrices[index].rows)
                  : copy_rows(values, matrices[index].rows, {.destination_rows = indices});
      });
    }
  }
  boundary.finish_round();
}

}  // namespace halograph
