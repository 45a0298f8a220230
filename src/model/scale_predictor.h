// Predicts the scale of a tile's quantized gradient from the preceding tiles of its chunk and pass.
#pragma once

#include <algorithm>
#include <vector>

#include "kernels/gemm.h"
#include "model/tile_scheduler.h"

namespace halograph {

// A tile whose predicted scale is refused is computed again in fp32, which yields its exact scale.
class ScalePredictor {
 public:
  explicit ScalePredictor(const TileScheduler& scheduler) : chunks_(scheduler.get_chunk_count()) {}

  // Separates two passes.
  void clear_scales() { std::ranges::fill(chunks_, Chunk()); }

  // 0 for the first tile.
  float get_scale(const Tile& tile) const { return chunks_[tile.get_chunk_index()].scale; }

  // Whether rows whose largest magnitude is `max_code` times `scale` can be the right operand of a product.
  bool accept_tile(const Tile& tile, float scale, float max_code) {
    const float exact_scale = scale * std::min(max_code / get_max_right_operand(), 1.0F);
    float& next_scale = chunks_[tile.get_chunk_index()].scale;
    // The upper bound keeps an outlier from coarsening the following tiles.
    if (max_code > 0) {
      next_scale = std::min(std::max(kDecay * next_scale, kMargin * exact_scale), kMaxMargin * exact_scale);
    }
    return max_code <= get_max_right_operand();
  }

  void restart_prediction(const Tile& tile, float exact_scale) {
    chunks_[tile.get_chunk_index()].scale = kMargin * exact_scale;
  }

 private:
  static constexpr float kMargin = 1.25F;
  static constexpr float kMaxMargin = 4;
  static constexpr float kDecay = 0.99F;

  struct alignas(kCacheLineBytes) Chunk {
    float scale = 0;
  };

  std::vector<Chunk> chunks_;
};

}  // namespace halograph
