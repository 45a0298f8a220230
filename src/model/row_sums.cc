#include "model/row_sums.h"

namespace halograph {

RowGrid::RowGrid(const LocalGraph& graph, const TileScheduler& scheduler)
    : boundary(scheduler.align_to_tiles({0, graph.owned_count}, {0, graph.interior_begin})),
      interior{boundary.end, graph.owned_count},
      halo{graph.owned_count, graph.owned_count + graph.halo_count},
      owned_tiles(scheduler.sort_tiles({0, graph.owned_count}, graph.dataset_positions)),
      halo_tiles(scheduler.sort_tiles(halo, graph.dataset_positions)) {}

RowSums::RowSums(const CsrMatrix& terms, const RowGrid& grid, const TileScheduler& scheduler)
    : sum_count_(terms.get_row_count()) {
  ThreadPool& pool = scheduler.get_pool();
  const uint32_t tile_row_count = scheduler.get_tile_row_count();
  terms_ = SparseMatrix(terms, {0, sum_count_}, grid.halo.end, tile_row_count, pool);
  transposed_terms_ = SparseMatrix(transpose_matrix(terms, grid.boundary.end, pool), grid.boundary,
                                   sum_count_, tile_row_count, pool);
}

MatrixView RowSums::compute_sums(Tile& tile, const Matrix& sources) const {
  const MatrixView sums = tile.allocate_rows(ElementType::kFloat32, sources.get_view().column_count);
  terms_.prefetch_tile(tile.get_next_rows(), sources.get_view());
  terms_.multiply_tile(tile.get_rows(), sources, nullptr, sums);
  return sums;
}

void RowSums::add_gradients(Tile tile, const Matrix& sum_gradients, const MatrixView& gradient) const {
  if (sum_count_ == 0) {
    return;
  }
  const MatrixView sums = tile.allocate_rows(ElementType::kFloat32, sum_gradients.get_view().column_count);
  transposed_terms_.prefetch_tile(tile.get_next_rows(), sum_gradients.get_view());
  transposed_terms_.multiply_tile(tile.get_rows(), sum_gradients, nullptr, sums);
  copy_rows(sums, gradient, {.accumulate = true});
}

}  // namespace halograph
