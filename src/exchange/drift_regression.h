// Ridge regression of how a sample of rows has moved, on the values that the rows had before.
#pragma once

#include <cstdint>
#include <vector>

#include "common/large_vector.h"
#include "kernels/gemm.h"
#include "kernels/matrix.h"

namespace halograph {

// The sampled rows of one step, in the forms that a regression reads. It is the regression's target in that
// step and its input in the following ones, so the normal equations are solved once per step, not per age.
class RowSample {
 public:
  // `rows` is bf16.
  explicit RowSample(const MatrixView& rows, const RowSample* instrument = nullptr);

  const MatrixView& get_rows() const { return rows_.get_view(); }

  // Writes the affine map from a row of this sample to its drift until `later`, multiplied by `gain`.
  // `transition` is square, and `bias` has as many values as it has columns.
  void fit_drift(const RowSample& later, float gain, const MatrixView& transition, float* bias) const;

 private:
  Matrix rows_;
  std::vector<float> means_;
  Matrix centered_rows_;
  LargeVector<uint32_t> centered_buffer_;
  PackedMatrix packed_centered_rows_;
  // The centered rows times the inverse of their regularized Gram matrix.
  Matrix projection_;
  LargeVector<uint32_t> projection_buffer_;
  PackedMatrix packed_projection_;
  // The negated coefficients of the regression of the sample on itself.
  Matrix negated_self_coefficients_;
};

}  // namespace halograph
