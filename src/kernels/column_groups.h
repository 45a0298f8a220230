// Products within equally wide groups of consecutive fp32 columns, such as attention heads. Any input may be
// read up to kColumnAlignment values past its end. Outputs get zero padding.
#pragma once

#include <cstdint>

#include "kernels/indexing.h"

namespace halograph {

struct ColumnGroups {
  uint32_t count = 1;
  uint32_t width = 1;
};

// Multiplies each group of `rows` by its column of `factors`. `output` may be `rows`.
void scale_groups(const IndexedRows& rows, const IndexedRows& factors, ColumnGroups groups,
                  const MatrixView& output);

// Adds those products to `output` as scatter_rows does.
void scatter_scaled_groups(const IndexedRows& rows, const IndexedRows& factors, ColumnGroups groups,
                           const uint32_t* indices, const uint8_t* mask, const MatrixView& output);

// Writes the dot product of each group of `left` and `right` to its column of `output`.
void compute_group_products(const IndexedRows& left, const IndexedRows& right, ColumnGroups groups,
                            const MatrixView& output);

}  // namespace halograph
