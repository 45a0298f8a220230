#include "kernels/matrix.h"

#include <algorithm>

#include "common/error.h"

namespace halograph {

Matrix::Matrix(ElementType type, uint32_t row_count, uint32_t column_count)
    : view_{nullptr, type, row_count, pad_column_count(column_count), pad_column_count(column_count)} {
  bytes_.resize((size_t{row_count} + 1) * view_.get_stride_bytes());
  view_.data = bytes_.data();
  set_scale(1);
}

Matrix Matrix::share_memory(ElementType type) const {
  check_invariant(get_element_size(type) == get_element_size(view_.type),
                  "matrices that share memory have equal element sizes");
  Matrix matrix;
  matrix.view_ = view_;
  matrix.view_.type = type;
  return matrix;
}

void Matrix::set_scale(float scale) {
  view_.scale = scale;
  std::fill_n(static_cast<uint8_t*>(view_.data) + view_.row_count * view_.get_stride_bytes(),
              view_.get_stride_bytes(), get_zero_code(view_.type));
}

}  // namespace halograph
