#include "exchange/drift_regression.h"

#include <cmath>

#include "kernels/rows.h"

namespace halograph {
namespace {

// The penalty, relative to the mean of the Gram matrix's diagonal.
constexpr float kRidge = 0.01F;
constexpr ElementType kFloat32 = ElementType::kFloat32;

PackedMatrix pack_matrix(const Matrix& matrix, LargeVector<uint32_t>& buffer) {
  const MatrixView& view = matrix.get_view();
  buffer.resize(get_packed_word_count(view.type, view.row_count, view.column_count));
  return pack_rows(view, buffer);
}

void scale_matrix(const MatrixView& matrix, float factor) {
  const std::vector<float> scales(matrix.row_count, factor);
  copy_rows(matrix, matrix, {.row_scales = scales.data()});
}

// Adds factors[i] * `row` to row i of `matrix`.
void add_outer_product(const std::vector<float>& factors, const std::vector<float>& row,
                       const MatrixView& matrix) {
  MatrixView repeated_row = view_matrix(row.data(), matrix.row_count, matrix.column_count);
  repeated_row.stride = 0;
  copy_rows(repeated_row, matrix, {.row_scales = factors.data(), .accumulate = true});
}

// Gauss-Jordan elimination in place. A positive definite matrix needs no pivoting.
void invert_matrix(const MatrixView& matrix) {
  std::vector<float> pivot_row(matrix.column_count);
  std::vector<float> factors(matrix.row_count);
  for (uint32_t pivot = 0; pivot < matrix.row_count; ++pivot) {
    const float inverse_pivot = 1 / matrix.get_row(pivot)[pivot];
    for (uint32_t row = 0; row < matrix.row_count; ++row) {
      factors[row] = -std::exchange(matrix.get_row(row)[pivot], 0) * inverse_pivot;
    }
    factors[pivot] = inverse_pivot;
    std::copy_n(matrix.get_row(pivot), matrix.column_count, pivot_row.begin());
    std::fill_n(matrix.get_row(pivot), matrix.column_count, 0);
    pivot_row[pivot] = 1;
    add_outer_product(factors, pivot_row, matrix);
  }
}

// Returns zeros if the rows do not vary, so that only their mean drift is predicted.
Matrix invert_regularized_gram(const PackedMatrix& centered_rows) {
  const uint32_t width = centered_rows.column_count;
  Matrix matrix(kFloat32, width, width);
  const MatrixView gram = matrix.get_view();
  fill_with_zeros(gram);
  add_transposed_product(centered_rows, centered_rows, gram);
  float penalty = 0;
  for (uint32_t column = 0; column < width; ++column) {
    penalty += gram.get_row(column)[column] * (kRidge / width);
  }
  if (!(penalty > 1e-30F && std::isfinite(penalty))) {
    fill_with_zeros(gram);
    return matrix;
  }
  for (uint32_t column = 0; column < width; ++column) {
    gram.get_row(column)[column] += penalty;
  }
  invert_matrix(gram);
  return matrix;
}

}  // namespace

RowSample::RowSample(const MatrixView& rows, const RowSample* instrument)
    : rows_(rows.type, rows.row_count, rows.column_count),
      means_(rows.column_count),
      centered_rows_(kFloat32, rows.row_count, rows.column_count),
      projection_(kFloat32, rows.row_count, rows.column_count),
      negated_self_coefficients_(kFloat32, rows.column_count, rows.column_count) {
  copy_rows(rows, rows_.get_view());
  const MatrixView centered = centered_rows_.get_view();
  copy_rows(rows, centered);
  add_column_sums(centered, means_.data());
  for (float& mean : means_) {
    mean /= rows.row_count;
  }
  add_outer_product(std::vector<float>(rows.row_count, -1), means_, centered);
  packed_centered_rows_ = pack_matrix(centered_rows_, centered_buffer_);

  const Matrix inverse =
      invert_regularized_gram(instrument ? instrument->packed_centered_rows_ : packed_centered_rows_);
  PackedWeights packed_inverse(kFloat32, rows.column_count, rows.column_count);
  packed_inverse.assign_values(inverse.get_view().get_row(0), inverse.get_view().stride, 1);
  multiply_rows(instrument ? instrument->centered_rows_.get_view() : centered, packed_inverse,
                projection_.get_view());
  packed_projection_ = pack_matrix(projection_, projection_buffer_);

  fill_with_zeros(negated_self_coefficients_.get_view());
  add_transposed_product(packed_projection_, packed_centered_rows_, negated_self_coefficients_.get_view());
  scale_matrix(negated_self_coefficients_.get_view(), -1);
}

void RowSample::fit_drift(const RowSample& later, float gain, const MatrixView& transition,
                          float* bias) const {
  copy_rows(negated_self_coefficients_.get_view(), transition);
  add_transposed_product(packed_projection_, later.packed_centered_rows_, transition);
  scale_matrix(transition, gain);
  std::vector<float> negated_means(means_.size());
  for (size_t column = 0; column < means_.size(); ++column) {
    bias[column] = gain * (later.means_[column] - means_[column]);
    negated_means[column] = -means_[column];
  }
  MatrixView repeated_bias = view_matrix(bias, transition.row_count, transition.column_count);
  repeated_bias.stride = 0;
  copy_rows(transition, repeated_bias, {.row_scales = negated_means.data(), .accumulate = true});
}

}  // namespace halograph
