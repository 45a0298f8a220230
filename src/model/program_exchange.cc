#include "model/program_exchange.h"

#include <cstring>
#include <ranges>
#include <utility>

#include "model/exchange_point.h"
#include "program/operator_kernels.h"

namespace halograph {
namespace {

// Calls use_tile(RowTile) with the tile's part of `rows`, extended with zeros to `width` columns, and keeps
// its changes.
template <typename UseTile>
void use_widened_tile(Tile tile, const MatrixView& rows, uint32_t width, const UseTile& use_tile) {
  const MatrixView narrow_rows = rows.get_rows(tile.get_rows());
  if (width <= rows.column_count) {
    return use_tile(RowTile{tile.get_rows(), narrow_rows.get_row(0), narrow_rows.stride});
  }
  const MatrixView wide_rows = tile.allocate_rows(ElementType::kFloat32, width);
  fill_with_zeros(wide_rows);
  copy_rows(narrow_rows, wide_rows.get_columns(0, rows.column_count));
  use_tile(RowTile{tile.get_rows(), wide_rows.get_row(0), wide_rows.stride});
  copy_rows(wide_rows.get_columns(0, rows.column_count), narrow_rows);
}

void erase_other_rows(RowRange kept_rows, std::vector<LocalRowId>& rows) {
  std::erase_if(rows, [&](LocalRowId row) { return row < kept_rows.begin || row >= kept_rows.end; });
}

}  // namespace

ProgramExchange::ProgramExchange(LocalGraph& graph, const program::RowsByDepth& rows_by_depth,
                                 TileScheduler& scheduler)
    : scheduler_(scheduler), grid_(graph, scheduler), transfer_(graph.neighbors) {
  for (const auto& [owned_rows, halo_rows] : std::views::reverse(rows_by_depth)) {
    for (NeighborRows& neighbor : graph.neighbors) {
      erase_other_rows(owned_rows, neighbor.boundary_rows);
      erase_other_rows(halo_rows, neighbor.halo_rows);
    }
    transfers_by_depth_.emplace(transfers_by_depth_.begin(), graph.neighbors);
  }
  graph.neighbors.clear();
}

ProgramExchange::ProgramExchange(const ReceptiveField& field, TileScheduler& scheduler)
    : scheduler_(scheduler), grid_(field.graph, scheduler), transfer_(field.graph.neighbors) {
  for (const ReceptiveField::Level& level : field.levels | std::views::take(program::kUnlimitedDepth)) {
    transfers_by_depth_.emplace_back(level.neighbors);
  }
}

RowMasks ProgramExchange::make_full_masks() const {
  RowMasks masks;
  for (size_t neighbor = 0; neighbor < get_neighbor_count(); ++neighbor) {
    masks.halo_masks.emplace_back(transfer_.halo_slots.get_neighbor_slots(neighbor).get_row_count(), 1);
    masks.boundary_masks.emplace_back(transfer_.boundary_slots.get_neighbor_slots(neighbor).get_row_count(),
                                      1);
  }
  return masks;
}

void ProgramExchange::exchange_static_rows(const program::Value& value, const MatrixView& rows,
                                           StaticExchange& exchange) const {
  const size_t row_bytes = rows.get_stride_bytes();
  const bool is_fetch = value.opcode == program::Opcode::kFetchHalo;
  // This transfer needs no copy of the rows, but knows only their original numbers.
  if (is_fetch && transfers_by_depth_.empty()) {
    return exchange.fetch_halo_rows(rows.get_rows({0, grid_.halo.begin}).get_bytes(),
                                    rows.get_rows(grid_.halo).get_bytes(), row_bytes);
  }
  const TransferSlots& sent = is_fetch ? transfer_.boundary_slots : transfer_.halo_slots;
  const TransferSlots& received = is_fetch ? transfer_.halo_slots : transfer_.boundary_slots;
  std::vector<Bytes> payloads(get_neighbor_count());
  for (size_t neighbor = 0; neighbor < payloads.size(); ++neighbor) {
    const RowRange slots = sent.get_neighbor_slots(neighbor);
    payloads[neighbor].reserve(slots.get_row_count() * row_bytes);
    for (uint32_t slot = slots.begin; slot < slots.end; ++slot) {
      payloads[neighbor].append(view_bytes(std::span(rows.get_row(sent.rows[slot]), rows.stride)));
    }
  }
  payloads = exchange.exchange_payloads(std::move(payloads));
  for (size_t neighbor = 0; neighbor < payloads.size(); ++neighbor) {
    const RowRange slots = received.get_neighbor_slots(neighbor);
    check_invariant(payloads[neighbor].size() == slots.get_row_count() * row_bytes,
                    "a neighbor sends one row per slot");
    scheduler_.run_tiles(slots, [&](Tile tile) {
      const MatrixView values = tile.allocate_rows(ElementType::kFloat32, value.width);
      std::memcpy(values.data, &payloads[neighbor][(tile.get_rows().begin - slots.begin) * row_bytes],
                  values.get_bytes().size());
      const LocalRowId* indices = &received.rows[tile.get_rows().begin];
      is_fetch ? copy_rows(values, rows, {.destination_rows = indices})
               : scatter_rows(get_reduction(value), {values}, indices, nullptr, rows);
    });
  }
}

void ProgramExchange::exchange_fresh_rows(const program::Value& value, std::span<const MatrixView> rows,
                                          program::Depth depth, FreshBoundary& boundary,
                                          const program::RunLocalWork& run_local_work) const {
  const bool is_fetch = value.opcode == program::Opcode::kFetchHalo;
  const RowTransfer& transfer =
      std::cmp_less(depth, transfers_by_depth_.size()) ? transfers_by_depth_[depth] : transfer_;
  transfer.transfer_matrices(static_cast<int>(value.get_integer(0)), value.width,
                             is_fetch ? std::nullopt : std::optional(get_reduction(value)), rows, boundary,
                             scheduler_, [&] { run_local_work(grid_.boundary.end); });
}

void ProgramExchange::exchange_cached_rows(const program::Value& value, const MatrixView& rows,
                                           StaleBoundary& boundary, uint32_t cached_width) const {
  const auto point = static_cast<int>(value.get_integer(0));
  value.opcode == program::Opcode::kFetchHalo ? fetch_cached_rows(point, rows, boundary, cached_width)
                                              : return_cached_rows(point, rows, boundary, cached_width);
}

void ProgramExchange::fetch_cached_rows(int point, const MatrixView& rows, StaleBoundary& boundary,
                                        uint32_t cached_width) const {
  const RowRange written_rows =
      boundary.needs_all_owned_rows() ? RowRange{0, grid_.halo.begin} : grid_.boundary;
  scheduler_.run_tiles(written_rows, [&](const Tile& tile) {
    use_widened_tile(tile, rows, cached_width,
                     [&](const RowTile& values) { boundary.write_embeddings(point, values); });
  });
  boundary.send_embeddings(point);
  boundary.wait_for_embeddings(point);
  read_cached_rows(point, rows, boundary, cached_width);
}

void ProgramExchange::read_cached_rows(int point, const MatrixView& rows, StaleBoundary& boundary,
                                       uint32_t cached_width) const {
  scheduler_.run_tiles(grid_.halo, [&](const Tile& tile) {
    use_widened_tile(tile, rows, cached_width,
                     [&](const RowTile& values) { boundary.read_halo_embeddings(point, values); });
  });
}

void ProgramExchange::return_cached_rows(int point, const MatrixView& rows, StaleBoundary& boundary,
                                         uint32_t cached_width) const {
  for (const RowRange required_rows : boundary.get_required_gradient_rows(point)) {
    scheduler_.run_tiles(required_rows, [&](const Tile& tile) {
      use_widened_tile(tile, rows, cached_width,
                       [&](const RowTile& values) { boundary.write_halo_gradients(point, values); });
    });
  }
  boundary.send_gradients(point);
  boundary.wait_for_gradients(point);
  scheduler_.run_tiles(grid_.boundary, [&](const Tile& tile) {
    use_widened_tile(tile, rows, cached_width,
                     [&](const RowTile& values) { boundary.add_remote_gradients(point, values, nullptr); });
  });
}

}  // namespace halograph
