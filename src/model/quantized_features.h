// The constant input of the first layer in 8 bits.
#pragma once

#include <optional>
#include <vector>

#include "kernels/matrix.h"
#include "model/tile_scheduler.h"

namespace halograph {

struct QuantizedFeatures {
  Matrix rows;                       // kInt8, with scale 1
  std::vector<float> column_scales;  // padded
};

// Returns nullopt if a column has outliers, which would leave most of its nonzero values too few codes.
std::optional<QuantizedFeatures> quantize_features(const MatrixView& features, TileScheduler& scheduler);

}  // namespace halograph
