// Small dense matrices. Every result is bit-identical on every instruction set and for every thread count.
#pragma once

#include <cstdint>
#include <vector>

#include "common/parallel.h"
#include "kernels/matrix.h"
#include "kernels/reproducible_product.h"

namespace halograph {

class DenseMatrix {
 public:
  // Filled with zeros.
  DenseMatrix(uint32_t row_count, uint32_t column_count)
      : row_count_(row_count),
        column_count_(column_count),
        stride_(pad_column_count(column_count)),
        values_(size_t{row_count} * stride_) {}

  uint32_t get_row_count() const { return row_count_; }
  uint32_t get_column_count() const { return column_count_; }
  float& operator()(size_t row, size_t column) { return values_[row * stride_ + column]; }
  float operator()(size_t row, size_t column) const { return values_[row * stride_ + column]; }

  MatrixView get_view() const { return view_matrix(values_.data(), row_count_, stride_); }
  StridedMatrix get_strided_view() const { return {values_.data(), stride_, 1}; }
  StridedMatrix get_transposed_view() const { return {values_.data(), 1, stride_}; }

  float get_max_magnitude() const;
  void scale_values(float factor);

 private:
  uint32_t row_count_;
  uint32_t column_count_;
  uint32_t stride_;
  std::vector<float> values_;
};

// add_reproducible_product on the threads of `pool`.
void add_matrix_product(const StridedMatrix& left, const MatrixView& right, const MatrixView& sums,
                        ThreadPool& pool);

DenseMatrix multiply_matrices(const DenseMatrix& left, const DenseMatrix& right, ThreadPool& pool);

// transpose(left) * right
DenseMatrix multiply_transposed(const DenseMatrix& left, const DenseMatrix& right, ThreadPool& pool);

// The inverse of a symmetric matrix whose eigenvalues are at least `min_eigenvalue`, which is positive.
DenseMatrix invert_positive_definite(const DenseMatrix& matrix, float min_eigenvalue, ThreadPool& pool);

// For gram = X'X, the matrix Q such that XQ has the singular vectors of X and a largest singular value near
// 1. One Newton-Schulz iteration multiplies the small singular values by 1.5.
DenseMatrix compute_spectral_normalizer(DenseMatrix gram, ThreadPool& pool);

}  // namespace halograph
