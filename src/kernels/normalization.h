// Normalization of the first `width` columns of each fp32 row, as torch.nn.LayerNorm without its weights.
#pragma once

#include <cstdint>

#include "kernels/matrix.h"

namespace halograph {

// Replaces each row with (row - mean) * inverse_deviations[row], and writes that factor.
void normalize_rows(const MatrixView& rows, uint32_t width, float* inverse_deviations);

// Replaces the gradient of the `normalized` rows with that of the original rows.
void apply_normalization_derivative(const MatrixView& normalized, uint32_t width,
                                    const float* inverse_deviations, const MatrixView& gradient);

}  // namespace halograph
