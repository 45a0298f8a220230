// Predicts the scale of a tile's quantized gradient from the preceding tiles of its chunk and pass.
#pragma once

#include <algorithm>

#include "kernels/gemm.h"
#include "model/chunk_states.h"

namespace halograph {

// A tile whose predicted scale is refused is computed again in fp32, which yields its exact scale.
class ScalePredictor {
 public:
  explicit ScalePredictor(const TileScheduler& scheduler) : scales_(scheduler) {}

  // 0 for the first tile.
  float get_scale(const Tile& tile) { return scales_.get_state(tile.get_chunk_index()); }

  // Whether rows whose largest magnitude is `max_code` times `scale` can be the right operand of a product.
  bool accept_tile(const Tile& tile, float scale, float max_code) {
    const float exact_scale = scale * std::min(max_code / get_max_right_operand(), 1.0F);
    float& next_scale = scales_.get_state(tile.get_chunk_index());
    // The upper bound keeps an outlier from coarsening the following tiles.
    if (max_code > 0) {
      next_scale = std::min(std::max(kDecay * next_scale, kMargin * exact_scale), kMaxMargin * exact_scale);
    }
    return max_code <= get_max_right_operand();
  }

  void restart_prediction(const Tile& tile, float exact_scale) {
    scales_.get_state(tile.get_chunk_index()) = kMargin * exact_scale;
  }

 private:
  static constexpr float kMargin = 1.25F;
  static constexpr float kMaxMargin = 4;
  static constexpr float kDecay = 0.99F;

  ChunkStates<float> scales_;
};

}  // namespace halograph
