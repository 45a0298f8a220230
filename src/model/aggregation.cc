#include "model/aggregation.h"

#include <algorithm>

#include "kernels/int16_rows.h"
#include "kernels/rows.h"

namespace halograph {
namespace {

// Those of a destination tile. It also prefetches the next tile's.
const float* get_scales(const LargeVector<float>& scales, const Tile& tile) {
  tile.prefetch_next_values(scales);
  return scales.empty() ? nullptr : scales.data() + tile.get_rows().begin;
}

}  // namespace

Aggregation::Aggregation(const ModelContext& context, CsrMatrix edges, LargeVector<float> scales,
                         bool has_training_rows, bool needs_transpose)
    : context_(context),
      has_training_rows_(has_training_rows),
      destination_count_(edges.get_row_count()),
      // A hidden layer keeps its gradients in its output matrix, which also has halo rows.
      gradient_row_count_(has_training_rows ? destination_count_ : context.owned_count + context.halo_count),
      edge_count_(edges.columns.size()),
      scales_(std::move(scales)) {
  const uint32_t source_count = context.owned_count + context.halo_count;
  const uint32_t tile_row_count = context.scheduler.get_tile_row_count();
  ThreadPool& pool = context.scheduler.get_pool();
  edges_ = SparseMatrix(edges, {0, destination_count_}, source_count, tile_row_count, pool);
  if (!needs_transpose) {
    return;
  }
  edges = transpose_matrix(edges, source_count, pool);
  owned_transpose_ = SparseMatrix(edges, {0, context.owned_count}, gradient_row_count_, tile_row_count, pool);
  halo_transpose_ =
      SparseMatrix(edges, {context.owned_count, source_count}, gradient_row_count_, tile_row_count, pool);
  inverse_scales_.resize(scales_.size());
  std::ranges::transform(scales_, inverse_scales_.begin(), [](float scale) { return 1 / scale; });
  for (size_t row = 0; has_training_rows && row < size_t{context.owned_count} + tile_row_count;
       row += tile_row_count) {
    tile_destinations_.push_back(std::ranges::lower_bound(context.training_rows, row) -
                                 context.training_rows.begin());
  }
}

void Aggregation::aggregate_rows(const Tile& tile, const Matrix& sources, const MatrixView& output) const {
  edges_.prefetch_tile(tile.get_next_rows(), sources.get_view());
  edges_.multiply_tile(tile.get_rows(), sources, get_scales(scales_, tile), output);
}

MatrixView Aggregation::select_own_rows(const Tile& tile, const Matrix& sources,
                                        const MatrixView& buffer) const {
  if (destination_count_ == context_.owned_count) {
    return sources.get_rows(tile.get_rows());
  }
  copy_own_rows(tile, sources, buffer);
  return buffer;
}

void Aggregation::copy_own_rows(const Tile& tile, const Matrix& sources, const MatrixView& output) const {
  tile.prefetch_next_values(context_.training_rows);
  copy_rows(sources.get_view(), output, {.source_rows = &context_.training_rows[tile.get_rows().begin]});
}

void Aggregation::prefetch_own_rows(const Tile& tile, const Matrix& sources) const {
  if (destination_count_ == context_.owned_count) {
    return tile.prefetch_next_rows(sources);
  }
  const RowRange next = tile.get_next_rows();
  get_prefetch_queue().add_indexed_rows(sources.get_view(),
                                        context_.training_rows.subspan(next.begin, next.get_row_count()));
}

void Aggregation::store_gradient(const Tile& tile, const MatrixView& gradient,
                                 const Matrix& scaled_gradients) const {
  copy_rows(gradient, scaled_gradients.get_rows(tile.get_rows()), {.row_scales = get_scales(scales_, tile)});
}

void Aggregation::aggregate_gradient(const Tile& tile, const Matrix& scaled_gradients,
                                     const MatrixView& output) const {
  get_transpose(tile).prefetch_tile(tile.get_next_rows(), scaled_gradients.get_view());
  get_transpose(tile).multiply_tile(tile.get_rows(), scaled_gradients, nullptr, output);
}

RowRange Aggregation::find_destinations(RowRange tile_rows) const {
  if (destination_count_ == context_.owned_count || tile_rows.get_row_count() == 0) {
    return tile_rows;
  }
  const size_t tile_index = tile_rows.begin / context_.scheduler.get_tile_row_count();
  return {tile_destinations_[tile_index], tile_destinations_[tile_index + 1]};
}

Tile Aggregation::select_destinations(const Tile& tile) const {
  return tile.replace_rows(find_destinations(tile.get_rows()), find_destinations(tile.get_next_rows()));
}

void Aggregation::load_gradient(const Tile& destinations, const Matrix& scaled_gradients,
                                const MatrixView& output) const {
  copy_rows(scaled_gradients.get_rows(destinations.get_rows()), output,
            {.row_scales = get_scales(inverse_scales_, destinations)});
}

MatrixView Aggregation::select_gradient_codes(Tile& destinations, const Matrix& scaled_gradients) const {
  MatrixView rows = scaled_gradients.get_rows(destinations.get_rows());
  if (!inverse_scales_.empty()) {
    float* row_scales = destinations.allocate_values<float>(rows.row_count).data();
    multiply_row_scales(rows, &inverse_scales_[destinations.get_rows().begin], row_scales);
    rows.row_scales = row_scales;
  }
  return rows;
}

void Aggregation::add_own_rows(const Tile& tile, const MatrixView& values, const MatrixView& output) const {
  CopyOptions options{.accumulate = true};
  if (destination_count_ != context_.owned_count) {
    const Tile destinations = select_destinations(tile);
    destinations.prefetch_next_values(context_.training_rows);
    options.destination_rows = context_.training_rows.data() + destinations.get_rows().begin;
    options.first_destination_row = tile.get_rows().begin;
  }
  if (values.row_count > 0) {
    copy_rows(values, output, options);
  }
}

}  // namespace halograph
