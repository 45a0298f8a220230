// The input features of a partition's owned and halo rows.
#pragma once

#include <span>

#include "kernels/matrix.h"
#include "model/tile_scheduler.h"

namespace halograph {

// Holds the features in one element type at a time, in 4 bytes per value and without loss: beside each bf16
// value it keeps the lower half of the fp32 value.
class FeatureStore {
 public:
  // `owned_values` and `halo_values` are rows of `feature_count` values, without padding.
  FeatureStore(ElementType type, uint32_t feature_count, std::span<const float> owned_values,
               std::span<const float> halo_values, TileScheduler& scheduler);

  const Matrix& get_matrix() const { return features_; }

  // Invalidates views of get_matrix(). Conversion to bf16 rounds ties away from zero.
  void convert_values(ElementType type, TileScheduler& scheduler);

 private:
  Matrix features_;
  LargeVector<uint16_t> lower_halves_;  // empty while features_ is fp32
};

}  // namespace halograph
