// Products of corresponding elements of fp32 matrices. An output may be one of the inputs.
#pragma once

#include <span>

#include "kernels/matrix.h"

namespace halograph {

// An input whose every row is `padded_row`.
inline MatrixView repeat_row(std::span<const float> padded_row) {
  MatrixView rows = view_matrix(padded_row.data(), 1, padded_row.size());
  rows.stride = 0;
  return rows;
}

// output = left * right
void multiply_elements(const MatrixView& left, const MatrixView& right, const MatrixView& output);

// output = left * right + addend
void multiply_and_add_elements(const MatrixView& left, const MatrixView& right, const MatrixView& addend,
                               const MatrixView& output);

// Adds the sum of the rows of left * right to `sums`, which has left.column_count values.
void add_column_products(const MatrixView& left, const MatrixView& right, float* sums);

}  // namespace halograph
