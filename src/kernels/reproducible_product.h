// A dense fp32 product whose result is bit-identical on every instruction set.
#pragma once

#include <cstddef>

#include "kernels/matrix.h"

namespace halograph {

// A matrix without padding requirements. Exchanging the strides transposes it.
struct StridedMatrix {
  const float* values = nullptr;
  size_t row_stride = 0;
  size_t column_stride = 1;
};

// sums += left * right, where `left` has sums.row_count rows and right.row_count columns. Each sum receives
// its terms in ascending order, and each multiplication and addition is rounded separately.
void add_reproducible_product(const StridedMatrix& left, const MatrixView& right, const MatrixView& sums);

}  // namespace halograph
