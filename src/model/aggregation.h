// A fixed linear map from source rows to destination rows, and its transpose.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "kernels/sparse_matrix.h"
#include "model/layer.h"

namespace halograph {

// The map is A = diag(scales) * edges. Its destinations are the owned rows or the training rows.
class Aggregation {
 public:
  // `edges` has one row per destination. `scales` has one nonzero value per destination, or is empty for 1.
  Aggregation(const ModelContext& context, CsrMatrix edges, LargeVector<float> scales, bool has_training_rows,
              bool needs_transpose);

  // Whether the destinations are ModelContext::training_rows.
  bool has_training_rows() const { return has_training_rows_; }
  uint32_t get_destination_count() const { return destination_count_; }
  EdgeIndex get_edge_count() const { return edge_count_; }
  // The row count of a Matrix that holds one gradient per destination.
  uint32_t get_gradient_row_count() const { return gradient_row_count_; }

  // For a destination tile: output = A * sources.
  void aggregate_rows(const Tile& tile, const Matrix& sources, const MatrixView& output) const;
  // For a destination tile: the destinations' own rows of `sources`. `buffer` receives them unless they are
  // consecutive.
  MatrixView select_own_rows(const Tile& tile, const Matrix& sources, const MatrixView& buffer) const;
  // The same for training rows, always into `output`.
  void copy_own_rows(const Tile& tile, const Matrix& sources, const MatrixView& output) const;
  // Queues those rows of the next tile.
  void prefetch_own_rows(const Tile& tile, const Matrix& sources) const;

  // For a destination tile: stores `gradient`, multiplied by the scales, in `scaled_gradients`.
  void store_gradient(const Tile& tile, const MatrixView& gradient, const Matrix& scaled_gradients) const;
  // For a source tile: output = transpose(A) * gradients.
  void aggregate_gradient(const Tile& tile, const Matrix& scaled_gradients, const MatrixView& output) const;
  // For an owned source tile: the destinations among its rows, which need not be a whole destination tile.
  Tile select_destinations(const Tile& tile) const;
  // Undoes store_gradient for any range of destinations.
  void load_gradient(const Tile& destinations, const Matrix& scaled_gradients,
                     const MatrixView& output) const;
  // The same for kInt16 gradients, which keep their codes. The scales of the result are in the tile's memory.
  MatrixView select_gradient_codes(Tile& destinations, const Matrix& scaled_gradients) const;
  // For an owned source tile: adds `values`, with one row for each of select_destinations, to their own rows.
  void add_own_rows(const Tile& tile, const MatrixView& values, const MatrixView& output) const;

 private:
  RowRange find_destinations(RowRange tile_rows) const;
  const SparseMatrix& get_transpose(const Tile& tile) const {
    return tile.get_rows().begin < context_.owned_count ? owned_transpose_ : halo_transpose_;
  }

  const ModelContext& context_;
  bool has_training_rows_;
  uint32_t destination_count_;
  uint32_t gradient_row_count_;
  EdgeIndex edge_count_;
  LargeVector<float> scales_;
  LargeVector<float> inverse_scales_;
  // With training rows: the first destination of each owned tile, and destination_count_.
  std::vector<uint32_t> tile_destinations_;
  SparseMatrix edges_;
  SparseMatrix owned_transpose_;
  SparseMatrix halo_transpose_;
};

}  // namespace halograph
