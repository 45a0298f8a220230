#include "kernels/softmax.h"

#include <cmath>
#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/softmax.cc"
#include <hwy/foreach_target.h>
// Highway's per-target headers follow foreach_target.h.
#include <hwy/contrib/math/math-inl.h>

#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

// Smaller probabilities become 0, which keeps slow subnormal values out of the backward pass.
constexpr float kMinLogProbability = -40;

// Padding columns read as negative infinity.
HWY_INLINE FloatVector load_logits(const float* row, uint32_t column, uint32_t class_count) {
  return hn::IfThenElse(hn::FirstN(kFloats, HWY_MIN(class_count - column, kLaneCount)),
                        hn::LoadU(kFloats, row + column),
                        hn::Set(kFloats, -std::numeric_limits<float>::infinity()));
}

}  // namespace

void compute_row_losses(MatrixView logits, uint32_t class_count, const int32_t* classes,
                        const float* row_weights, float* losses) {
  for (uint32_t row = 0; row < logits.row_count; ++row) {
    float* values = logits.get_row(row);
    FloatVector maximum = load_logits(values, 0, class_count);
    for (uint32_t column = kLaneCount; column < class_count; column += kLaneCount) {
      maximum = hn::Max(maximum, load_logits(values, column, class_count));
    }
    maximum = hn::MaxOfLanes(kFloats, maximum);
    const float class_logit = values[classes[row]] - hn::GetLane(maximum);
    FloatVector sum = hn::Zero(kFloats);
    for (uint32_t column = 0; column < class_count; column += kLaneCount) {
      const FloatVector shifted = hn::Sub(load_logits(values, column, class_count), maximum);
      FloatVector exponential = hn::IfThenZeroElse(hn::Lt(shifted, hn::Set(kFloats, kMinLogProbability)),
                                                   hn::Exp(kFloats, shifted));
      exponential = hn::IfThenElse(hn::IsNaN(shifted), shifted, exponential);
      hn::StoreU(exponential, kFloats, values + column);
      sum = hn::Add(sum, exponential);
    }
    const float total = hn::GetLane(hn::SumOfLanes(kFloats, sum));
    const FloatVector scale = hn::Set(kFloats, row_weights[row] / total);
    for (uint32_t column = 0; column < class_count; column += kLaneCount) {
      hn::StoreU(hn::Mul(hn::LoadU(kFloats, values + column), scale), kFloats, values + column);
    }
    values[classes[row]] -= row_weights[row];
    losses[row] = std::log(total) - class_logit;
  }
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(compute_row_losses);

void compute_cross_entropy(const MatrixView& logits, uint32_t class_count, const int32_t* classes,
                           const float* row_weights, float* losses) {
  HALOGRAPH_DISPATCH(compute_row_losses)(logits, class_count, classes, row_weights, losses);
}

}  // namespace halograph
#endif
