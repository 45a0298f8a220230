#include "model/program_exchange.h"

#include <cstring>
#include <ranges>
#include <utility>

#include "model/exchange_point.h"
#include "program/operator_kernels.h"

namespace halograph {
namespace {

int get_point(const program::Collective& exchange) { return static_cast<int>(exchange.value.get_integer(0)); }

void erase_other_rows(RowRange kept_rows, std::vector<LocalRowId>& rows) {
  std::erase_if(rows, [&](LocalRowId row) { return row < kept_rows.begin || row >= kept_rows.end; });
}

}  // namespace

ProgramExchange::ProgramExchange(LocalGraph& graph, const TypedRows& typed_rows,
                                 const program::RowsByDepth& rows_by_depth, TileScheduler& scheduler)
    : typed_rows_(typed_rows), scheduler_(scheduler), grid_(graph, scheduler) {
  const auto add_transfers = [&] {
    std::vector<RowTransfer>& transfers = *transfers_.emplace(transfers_.begin());
    for (size_t type = 0; type < typed_rows.get_type_count(); ++type) {
      transfers.emplace_back(typed_rows.select_rows(type, graph.neighbors));
    }
  };
  add_transfers();
  for (const auto& [owned_rows, halo_rows] : std::views::reverse(rows_by_depth)) {
    for (NeighborRows& neighbor : graph.neighbors) {
      erase_other_rows(owned_rows, neighbor.boundary_rows);
      erase_other_rows(halo_rows, neighbor.halo_rows);
    }
    add_transfers();
  }
  graph.neighbors.clear();
}

ProgramExchange::ProgramExchange(const ReceptiveField& field, const TypedRows& typed_rows,
                                 TileScheduler& scheduler)
    : typed_rows_(typed_rows), scheduler_(scheduler), grid_(field.graph, scheduler) {
  for (const ReceptiveField::Level& level : field.levels | std::views::take(program::kUnlimitedDepth)) {
    transfers_.emplace_back().emplace_back(level.neighbors);
  }
  transfers_.emplace_back().emplace_back(field.graph.neighbors);
}

RowMasks ProgramExchange::make_full_masks() const {
  RowMasks masks;
  for (size_t neighbor = 0; neighbor < get_neighbor_count(); ++neighbor) {
    size_t halo_count = 0;
    size_t boundary_count = 0;
    for (const RowTransfer& transfer : transfers_.back()) {
      halo_count += transfer.halo_slots.get_neighbor_slots(neighbor).get_row_count();
      boundary_count += transfer.boundary_slots.get_neighbor_slots(neighbor).get_row_count();
    }
    masks.halo_masks.emplace_back(halo_count, 1);
    masks.boundary_masks.emplace_back(boundary_count, 1);
  }
  return masks;
}

void ProgramExchange::exchange_static_rows(const program::Collective& exchange,
                                           StaticExchange& static_exchange) const {
  const program::Value& value = exchange.value;
  const MatrixView& rows = exchange.rows[0];
  const size_t row_bytes = rows.get_stride_bytes();
  const bool is_fetch = value.opcode == program::Opcode::kFetchHalo;
  // This transfer needs no copy of the rows, but knows only their original numbers.
  if (is_fetch && transfers_.size() == 1 && typed_rows_.get_type_count() == 1) {
    return static_exchange.fetch_halo_rows(rows.get_rows({0, grid_.halo.begin}).get_bytes(),
                                           rows.get_rows(grid_.halo).get_bytes(), row_bytes);
  }
  const RowTransfer& transfer = transfers_.back()[exchange.node_types[0]];
  const TransferSlots& sent = is_fetch ? transfer.boundary_slots : transfer.halo_slots;
  const TransferSlots& received = is_fetch ? transfer.halo_slots : transfer.boundary_slots;
  std::vector<Bytes> payloads(get_neighbor_count());
  for (size_t neighbor = 0; neighbor < payloads.size(); ++neighbor) {
    const RowRange slots = sent.get_neighbor_slots(neighbor);
    payloads[neighbor].reserve(slots.get_row_count() * row_bytes);
    for (uint32_t slot = slots.begin; slot < slots.end; ++slot) {
      payloads[neighbor].append(view_bytes(std::span(rows.get_row(sent.rows[slot]), rows.stride)));
    }
  }
  payloads = static_exchange.exchange_payloads(std::move(payloads));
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

void ProgramExchange::exchange_fresh_rows(const program::Collective& exchange,
                                          FreshBoundary& boundary) const {
  const program::Value& value = exchange.value;
  const std::vector<RowTransfer>& transfers =
      transfers_[std::min<size_t>(exchange.depth, transfers_.size() - 1)];
  std::vector<TransferredMatrix> matrices(exchange.rows.size());
  for (size_t index = 0; index < matrices.size(); ++index) {
    matrices[index] = {&transfers[exchange.node_types[index]], exchange.rows[index]};
  }
  transfer_matrices(
      get_point(exchange), value.width,
      value.opcode == program::Opcode::kFetchHalo ? std::nullopt : std::optional(get_reduction(value)),
      matrices, boundary, scheduler_, exchange.run_local_work);
}

void ProgramExchange::visit_cached_tiles(const program::Collective& exchange, RowRange local_rows,
                                         uint32_t cached_width,
                                         const std::function<void(const RowTile&)>& use_tile) const {
  scheduler_.run_tiles(local_rows, [&](Tile tile) {
    const RowRange rows = tile.get_rows();
    if (const MatrixView& matrix = exchange.rows[0];
        typed_rows_.get_type_count() == 1 && cached_width <= matrix.column_count) {
      return use_tile({rows, matrix.get_row(rows.begin), matrix.stride});
    }
    const MatrixView values = tile.allocate_rows(ElementType::kFloat32, cached_width);
    fill_with_zeros(values);
    for (size_t index = 0; index < exchange.rows.size(); ++index) {
      typed_rows_.copy_to_tile(exchange.node_types[index], exchange.rows[index], rows, values);
    }
    use_tile({rows, values.get_row(0), values.stride});
    for (size_t index = 0; index < exchange.rows.size(); ++index) {
      typed_rows_.copy_from_tile(exchange.node_types[index], exchange.rows[index], rows, values);
    }
  });
}

void ProgramExchange::exchange_cached_rows(const program::Collective& exchange, StaleBoundary& boundary,
                                           uint32_t cached_width) const {
  exchange.value.opcode == program::Opcode::kFetchHalo ? fetch_cached_rows(exchange, boundary, cached_width)
                                                       : return_cached_rows(exchange, boundary, cached_width);
}

void ProgramExchange::fetch_cached_rows(const program::Collective& exchange, StaleBoundary& boundary,
                                        uint32_t cached_width) const {
  const int point = get_point(exchange);
  const RowRange written_rows =
      boundary.needs_all_owned_rows() ? RowRange{0, grid_.halo.begin} : grid_.boundary;
  visit_cached_tiles(exchange, written_rows, cached_width,
                     [&](const RowTile& values) { boundary.write_embeddings(point, values); });
  boundary.send_embeddings(point);
  boundary.wait_for_embeddings(point);
  read_cached_rows(exchange, boundary, cached_width);
}

void ProgramExchange::read_cached_rows(const program::Collective& exchange, StaleBoundary& boundary,
                                       uint32_t cached_width) const {
  visit_cached_tiles(exchange, grid_.halo, cached_width, [&](const RowTile& values) {
    boundary.read_halo_embeddings(get_point(exchange), values);
  });
}

void ProgramExchange::return_cached_rows(const program::Collective& exchange, StaleBoundary& boundary,
                                         uint32_t cached_width) const {
  const int point = get_point(exchange);
  for (const RowRange required_rows : boundary.get_required_gradient_rows(point)) {
    visit_cached_tiles(exchange, required_rows, cached_width,
                       [&](const RowTile& values) { boundary.write_halo_gradients(point, values); });
  }
  boundary.send_gradients(point);
  boundary.wait_for_gradients(point);
  visit_cached_tiles(exchange, grid_.boundary, cached_width,
                     [&](const RowTile& values) { boundary.add_remote_gradients(point, values, nullptr); });
}

}  // namespace halograph
