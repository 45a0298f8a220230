// Products within equally wide groups of consecutive fp32 columns, such as attention heads. Any input may be
// read up to kColumnAlignment values past its end. Outputs get zero padding.
#pragma once

#include <cstdint>

#include "kernels/matrix.h"

namespace halograph {

struct ColumnGroups {
  uint32_t count = 1;
  uint32_t width = 1;
};

// Multiplies each group of `rows` by its column of `factors`.
void scale_groups(const MatrixView& rows, const MatrixView& factors, ColumnGroups groups,
                  const MatrixView& output);

// Writes the dot product of each group of `left` and `right` to its column of `output`.
void compute_group_products(const MatrixView& left, const MatrixView& right, ColumnGroups groups,
                            const MatrixView& output);

}  // namespace halograph
