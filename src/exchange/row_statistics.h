// The scale to which the corrected exchange's error bound is relative.
#pragma once

#include <cstdint>
#include <vector>

#include "kernels/matrix.h"

namespace halograph {

struct RowStatistics {
  std::vector<float> column_means;
  float scale = 0;  // the mean absolute deviation from them
};

// Of a sample of the first `width` columns of the fp32 `rows`, which `key` selects. It omits outliers and
// rows that are not finite, which would otherwise loosen the bound of all other rows.
RowStatistics measure_rows(const MatrixView& rows, uint32_t width, uint64_t key);

}  // namespace halograph
