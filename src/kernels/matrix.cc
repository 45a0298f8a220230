#include "kernels/matrix.h"

#include <algorithm>

namespace halograph {

Matrix::Matrix(ElementType type, uint32_t row_count, uint32_t column_count, size_t prefix_bytes)
    : view_{nullptr, type, row_count, pad_column_count(column_count), pad_column_count(column_count)} {
  bytes_.resize(prefix_bytes + (size_t{row_count} + 1) * view_.get_stride_bytes());
  view_.data = bytes_.data() + prefix_bytes;
  std::ranges::fill(view_.get_rows({row_count, row_count + 1}).get_bytes(), std::byte{0});
}

Matrix Matrix::make_switchable(const ElementType& current_type, uint32_t row_count, uint32_t column_count) {
  // Processors fetch pairs of cache lines.
  constexpr size_t kRowAlignment = 128;
  // Before the rows, the scales share their huge pages.
  Matrix matrix(ElementType::kFloat32, row_count, column_count,
                (row_count * sizeof(float) / kRowAlignment + 1) * kRowAlignment);
  matrix.current_type_ = &current_type;
  auto* row_scales = reinterpret_cast<float*>(matrix.bytes_.data());
  row_scales[row_count] = 0;
  // In the second half, the kInt16 rows end at the fp32 row of zeros.
  const std::span bytes = matrix.view_.get_bytes();
  matrix.int16_view_ = {bytes.data() + bytes.size() / 2, ElementType::kInt16, row_count,
                        matrix.view_.column_count,       matrix.view_.stride, row_scales};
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
