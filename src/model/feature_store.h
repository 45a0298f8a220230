// The input features of a partition's owned and halo rows.
#pragma once

#include <utility>

#include "kernels/matrix.h"
#include "model/tile_scheduler.h"

namespace halograph {

// Holds the features in one element type at a time, in 4 bytes per value and without loss: beside each bf16
// value it keeps the lower half of the fp32 value.
class FeatureStore {
 public:
  // `features` is fp32.
  explicit FeatureStore(Matrix features) : features_(std::move(features)) {}

  const Matrix& get_matrix() const { return features_; }

  // Invalidates views of get_matrix(). Conversion to bf16 rounds ties away from zero.
  void convert_values(ElementType type, TileScheduler& scheduler);

 private:
  Matrix features_;
  LargeVector<uint16_t> lower_halves_;  // empty while features_ is fp32
};

}  // namespace halograph
