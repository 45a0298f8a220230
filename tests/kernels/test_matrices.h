// Inputs and element access for the kernels' tests.
#pragma once

#include <array>
#include <bit>
#include <vector>

#include "common/random.h"
#include "kernels/matrix.h"

namespace halograph {

constexpr std::array<ElementType, 2> kElementTypes = {ElementType::kFloat32, ElementType::kBfloat16};

inline float get_element(const MatrixView& matrix, size_t row, size_t column) {
  return matrix.type == ElementType::kFloat32
             ? matrix.get_row(row)[column]
             : std::bit_cast<float>(uint32_t{matrix.get_row<uint16_t>(row)[column]} << 16);
}

// Of a contiguous fp32 matrix.
inline std::vector<float> list_elements(const MatrixView& matrix) {
  return {matrix.get_row(0), matrix.get_row(matrix.row_count)};
}

// An integer from -4 to 4. Sums of products of such values are exact, so tests can compare for equality.
inline float draw_small_integer(uint64_t seed, size_t row, size_t column) {
  return static_cast<float>(convert_to_index(hash_keys(seed, row, column), 9)) - 4;
}

// The padding columns hold zeros.
inline Matrix make_integer_matrix(ElementType type, uint32_t row_count, uint32_t width, uint64_t seed) {
  Matrix matrix(type, row_count, width);
  const MatrixView& view = matrix.get_view();
  for (uint32_t row = 0; row < row_count; ++row) {
    for (uint32_t column = 0; column < view.column_count; ++column) {
      const float value = column < width ? draw_small_integer(seed, row, column) : 0;
      if (type == ElementType::kFloat32) {
        view.get_row(row)[column] = value;
      } else {
        view.get_row<uint16_t>(row)[column] = std::bit_cast<uint32_t>(value) >> 16;
      }
    }
  }
  return matrix;
}

}  // namespace halograph
