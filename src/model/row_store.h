// A matrix that one pass writes, tile by tile, and later passes read.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "kernels/quantized_product.h"
#include "model/chunk_states.h"

namespace halograph {

// Aggregation needs one scale for all rows of a quantized matrix, but the largest value is known only after
// the pass. So each chunk writes at the scale of its largest value so far, and finish_pass converts the tiles
// that have a smaller scale than the last. No value saturates, and no pass depends on an earlier one.
class RowStore {
 public:
  RowStore(Matrix matrix, TileScheduler& scheduler);

  // Its scale is valid from finish_pass until the next tile is stored.
  const Matrix& get_matrix() const { return matrix_; }

  // apply_relu_and_dropout into the tile's rows. Returns them, with a scale that is valid until finish_pass.
  MatrixView store_activations(const Tile& tile, const MatrixView& values, const Dropout& dropout,
                               const InputNodeId* nodes, uint8_t* active_mask);

  // The same with multiply_and_activate, which receives the tile's rows as output.rows. If it returns
  // nullopt, the chunk's scale was too small, and the caller repeats the tile with store_activations.
  std::optional<MatrixView> store_product(const Tile& tile, const DeferredProduct& product,
                                          ActivationOutput output);

  // store_activations for rows that are already activations.
  MatrixView store_rows(const Tile& tile, const MatrixView& activations);

  // Stores the fp32 `gradient`, multiplied by the optional `row_scales`, in the tile's rows.
  void store_gradient(const Tile& tile, const MatrixView& gradient, const float* row_scales,
                      uint64_t rounding_key);

  // A pass may store further tiles afterwards, and then calls it again.
  void finish_pass();

 private:
  struct StoredTile {
    RowRange rows;
    float scale = 0;
    uint64_t rounding_key = 0;
  };

  bool has_scale() const { return is_quantized(matrix_.get_view().type); }

  // Returns the tile's rows, with a scale of at least `min_scale`.
  MatrixView add_tile(const Tile& tile, float min_scale, uint64_t rounding_key);

  // Calls write_rows(rows) with the chunk's scale, if it has one. Adds the tile and returns its rows if that
  // returns true and no value saturated.
  template <typename WriteRows>
  std::optional<MatrixView> try_current_scale(const Tile& tile, uint64_t rounding_key,
                                              const WriteRows& write_rows);

  Matrix matrix_;
  ThreadPool& pool_;
  ChunkStates<std::vector<StoredTile>> tiles_;  // with ascending scales
};

}  // namespace halograph
