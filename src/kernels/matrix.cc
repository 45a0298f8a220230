#include "kernels/matrix.h"

#include <algorithm>

namespace halograph {

Matrix::Matrix(ElementType type, uint32_t row_count, uint32_t column_count)
    : view_{nullptr, type, row_count, pad_column_count(column_count), pad_column_count(column_count)} {
  bytes_.resize((size_t{row_count} + 1) * view_.get_stride_bytes());
  view_.data = bytes_.data();
  std::ranges::fill(view_.get_rows({row_count, row_count + 1}).get_bytes(), std::byte{0});
}

Matrix Matrix::make_switchable(const ElementType& current_type, uint32_t row_count, uint32_t column_count) {
  Matrix matrix(ElementType::kFloat32, row_count, column_count);
  matrix.current_type_ = &current_type;
  matrix.row_scales_.resize(size_t{row_count} + 1);
  matrix.row_scales_.back() = 0;
  // In the second half, the kInt16 rows end at the fp32 row of zeros.
  const std::span bytes = matrix.view_.get_bytes();
  matrix.int16_view_ = {bytes.data() + bytes.size() / 2, ElementType::kInt16, row_count,
                        matrix.view_.column_count,       matrix.view_.stride, matrix.row_scales_.data()};
  return matrix;
}

Matrix Matrix::share_memory() const {
  Matrix matrix;
  matrix.view_ = view_;
  matrix.current_type_ = current_type_;
  matrix.int16_view_ = int16_view_;
  return matrix;
}

}  // namespace halograph
