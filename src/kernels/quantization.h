// Conversion of fp32 rows to 8-bit codes.
#pragma once

#include <cstdint>

#include "kernels/matrix.h"

namespace halograph {

// Both members are at least 0, and are NaN if a value is not finite.
struct ValueRange {
  float max_value = 0;
  float max_magnitude = 0;
};

// The range of the fp32 `values`, after row i is multiplied by row_scales[i] unless that is null.
ValueRange find_value_range(const MatrixView& values, const float* row_scales = nullptr);

// The largest magnitude of the contiguous, quantized `rows`, in multiples of their scale. Code 255 counts as
// 256, because its value may have saturated.
float find_max_multiple(const MatrixView& rows);

// The scale at which `max_magnitude` is `max_multiple` times the scale. Its inverse is finite.
float compute_scale(float max_magnitude, float max_multiple);

// Writes the fp32 or kInt8 `values`, multiplied by the optional `row_scales`, to the kInt8 `output`, which
// may be in their memory. Rounding is stochastic, so its expected error is zero even for values far below
// output.scale. `rounding_key` has uniform bits.
void quantize_rows(const MatrixView& values, const float* row_scales, uint64_t rounding_key,
                   const MatrixView& output);

}  // namespace halograph
