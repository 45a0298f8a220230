#include "exchange/drift_regression.h"

#include <cmath>

#include "common/arithmetic.h"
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

constexpr uint32_t kBlockSize = PackedMatrix::kPanelWidth;

// Calls body(block) in parallel for blocks of kBlockSize that cover [0, row_count).
template <typename Body>
void run_row_blocks(uint32_t row_count, ThreadPool& pool, const Body& body) {
  pool.run_tasks(divide_rounding_up(row_count, kBlockSize), [&](size_t index, int /*thread_index*/) {
    body(get_tile_rows({0, row_count}, kBlockSize, index));
  });
}

// product = transpose(left) * right, with its rows multiplied by `row_scales` unless that is null.
void multiply_transposed(const PackedMatrix& left, const PackedMatrix& right, const float* row_scales,
                         const MatrixView& product, ThreadPool& pool) {
  run_row_blocks(product.row_count, pool, [&](RowRange block) {
    PackedMatrix panel = left;
    panel.words += left.get_column_offset(block.begin);
    panel.column_count = block.get_row_count();
    const MatrixView rows = product.get_rows(block);
    fill_with_zeros(rows);
    add_transposed_product(panel, right, rows);
    if (row_scales != nullptr) {
      copy_rows(rows, rows, {.row_scales = row_scales + block.begin});
    }
  });
}

}  // namespace

DriftRegression::Operand::Operand(uint32_t row_count, uint32_t width)
    : values(kFloat32, row_count, width), buffer(get_packed_word_count(kFloat32, row_count, width)) {}

DriftRegression::DriftRegression(size_t sample_count, uint32_t row_count, uint32_t width, ThreadPool& pool)
    : pool_(pool),
      centered_target_(row_count, width),
      gains_(width),
      minus_ones_(width, -1),
      gram_(kFloat32, width, width),
      inverse_gram_(kFloat32, width, width),
      pivot_row_(width),
      row_factors_(width),
      pivot_block_(kFloat32, kBlockSize, kBlockSize),
      block_factors_(kFloat32, width, kBlockSize) {
  for (size_t index = 0; index < sample_count; ++index) {
    samples_.push_back({Matrix(ElementType::kBfloat16, row_count, width), std::vector<float>(width),
                        Operand(row_count, width), Matrix(kFloat32, width, width)});
  }
}

// Gauss-Jordan elimination in place. A positive definite matrix needs no pivoting.
void DriftRegression::invert_block(const MatrixView& matrix) {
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

// The same with square blocks as elements, which turns nearly all of the work into parallel matrix products.
void DriftRegression::invert_matrix(const MatrixView& matrix) {
  for (uint32_t begin = 0; begin < matrix.row_count; begin += kBlockSize) {
    const uint32_t size = std::min(kBlockSize, matrix.row_count - begin);
    const MatrixView pivot_rows = matrix.get_rows({begin, begin + size});
    const MatrixView pivot = pivot_rows.get_columns(begin, size);
    const MatrixView inverse_pivot = pivot_block_.get_rows({0, size}).get_columns(0, size);
    copy_rows(pivot, inverse_pivot);
    invert_block(inverse_pivot);
    PackedWeights packed_inverse(kFloat32, size, size);
    packed_inverse.assign_values(inverse_pivot.get_row(0), inverse_pivot.stride, 1);
    fill_with_zeros(pivot);
    for (uint32_t row = 0; row < size; ++row) {
      pivot.get_row(row)[row] = 1;
    }
    PackedWeights packed_pivot_rows(kFloat32, size, matrix.column_count);
    packed_pivot_rows.assign_values(pivot_rows.get_row(0), pivot_rows.stride, 1);
    run_row_blocks(matrix.row_count, pool_, [&](RowRange block) {
      const MatrixView rows = matrix.get_rows(block);
      if (block.begin == begin) {
        multiply_rows(inverse_pivot, packed_pivot_rows, rows);
        return;
      }
      const MatrixView factors = block_factors_.get_rows(block).get_columns(0, size);
      multiply_rows(rows.get_columns(begin, size), packed_inverse, factors);
      copy_rows(factors, factors, {.row_scales = minus_ones_.data()});
      fill_with_zeros(rows.get_columns(begin, size));
      multiply_rows(factors, packed_pivot_rows, rows, {.accumulate = true});
    });
  }
}

// Gives zeros if the rows do not vary, so that only their mean drift is predicted.
void DriftRegression::invert_regularized_gram() {
  const MatrixView gram = gram_.get_view();
  multiply_transposed(centered_target_.packed, centered_target_.packed, nullptr, gram, pool_);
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
  run_row_blocks(centered.row_count, pool_, [&](RowRange block) {
    multiply_rows(centered.get_rows(block), inverse_gram_, sample.projection.values.get_rows(block));
  });
  sample.projection.pack_values();
  multiply_transposed(sample.projection.packed, centered_target_.packed, minus_ones_.data(),
                      sample.negated_self_coefficients.get_view(), pool_);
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
