#include "exchange/drift_regression.h"

#include <cmath>

#include "kernels/rows.h"

namespace halograph {
namespace {

// The penalty, relative to the mean of the Gram matrix's diagonal.
constexpr float kRidge = 0.01F;
constexpr ElementType kFloat32 = ElementType::kFloat32;

// A matrix of the same shape as `shape`, each of whose rows is `row`.
MatrixView repeat_row(const float* row, const MatrixView& shape) {
  MatrixView view = view_matrix(row, shape.row_count, shape.column_count);
  view.stride = 0;
  return view;
}

}  // namespace

DriftRegression::Operand::Operand(uint32_t row_count, uint32_t width)
    : values(kFloat32, row_count, width), buffer(get_packed_word_count(kFloat32, row_count, width)) {}

DriftRegression::DriftRegression(size_t sample_count, uint32_t row_count, uint32_t width)
    : centered_target_(row_count, width),
      gains_(width),
      gram_(kFloat32, width, width),
      inverse_gram_(kFloat32, width, width),
      pivot_row_(width),
      row_factors_(width) {
  for (size_t index = 0; index < sample_count; ++index) {
    samples_.push_back({Matrix(ElementType::kBfloat16, row_count, width), std::vector<float>(width),
                        Operand(row_count, width), Matrix(kFloat32, width, width)});
  }
}

// Gauss-Jordan elimination in place. A positive definite matrix needs no pivoting.
void DriftRegression::invert_matrix(const MatrixView& matrix) {
  for (uint32_t pivot = 0; pivot < matrix.row_count; ++pivot) {
    const float inverse_pivot = 1 / matrix.get_row(pivot)[pivot];
    for (uint32_t row = 0; row < matrix.row_count; ++row) {
      row_factors_[row] = -std::exchange(matrix.get_row(row)[pivot], 0) * inverse_pivot;
    }
    row_factors_[pivot] = inverse_pivot;
    std::copy_n(matrix.get_row(pivot), matrix.column_count, pivot_row_.begin());
    std::fill_n(matrix.get_row(pivot), matrix.column_count, 0);
    pivot_row_[pivot] = 1;
    copy_rows(repeat_row(pivot_row_.data(), matrix), matrix,
              {.row_scales = row_factors_.data(), .accumulate = true});
  }
}

// Gives zeros if the rows do not vary, so that only their mean drift is predicted.
void DriftRegression::invert_regularized_gram() {
  const MatrixView gram = gram_.get_view();
  fill_with_zeros(gram);
  add_transposed_product(centered_target_.packed, centered_target_.packed, gram);
  float penalty = 0;
  for (uint32_t column = 0; column < gram.column_count; ++column) {
    penalty += gram.get_row(column)[column] * (kRidge / gram.column_count);
  }
  if (penalty > 1e-30F && std::isfinite(penalty)) {
    for (uint32_t column = 0; column < gram.column_count; ++column) {
      gram.get_row(column)[column] += penalty;
    }
    invert_matrix(gram);
  } else {
    fill_with_zeros(gram);
  }
  inverse_gram_.assign_values(gram.get_row(0), gram.stride, 1);
}

void DriftRegression::set_sample(size_t sample_index, const MatrixView& rows) {
  target_index_ = sample_index;
  Sample& sample = samples_[sample_index];
  const MatrixView centered = centered_target_.values.get_view();
  copy_rows(rows, sample.rows.get_view());
  copy_rows(rows, centered);
  std::ranges::fill(sample.negated_means, 0);
  add_column_sums(centered, sample.negated_means.data());
  for (float& mean : sample.negated_means) {
    mean /= -static_cast<float>(rows.row_count);
  }
  copy_rows(repeat_row(sample.negated_means.data(), centered), centered, {.accumulate = true});
  centered_target_.pack_values();

  invert_regularized_gram();
  multiply_rows(centered, inverse_gram_, sample.projection.values.get_view());
  sample.projection.pack_values();

  const MatrixView coefficients = sample.negated_self_coefficients.get_view();
  fill_with_zeros(coefficients);
  add_transposed_product(sample.projection.packed, centered_target_.packed, coefficients);
  std::ranges::fill(row_factors_, -1);
  copy_rows(coefficients, coefficients, {.row_scales = row_factors_.data()});
}

void DriftRegression::fit_drift(size_t sample_index, const MatrixView& transition, float* bias) const {
  const Sample& sample = samples_[sample_index];
  copy_rows(sample.negated_self_coefficients.get_view(), transition);
  add_transposed_product(sample.projection.packed, centered_target_.packed, transition);
  copy_rows(transition, transition, {.row_scales = gains_.data()});
  for (size_t column = 0; column < gains_.size(); ++column) {
    bias[column] =
        gains_[column] * (sample.negated_means[column] - samples_[target_index_].negated_means[column]);
  }
  copy_rows(transition, repeat_row(bias, transition),
            {.row_scales = sample.negated_means.data(), .accumulate = true});
}

}  // namespace halograph
