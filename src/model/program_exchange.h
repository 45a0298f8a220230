// Runs a program's exchanges of halo rows through the set-up's exchange, fresh rounds or the caches.
#pragma once

#include <vector>

#include "model/boundary.h"
#include "model/receptive_field.h"
#include "model/row_sums.h"
#include "model/row_transfer.h"
#include "model/typed_rows.h"
#include "program/executor.h"

namespace halograph {

// Each method is a collective call that computes the values of `exchange`, which are kFetchHalo, kReturnSums
// or kReturnMaxima. Only the rows of its node types travel in a fresh round.
class ProgramExchange {
 public:
  // Takes graph.neighbors. `typed_rows` and `scheduler` must outlive the exchange.
  ProgramExchange(LocalGraph& graph, const TypedRows& typed_rows, const program::RowsByDepth& rows_by_depth,
                  TileScheduler& scheduler);

  ProgramExchange(const ReceptiveField& field, const TypedRows& typed_rows, TileScheduler& scheduler);

  // Masks that select every row.
  RowMasks make_full_masks() const;

  void exchange_static_rows(const program::Collective& exchange, StaticExchange& static_exchange) const;
  // One round for several instances. Only the rows within the depth travel.
  void exchange_fresh_rows(const program::Collective& exchange, FreshBoundary& boundary) const;
  // The caches have `cached_width` columns, at least the values' width. They cannot return maxima.
  void exchange_cached_rows(const program::Collective& exchange, StaleBoundary& boundary,
                            uint32_t cached_width) const;
  // Repeats the result of that for a kFetchHalo, later in its pass. This call is local.
  void read_cached_rows(const program::Collective& exchange, StaleBoundary& boundary,
                        uint32_t cached_width) const;

 private:
  size_t get_neighbor_count() const { return transfers_[0][0].halo_slots.get_neighbor_count(); }
  // Calls use_tile(RowTile) for the tiles of `local_rows`, and keeps its changes. Other node types and
  // further columns are 0.
  void visit_cached_tiles(const program::Collective& exchange, RowRange local_rows, uint32_t cached_width,
                          const std::function<void(const RowTile&)>& use_tile) const;
  void fetch_cached_rows(const program::Collective& exchange, StaleBoundary& boundary,
                         uint32_t cached_width) const;
  void return_cached_rows(const program::Collective& exchange, StaleBoundary& boundary,
                          uint32_t cached_width) const;

  const TypedRows& typed_rows_;
  TileScheduler& scheduler_;
  RowGrid grid_;
  // By depth and node type. Those of the last depth have all rows.
  std::vector<std::vector<RowTransfer>> transfers_;
};

}  // namespace halograph
