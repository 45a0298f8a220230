#include "kernels/matrix.h"

#include <algorithm>

namespace halograph {

Matrix::Matrix(ElementType type, uint32_t row_count, uint32_t column_count)
    : view_{nullptr, type, row_count, pad_column_count(column_count), pad_column_count(column_count)} {
  bytes_.resize((size_t{row_count} + 1) * view_.get_stride_bytes());
  view_.data = bytes_.data();
  std::ranges::fill(view_.get_rows({row_count, row_count + 1}).get_bytes(), std::byte{0});
}

Matrix Matrix::share_memory() const {
  Matrix matrix;
  matrix.view_ = view_;
  return matrix;
}

}  // namespace halograph
