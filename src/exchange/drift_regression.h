// Ridge regression of how a sample of rows has moved, on the values that the rows had before.
#pragma once

#include <cstdint>
#include <vector>

#include "common/large_vector.h"
#include "common/parallel.h"
#include "kernels/gemm.h"
#include "kernels/matrix.h"

namespace halograph {

// Holds the values of the same rows at several steps. A sample is the regression's target in its own step
// and its input in the following ones, so the normal equations are solved once per step, not once per age.
class DriftRegression {
 public:
  // `width` is padded. `pool` must outlive the regression, whose results do not depend on its thread count.
  DriftRegression(size_t sample_count, uint32_t row_count, uint32_t width, ThreadPool& pool);

  // Replaces a sample with the bf16 `rows`, and makes it the target.
  void set_sample(size_t sample_index, const MatrixView& rows);

  const MatrixView& get_sample_rows(size_t sample_index) const {
    return samples_[sample_index].rows.get_view();
  }

  // Multiplies every later fit.
  void set_gain(float gain) { std::ranges::fill(gains_, gain); }

  // Writes the affine map from a row of a sample to its drift until the target. `transition` is square, and
  // `bias` has as many values as it has columns. Thread-safe.
  void fit_drift(size_t sample_index, const MatrixView& transition, float* bias) const;

 private:
  // An fp32 operand of add_transposed_product.
  struct Operand {
    Operand(uint32_t row_count, uint32_t width);
    void pack_values() { packed = pack_rows(values.get_view(), buffer); }

    Matrix values;
    LargeVector<uint32_t> buffer;
    PackedMatrix packed;
  };

  struct Sample {
    Matrix rows;
    std::vector<float> negated_means;
    // The centered rows times the inverse of their regularized Gram matrix.
    Operand projection;
    // The negated coefficients of the regression of the sample on itself.
    Matrix negated_self_coefficients;
  };

  void invert_regularized_gram();
  void invert_matrix(const MatrixView& matrix);
  void invert_block(const MatrixView& matrix);

  ThreadPool& pool_;
  std::vector<Sample> samples_;
  size_t target_index_ = 0;
  Operand centered_target_;
  std::vector<float> gains_;  // one per column, all equal
  std::vector<float> minus_ones_;

  // Scratch space.
  Matrix gram_;
  PackedWeights inverse_gram_;
  std::vector<float> pivot_row_;
  std::vector<float> row_factors_;
  Matrix pivot_block_;
  Matrix block_factors_;
};

}  // namespace halograph
