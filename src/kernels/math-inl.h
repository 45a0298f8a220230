// Mathematical functions on vectors. Highway includes this file once per instruction set.
#if defined(HALOGRAPH_KERNELS_MATH_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef HALOGRAPH_KERNELS_MATH_INL_H
#undef HALOGRAPH_KERNELS_MATH_INL_H
#else
#define HALOGRAPH_KERNELS_MATH_INL_H
#endif

#include <numbers>

#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {

// Smaller probabilities become 0, which keeps slow subnormal values out of the backward pass.
constexpr float kMinLogProbability = -40;

// For arguments in [kMinLogProbability, 0], with a relative error below 1e-6. NaN gives NaN. It has half the
// instructions of hn::Exp, which covers the whole range.
HWY_INLINE FloatVector compute_exponential(FloatVector argument) {
  // Adding this constant rounds to an integer n, and leaves the biased exponent of 2^n in the lowest bits.
  const FloatVector rounding_offset = hn::Set(kFloats, 0x1.8p23F + 127);
  const FloatVector rounded =
      hn::MulAdd(argument, hn::Set(kFloats, std::numbers::log2e_v<float>), rounding_offset);
  const FloatVector remainder = hn::NegMulAdd(hn::Sub(rounded, rounding_offset),
                                              hn::Set(kFloats, std::numbers::ln2_v<float>), argument);
  FloatVector series = hn::Set(kFloats, 1.0F / 720);
  HALOGRAPH_UNROLL
  for (const float coefficient : {1.0F / 120, 1.0F / 24, 1.0F / 6, 0.5F, 1.0F, 1.0F}) {
    series = hn::MulAdd(series, remainder, hn::Set(kFloats, coefficient));
  }
  return hn::Mul(series, get_floats(hn::ShiftLeft<23>(get_bits(rounded))));
}

// exp(log_probability), or 0 below kMinLogProbability.
HWY_INLINE FloatVector compute_probability(FloatVector log_probability) {
  return hn::IfThenZeroElse(hn::Lt(log_probability, hn::Set(kFloats, kMinLogProbability)),
                            compute_exponential(log_probability));
}

// Unlike hn::Max, it returns NaN if either argument is NaN.
HWY_INLINE FloatVector compute_maximum_or_nan(FloatVector first, FloatVector second) {
  return hn::IfThenElse(hn::Or(hn::Gt(first, second), hn::IsNaN(first)), first, second);
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
