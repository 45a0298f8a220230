#include "kernels/matrix.h"

#include <algorithm>

namespace halograph {

Matrix::Matrix(ElementType type, uint32_t row_count, uint32_t column_count)
    : view_{nullptr, type, row_count, pad_column_count(column_count), pad_column_count(column_count)} {
  const size_t stride_bytes = view_.get_stride_bytes();
  bytes_.resize((size_t{row_count} + 1) * stride_bytes);
  view_.data = bytes_.data();
  std::fill_n(bytes_.data() + row_count * stride_bytes, stride_bytes, std::byte{0});
}

}  // namespace halograph
