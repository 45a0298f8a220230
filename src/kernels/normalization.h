// Normalization of the first `width` columns of each fp32 row, as torch.nn.LayerNorm.
#pragma once

#include <cstdint>

#include "kernels/matrix.h"

namespace halograph {

constexpr float kVarianceEpsilon = 1e-5F;

// The affine map that follows the normalization, as padded rows. All are null for the identity.
struct NormalizationWeights {
  const float* weight = nullptr;
  const float* bias = nullptr;
  // The derivative adds to these.
  float* weight_gradient = nullptr;
  float* bias_gradient = nullptr;
};

// Receives the rows before the affine map, with the stride of the input, unless `values` is null.
struct NormalizedRows {
  float* values = nullptr;
  bool bypasses_cache = false;  // see TileScheduler::should_bypass_cache
};

// Replaces each row with the affine map of (row - mean) * inverse_deviations[row], and writes that factor.
void normalize_rows(const MatrixView& rows, uint32_t width, float* inverse_deviations,
                    const NormalizationWeights& weights = {}, NormalizedRows normalized = {});

// Repeats the result of normalize_rows, with the same bits, from its NormalizedRows.
void apply_affine_map(const MatrixView& normalized, const NormalizationWeights& weights,
                      const MatrixView& output);

// Replaces the gradient of the result with that of the original rows. `normalized` precedes the affine map.
void apply_normalization_derivative(const MatrixView& normalized, uint32_t width,
                                    const float* inverse_deviations, const MatrixView& gradient,
                                    const NormalizationWeights& weights = {});

}  // namespace halograph
