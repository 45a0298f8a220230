#include "model/partition_features.h"

#include <algorithm>

#include "common/pages.h"
#include "kernels/rows.h"

namespace halograph {
namespace {

// Releases each block of graph.features after copying it, so that `output` reuses its pages.
void move_owned_features(LocalGraph& graph, const MatrixView& output, ThreadPool& pool) {
  LargeVector<LocalRowId> output_rows(graph.owned_count);
  for (LocalRowId row = 0; row < graph.owned_count; ++row) {
    output_rows[graph.get_feature_row(row)] = row;
  }
  const size_t width = graph.feature_count;
  const std::span bytes = std::as_writable_bytes(std::span(graph.features));
  run_byte_blocks(bytes.size(), pool, [&](size_t offset, size_t byte_count) {
    // A block may start and end within a row.
    const size_t end = (offset + byte_count) / sizeof(float);
    for (size_t index = offset / sizeof(float); index < end;) {
      float* values = output.get_row(output_rows[index / width]);
      const size_t column = index % width;
      const size_t value_count = std::min(width - column, end - index);
      std::copy_n(&graph.features[index], value_count, values + column);
      if (column == 0) {
        std::fill(values + width, values + output.column_count, 0);
      }
      index += value_count;
    }
    if (should_release_pages(bytes.size())) {
      release_pages(bytes.subspan(offset, byte_count));
    }
  });
  graph.release_features();
}

}  // namespace

Matrix load_features(LocalGraph& graph, const PartialMeans& partial_means, StaticExchange& exchange,
                     TileScheduler& scheduler) {
  Matrix features(ElementType::kFloat32, graph.owned_count + graph.halo_count, graph.feature_count);
  const MatrixView view = features.get_view();
  move_owned_features(graph, view, scheduler.get_pool());
  const RowRange halo_rows = {graph.owned_count, view.row_count};
  if (graph.feature_count < view.column_count) {
    scheduler.run_tiles(halo_rows,
                        [&](const Tile& tile) { fill_with_zeros(view.get_rows(tile.get_rows())); });
  }
  const Matrix means = partial_means.compute_exact_means(view, scheduler.get_pool());
  exchange.transfer_rows({.owned_rows = view.get_rows({0, graph.owned_count}).get_bytes(),
                          .mean_rows = means.get_view().get_bytes(),
                          .halo_rows = view.get_rows(halo_rows).get_bytes(),
                          .row_bytes = graph.feature_count * sizeof(float),
                          .stride_bytes = view.get_stride_bytes()});
  return features;
}

}  // namespace halograph
