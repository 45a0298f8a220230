// Row-major matrices of fp32 or bf16 values, the operands of all kernels.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

#include "common/arithmetic.h"
#include "common/ids.h"
#include "common/large_vector.h"

namespace halograph {

// bf16 is the type of the boundary exchange's caches and samples.
enum class ElementType : uint8_t { kFloat32, kBfloat16 };

constexpr size_t get_element_size(ElementType type) { return type == ElementType::kFloat32 ? 4 : 2; }

// Tile `tile_index` of `rows`. Only the last tile has fewer than `tile_row_count` rows.
constexpr RowRange get_tile_rows(RowRange rows, uint32_t tile_row_count, size_t tile_index) {
  const size_t begin = rows.begin + tile_index * tile_row_count;
  return {static_cast<LocalRowId>(begin),
          static_cast<LocalRowId>(std::min<size_t>(begin + tile_row_count, rows.end))};
}

// Kernels process whole groups of this many columns. Padding columns hold zeros.
constexpr uint32_t kColumnAlignment = 16;

constexpr uint32_t pad_column_count(uint32_t column_count) {
  return divide_rounding_up(column_count, kColumnAlignment) * kColumnAlignment;
}

// A bit mask of a matrix has this many columns in each byte, from the lowest bit on, and no gaps between
// rows.
constexpr size_t kMaskColumnsPerByte = 8;

// Does not own its values. They need no alignment, but are fastest at a multiple of 64 bytes.
struct MatrixView {
  void* data = nullptr;
  ElementType type = ElementType::kFloat32;
  uint32_t row_count = 0;
  uint32_t column_count = 0;  // a multiple of kColumnAlignment
  uint32_t stride = 0;        // in elements

  size_t get_stride_bytes() const { return stride * get_element_size(type); }

  std::span<std::byte> get_bytes() const {
    return {static_cast<std::byte*>(data), row_count * get_stride_bytes()};
  }

  // `Element` is float or uint16_t, according to `type`.
  template <typename Element = float>
  Element* get_row(size_t row) const {
    return static_cast<Element*>(data) + row * stride;
  }

  MatrixView get_rows(RowRange rows) const {
    return {static_cast<std::byte*>(data) + rows.begin * get_stride_bytes(), type, rows.get_row_count(),
            column_count, stride};
  }

  bool is_contiguous() const { return stride == column_count; }

  // All values of a contiguous floating-point matrix as one row, which saves an elementwise kernel its cost
  // per row.
  MatrixView get_flattened() const {
    return {data, type, 1, row_count * column_count, row_count * column_count};
  }

  MatrixView get_columns(uint32_t first_column, uint32_t count) const {
    return {static_cast<std::byte*>(data) + first_column * get_element_size(type), type, row_count, count,
            stride};
  }
};

// Views of contiguous rows. A view of const values must be used as an input only.
inline MatrixView view_matrix(const float* values, uint32_t row_count, uint32_t column_count) {
  return {const_cast<float*>(values), ElementType::kFloat32, row_count, column_count, column_count};
}
inline MatrixView view_matrix(const uint16_t* bf16_values, uint32_t row_count, uint32_t column_count) {
  return {const_cast<uint16_t*>(bf16_values), ElementType::kBfloat16, row_count, column_count, column_count};
}

// Owns uninitialized rows, which occupy no physical memory until they are written. One row of zeros follows
// the last, for the padding entries of a SparseMatrix.
class Matrix {
 public:
  Matrix() = default;
  // Pads `column_count`.
  Matrix(ElementType type, uint32_t row_count, uint32_t column_count);
  Matrix(Matrix&&) = default;
  Matrix& operator=(Matrix&&) = default;

  // A matrix in the memory of this one, which it must not outlive.
  Matrix share_memory() const;

  const MatrixView& get_view() const { return view_; }
  MatrixView get_rows(RowRange rows) const { return get_view().get_rows(rows); }

 private:
  LargeVector<std::byte> bytes_;
  MatrixView view_;
};

}  // namespace halograph
