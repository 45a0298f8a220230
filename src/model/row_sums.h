// Weighted sums of a partition's boundary rows, which other partitions read, and the transpose of that map.
#pragma once

#include "kernels/sparse_matrix.h"
#include "model/local_graph.h"
#include "model/tile_scheduler.h"

namespace halograph {

// A partition's rows, divided at tile borders.
struct RowGrid {
  RowGrid(const LocalGraph& graph, const TileScheduler& scheduler);

  RowRange boundary;  // the owned tiles that other partitions may read
  RowRange interior;
  RowRange halo;
  // The orders with the best locality; see TileScheduler::sort_tiles.
  TileOrder owned_tiles;
  TileOrder halo_tiles;
};

class RowSums {
 public:
  RowSums() = default;
  // `terms` has one row per sum, and its columns are within grid.boundary.
  RowSums(const CsrMatrix& terms, const RowGrid& grid, const TileScheduler& scheduler);

  // For a tile of the sums. `sources` has the owned and halo rows. The result is in the tile's memory.
  MatrixView compute_sums(Tile& tile, const Matrix& sources) const;

  // For a boundary tile: adds the part of `sum_gradients`, which has one row per sum, to the fp32 `gradient`.
  void add_gradients(Tile tile, const Matrix& sum_gradients, const MatrixView& gradient) const;

 private:
  uint32_t sum_count_ = 0;
  SparseMatrix terms_;
  SparseMatrix transposed_terms_;
};

}  // namespace halograph
