// The format ElementType::kInt16, and conversions to and from it (docs/design/kernels.md#int16).
//
// A row is 16-bit codes times one fp32 scale, which gives the codes a Euclidean norm of kMaxRowNorm. A row
// with a non-finite value, or a norm above 1.8e19, has a non-finite scale. Results are bit-identical on every
// instruction set that has these kernels.
#pragma once

#include <cstddef>
#include <span>

#include "kernels/instruction_set.h"
#include "kernels/rows.h"

namespace halograph {

// Without AVX2, int16 would be slower than fp32.
inline bool has_int16_kernels() { return get_instruction_set() >= InstructionSet::kAvx2; }

// Rounding changes each code by at most 1, so the norm of up to kMaxInt16ColumnCount codes stays below 2^15.
constexpr float kMaxRowNorm = 32500;
constexpr uint32_t kMaxInt16ColumnCount = 1 << 16;
// Is added to sums of squares, so that every scale has a finite inverse.
constexpr float kMinSquare = 1e-37F;

constexpr size_t kCodeBlockWidth = size_t{2} * kColumnAlignment;

// In each whole block of 32 columns, word j has the codes of columns j and j + 16, so conversions move no
// value between lanes. The last 16 columns of other rows are in their own order.
constexpr size_t get_code_index(size_t column, size_t column_count) {
  const size_t block = column - column % kCodeBlockWidth;
  return block + kCodeBlockWidth > column_count
             ? column
             : block + 2 * (column % kColumnAlignment) + column % kCodeBlockWidth / kColumnAlignment;
}

// Writes the scale of each of `rows` times its factor to `products`.
void multiply_row_scales(const MatrixView& rows, const float* factors, float* products);

// Each array has a value per column.
struct ColumnCentering {
  const float* centers = nullptr;
  const float* max_deviations = nullptr;
  const float* factors = nullptr;
};

// Writes (values - centers) * factors to `output`, or 0 where the difference is not within max_deviations.
// Both matrices are fp32.
void center_columns(const MatrixView& values, const ColumnCentering& centering, const MatrixView& output);

// An element of a sparse matrix of the values that center_columns leaves out.
struct Outlier {
  uint32_t row = 0;
  uint32_t column = 0;
  float value = 0;
};

// sums += outliers * right, or transpose(outliers) * right, where row `first_row` of the outliers counts as
// row 0. Both matrices are fp32.
void multiply_outliers(std::span<const Outlier> outliers, uint32_t first_row, bool is_transposed,
                       const MatrixView& right, const MatrixView& sums);

namespace internal {

// copy_rows where either matrix is kInt16.
void copy_int16_rows(const MatrixView& source, const MatrixView& destination, const CopyOptions& options);

}  // namespace internal
}  // namespace halograph
