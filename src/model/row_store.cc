#include "model/row_store.h"

#include <bit>
#include <cmath>
#include <utility>

#include "common/random.h"
#include "kernels/quantization.h"
#include "kernels/rows.h"

namespace halograph {
namespace {

// Two values per octave, so that most tiles of most chunks already have the final scale.
float round_scale_up(float scale) {
  constexpr uint32_t kDroppedBits = (1U << 22) - 1;
  return std::isnan(scale)
             ? scale
             : std::bit_cast<float>((std::bit_cast<uint32_t>(scale) + kDroppedBits) & ~kDroppedBits);
}

// NaN is the largest, so that it reaches the loss or the gradient.
float get_larger_scale(float first, float second) {
  return std::isnan(first) || first > second ? first : second;
}

}  // namespace

RowStore::RowStore(Matrix matrix, TileScheduler& scheduler)
    : matrix_(std::move(matrix)), pool_(scheduler.get_pool()), tiles_(scheduler) {}

MatrixView RowStore::add_tile(const Tile& tile, float min_scale, uint64_t rounding_key) {
  std::vector<StoredTile>& tiles = tiles_.get_state(tile.get_chunk_index());
  MatrixView rows = matrix_.get_rows(tile.get_rows());
  rows.scale = get_larger_scale(round_scale_up(min_scale), tiles.empty() ? 0 : tiles.back().scale);
  tiles.push_back({tile.get_rows(), rows.scale, rounding_key});
  return rows;
}

template <typename WriteRows>
std::optional<MatrixView> RowStore::try_current_scale(const Tile& tile, uint64_t rounding_key,
                                                      const WriteRows& write_rows) {
  const std::vector<StoredTile>& tiles = tiles_.get_state(tile.get_chunk_index());
  if (tiles.empty()) {
    return std::nullopt;
  }
  MatrixView rows = matrix_.get_rows(tile.get_rows());
  rows.scale = tiles.back().scale;
  const float max_multiple = UINT8_MAX - get_zero_code(rows.type);
  return write_rows(rows) && find_max_multiple(rows) <= max_multiple
             ? std::optional(add_tile(tile, rows.scale, rounding_key))
             : std::nullopt;
}

std::optional<MatrixView> RowStore::store_product(const Tile& tile, const DeferredProduct& product,
                                                  ActivationOutput output) {
  return try_current_scale(tile, 0, [&](const MatrixView& rows) {
    output.rows = rows;
    return multiply_and_activate(product.get_terms(), product.bias, output);
  });
}

MatrixView RowStore::store_activations(const Tile& tile, const MatrixView& values, const Dropout& dropout,
                                       const InputNodeId* nodes, uint8_t* active_mask) {
  const MatrixView rows =
      !has_scale()
          ? matrix_.get_rows(tile.get_rows())
          : add_tile(tile, compute_scale(find_value_range(values).max_value * dropout.get_scale(), UINT8_MAX),
                     0);
  apply_relu_and_dropout(values, dropout, nodes, rows, active_mask);
  return rows;
}

MatrixView RowStore::store_rows(const Tile& tile, const MatrixView& activations) {
  if (has_scale()) {
    return store_activations(tile, activations, Dropout(), nullptr, nullptr);
  }
  const MatrixView rows = matrix_.get_rows(tile.get_rows());
  copy_rows(activations, rows);
  return rows;
}

void RowStore::store_gradient(const Tile& tile, const MatrixView& gradient, const float* row_scales,
                              uint64_t rounding_key) {
  if (!has_scale()) {
    copy_rows(gradient, matrix_.get_rows(tile.get_rows()), {.row_scales = row_scales});
    return;
  }
  const auto write_rows = [&](const MatrixView& rows) {
    quantize_rows(gradient, row_scales, rounding_key, rows);
    return true;
  };
  if (!try_current_scale(tile, rounding_key, write_rows)) {
    const float min_scale = compute_scale(find_value_range(gradient, row_scales).max_magnitude, INT8_MAX);
    write_rows(add_tile(tile, min_scale, rounding_key));
  }
}

void RowStore::finish_pass() {
  if (!has_scale()) {
    return;
  }
  float scale = 0;
  for (size_t chunk_index = 0; chunk_index < tiles_.get_chunk_count(); ++chunk_index) {
    const std::vector<StoredTile>& tiles = tiles_.get_state(chunk_index);
    scale = get_larger_scale(scale, tiles.empty() ? 0 : tiles.back().scale);
  }
  pool_.run_tasks(tiles_.get_chunk_count(), [&](size_t chunk_index, int /*thread_index*/) {
    for (StoredTile& tile : tiles_.get_state(chunk_index)) {
      if (tile.scale == scale) {
        break;
      }
      MatrixView old_rows = matrix_.get_rows(tile.rows);
      MatrixView new_rows = old_rows;
      old_rows.scale = std::exchange(tile.scale, scale);
      new_rows.scale = scale;
      if (old_rows.type == ElementType::kUint8) {
        rescale_activations(old_rows, scale);
      } else {
        quantize_rows(old_rows, nullptr, mix_bits(tile.rounding_key), new_rows);
      }
    }
  });
  matrix_.set_scale(scale == 0 ? 1 : scale);
}

}  // namespace halograph
