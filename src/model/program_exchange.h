// Runs a program's exchanges of halo rows through the set-up's exchange, fresh rounds or the caches.
#pragma once

#include <vector>

#include "model/boundary.h"
#include "model/receptive_field.h"
#include "model/row_sums.h"
#include "model/row_transfer.h"
#include "program/executor.h"

namespace halograph {

// Each method is a collective call that computes `value`, which is kFetchHalo, kReturnSums or kReturnMaxima,
// in `rows`. Those are the owned rows and the halo.
class ProgramExchange {
 public:
  // Takes graph.neighbors. `scheduler` must outlive the exchange.
  ProgramExchange(LocalGraph& graph, const program::RowsByDepth& rows_by_depth, TileScheduler& scheduler);

  ProgramExchange(const ReceptiveField& field, TileScheduler& scheduler);

  // Masks that select every row.
  RowMasks make_full_masks() const;

  void exchange_static_rows(const program::Value& value, const MatrixView& rows,
                            StaticExchange& exchange) const;
  // One round for several instances. Only the rows within `depth` travel.
  void exchange_fresh_rows(const program::Value& value, std::span<const MatrixView> rows,
                           program::Depth depth, FreshBoundary& boundary,
                           const program::RunLocalWork& run_local_work) const;
  // The caches have `cached_width` columns, at least value.width. They cannot return maxima.
  void exchange_cached_rows(const program::Value& value, const MatrixView& rows, StaleBoundary& boundary,
                            uint32_t cached_width) const;
  // Repeats the result of that for the kFetchHalo of `point`, later in its pass. This call is local.
  void read_cached_rows(int point, const MatrixView& rows, StaleBoundary& boundary,
                        uint32_t cached_width) const;

 private:
  size_t get_neighbor_count() const { return transfer_.halo_slots.get_neighbor_count(); }
  void fetch_cached_rows(int point, const MatrixView& rows, StaleBoundary& boundary,
                         uint32_t cached_width) const;
  void return_cached_rows(int point, const MatrixView& rows, StaleBoundary& boundary,
                          uint32_t cached_width) const;

  TileScheduler& scheduler_;
  RowGrid grid_;
  RowTransfer transfer_;
  std::vector<RowTransfer> transfers_by_depth_;
};

}  // namespace halograph
