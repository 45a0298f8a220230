#include "model/linear_algebra.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

namespace halograph {
namespace {

constexpr uint32_t kRowsPerTask = 32;
// The rows of the right operand that one kernel call reads; a panel of them fits in the first-level cache.
constexpr uint32_t kTermsPerCall = 128;
constexpr int kPowerIterationCount = 8;

DenseMatrix read_block(const DenseMatrix& matrix, RowRange rows, RowRange columns) {
  DenseMatrix block(rows.get_row_count(), columns.get_row_count());
  for (uint32_t row = 0; row < block.get_row_count(); ++row) {
    std::copy_n(matrix.get_view().get_row(rows.begin + row) + columns.begin, block.get_column_count(),
                &block(row, 0));
  }
  return block;
}

void write_block(const DenseMatrix& block, uint32_t first_row, uint32_t first_column, DenseMatrix& matrix) {
  for (uint32_t row = 0; row < block.get_row_count(); ++row) {
    std::copy_n(block.get_view().get_row(row), block.get_column_count(),
                &matrix(first_row + row, first_column));
  }
}

// The inverse of the lower triangular L with LL' = matrix. Recursion on halves puts all work into products.
// NOLINTNEXTLINE(misc-no-recursion): the depth is the logarithm of the size.
DenseMatrix invert_cholesky_factor(const DenseMatrix& matrix, float min_pivot, ThreadPool& pool) {
  const uint32_t size = matrix.get_row_count();
  DenseMatrix inverse(size, size);
  if (size == 1) {
    inverse(0, 0) = 1 / std::sqrt(std::max(matrix(0, 0), min_pivot));
    return inverse;
  }
  const RowRange first{0, size / 2};
  const RowRange second{size / 2, size};
  const DenseMatrix first_inverse = invert_cholesky_factor(read_block(matrix, first, first), min_pivot, pool);
  const DenseMatrix coupling = multiply_matrices(first_inverse, read_block(matrix, first, second), pool);
  DenseMatrix negated_coupling = coupling;
  negated_coupling.scale_values(-1);
  DenseMatrix schur_complement = read_block(matrix, second, second);
  add_matrix_product(negated_coupling.get_transposed_view(), coupling.get_view(), schur_complement.get_view(),
                     pool);
  const DenseMatrix second_inverse = invert_cholesky_factor(schur_complement, min_pivot, pool);
  write_block(first_inverse, 0, 0, inverse);
  write_block(second_inverse, second.begin, second.begin, inverse);
  write_block(
      multiply_matrices(second_inverse, multiply_transposed(negated_coupling, first_inverse, pool), pool),
      second.begin, 0, inverse);
  return inverse;
}

// Of a positive semidefinite matrix, by power iteration from its largest diagonal entry.
float estimate_max_eigenvalue(const DenseMatrix& matrix, ThreadPool& pool) {
  const uint32_t size = matrix.get_row_count();
  uint32_t start_index = 0;
  for (uint32_t index = 1; index < size; ++index) {
    start_index = matrix(index, index) > matrix(start_index, start_index) ? index : start_index;
  }
  DenseMatrix vector(1, size);
  vector(0, start_index) = 1;
  float norm = 1;
  for (int iteration = 0; iteration <= kPowerIterationCount && std::isnormal(norm); ++iteration) {
    vector.scale_values(1 / norm);
    vector = multiply_matrices(vector, matrix, pool);
    double squared_norm = 0;
    for (uint32_t index = 0; index < size; ++index) {
      squared_norm += double{vector(0, index)} * vector(0, index);
    }
    norm = static_cast<float>(std::sqrt(squared_norm));
  }
  return norm;
}

}  // namespace

float DenseMatrix::get_max_magnitude() const {
  return std::transform_reduce(values_.begin(), values_.end(), 0.0F, std::ranges::max,
                               [](float value) { return std::abs(value); });
}

void DenseMatrix::scale_values(float factor) {
  for (float& value : values_) {
    value *= factor;
  }
}

void add_matrix_product(const StridedMatrix& left, const MatrixView& right, const MatrixView& sums,
                        ThreadPool& pool) {
  pool.run_tasks(
      divide_rounding_up(sums.row_count, kRowsPerTask), [&](size_t task_index, int /*thread_index*/) {
        const RowRange rows = get_tile_rows({0, sums.row_count}, kRowsPerTask, task_index);
        for (size_t call_index = 0; call_index * kTermsPerCall < right.row_count; ++call_index) {
          const RowRange terms = get_tile_rows({0, right.row_count}, kTermsPerCall, call_index);
          const float* values = left.values + rows.begin * left.row_stride + terms.begin * left.column_stride;
          add_reproducible_product({values, left.row_stride, left.column_stride}, right.get_rows(terms),
                                   sums.get_rows(rows));
        }
      });
}

DenseMatrix multiply_matrices(const DenseMatrix& left, const DenseMatrix& right, ThreadPool& pool) {
  DenseMatrix product(left.get_row_count(), right.get_column_count());
  add_matrix_product(left.get_strided_view(), right.get_view(), product.get_view(), pool);
  return product;
}

DenseMatrix multiply_transposed(const DenseMatrix& left, const DenseMatrix& right, ThreadPool& pool) {
  DenseMatrix product(left.get_column_count(), right.get_column_count());
  add_matrix_product(left.get_transposed_view(), right.get_view(), product.get_view(), pool);
  return product;
}

DenseMatrix invert_positive_definite(const DenseMatrix& matrix, float min_eigenvalue, ThreadPool& pool) {
  const DenseMatrix factor = invert_cholesky_factor(matrix, min_eigenvalue, pool);
  return multiply_transposed(factor, factor, pool);
}

DenseMatrix compute_spectral_normalizer(DenseMatrix gram, ThreadPool& pool) {
  const uint32_t size = gram.get_row_count();
  const float max_eigenvalue = estimate_max_eigenvalue(gram, pool);
  if (max_eigenvalue < std::numeric_limits<float>::min()) {
    return {size, size};
  }
  // X becomes X (1.5 I - 0.5 X'X).
  gram.scale_values(-0.5F / max_eigenvalue);
  for (uint32_t index = 0; index < size; ++index) {
    gram(index, index) += 1.5F;
  }
  gram.scale_values(1 / std::sqrt(max_eigenvalue));
  return gram;
}

}  // namespace halograph
