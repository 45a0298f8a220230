// Runs a program's exchanges of halo rows through the set-up's exchange, fresh rounds or the caches.
#pragma once

#include <vector>

#include "model/boundary.h"
#include "model/row_sums.h"
#include "program/value_graph.h"

namespace halograph {

// Each method is a collective call that computes `value`, which is kFetchHalo, kReturnSums or kReturnMaxima,
// in `rows`. Those are the owned rows and the halo.
class ProgramExchange {
 public:
  // Takes graph.neighbors. `scheduler` must outlive the exchange.
  ProgramExchange(LocalGraph& graph, TileScheduler& scheduler);

  // Masks that select every row.
  RowMasks make_full_masks() const;

  void exchange_static_rows(const program::Value& value, const MatrixView& rows,
                            StaticExchange& exchange) const;
  void exchange_fresh_rows(const program::Value& value, const MatrixView& rows,
                           FreshBoundary& boundary) const;
  // The caches have `cached_width` columns, at least value.width. They cannot return maxima.
  void exchange_cached_rows(const program::Value& value, const MatrixView& rows, StaleBoundary& boundary,
                            uint32_t cached_width) const;
  // Repeats the result of that for the kFetchHalo of `point`, later in its pass. This call is local.
  void read_cached_rows(int point, const MatrixView& rows, StaleBoundary& boundary,
                        uint32_t cached_width) const;

 private:
  // One end of the slots that this partition shares with its neighbors.
  struct Slots {
    std::vector<uint32_t> offsets = {0};  // as in FreshRound
    std::vector<LocalRowId> rows;         // by slot, followed by kIndexLookahead zeros

    RowRange get_neighbor_slots(size_t neighbor) const { return {offsets[neighbor], offsets[neighbor + 1]}; }
  };

  size_t get_neighbor_count() const { return halo_slots_.offsets.size() - 1; }
  void fetch_cached_rows(int point, const MatrixView& rows, StaleBoundary& boundary,
                         uint32_t cached_width) const;
  void return_cached_rows(int point, const MatrixView& rows, StaleBoundary& boundary,
                          uint32_t cached_width) const;

  TileScheduler& scheduler_;
  RowGrid grid_;
  Slots halo_slots_;
  Slots boundary_slots_;
};

}  // namespace halograph
