#include "kernels/normalization.h"

#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/normalization.cc"
#include <hwy/foreach_target.h>

#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

constexpr float kVarianceEpsilon = 1e-5F;

// Every lane has the mean of get_values(column) over the row. Padding columns must give zero.
template <typename GetValues>
HWY_INLINE FloatVector compute_mean(uint32_t width, const GetValues& get_values) {
  FloatVector sum = hn::Zero(kFloats);
  for (uint32_t column = 0; column < width; column += kLaneCount) {
    sum = hn::Add(sum, get_values(column));
  }
  return hn::Mul(hn::SumOfLanes(kFloats, sum), hn::Set(kFloats, 1 / static_cast<float>(width)));
}

HWY_INLINE FloatVector zero_padding(FloatVector values, uint32_t column, uint32_t width) {
  return hn::IfThenElseZero(hn::FirstN(kFloats, HWY_MIN(width - column, kLaneCount)), values);
}

}  // namespace

// Each stage covers all rows, so that their latencies overlap.
void standardize_rows(MatrixView rows, uint32_t width, float* inverse_deviations) {
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    float* values = rows.get_row(row);
    const FloatVector mean = compute_mean(
        width, [&](uint32_t column) HALOGRAPH_INLINE { return hn::LoadU(kFloats, values + column); });
    inverse_deviations[row] = hn::GetLane(compute_mean(width, [&](uint32_t column) HALOGRAPH_INLINE {
      const FloatVector centered =
          zero_padding(hn::Sub(hn::LoadU(kFloats, values + column), mean), column, width);
      hn::StoreU(centered, kFloats, values + column);
      return hn::Mul(centered, centered);
    }));
  }
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    float* values = rows.get_row(row);
    inverse_deviations[row] = 1 / std::sqrt(inverse_deviations[row] + kVarianceEpsilon);
    const FloatVector scale = hn::Set(kFloats, inverse_deviations[row]);
    for (uint32_t column = 0; column < width; column += kLaneCount) {
      hn::StoreU(hn::Mul(hn::LoadU(kFloats, values + column), scale), kFloats, values + column);
    }
  }
}

void project_gradient(MatrixView normalized, uint32_t width, const float* inverse_deviations,
                      MatrixView gradient) {
  for (uint32_t row = 0; row < gradient.row_count; ++row) {
    const auto load_output = [&](uint32_t column) HALOGRAPH_INLINE {
      return hn::LoadU(kFloats, normalized.get_row(row) + column);
    };
    const auto load_gradient = [&](uint32_t column) HALOGRAPH_INLINE {
      return hn::LoadU(kFloats, gradient.get_row(row) + column);
    };
    const FloatVector mean = compute_mean(width, load_gradient);
    const FloatVector covariance = compute_mean(width, [&](uint32_t column) HALOGRAPH_INLINE {
      return hn::Mul(load_output(column), load_gradient(column));
    });
    const FloatVector scale = hn::Set(kFloats, inverse_deviations[row]);
    for (uint32_t column = 0; column < width; column += kLaneCount) {
      const FloatVector projected =
          hn::NegMulAdd(load_output(column), covariance, hn::Sub(load_gradient(column), mean));
      hn::StoreU(zero_padding(hn::Mul(projected, scale), column, width), kFloats,
                 gradient.get_row(row) + column);
    }
  }
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(standardize_rows);
HWY_EXPORT(project_gradient);

void normalize_rows(const MatrixView& rows, uint32_t width, float* inverse_deviations) {
  HALOGRAPH_DISPATCH(standardize_rows)(rows, width, inverse_deviations);
}

void apply_normalization_derivative(const MatrixView& normalized, uint32_t width,
                                    const float* inverse_deviations, const MatrixView& gradient) {
  HALOGRAPH_DISPATCH(project_gradient)(normalized, width, inverse_deviations, gradient);
}

}  // namespace halograph
#endif
