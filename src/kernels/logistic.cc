#include "kernels/logistic.h"

#include <array>
#include <numeric>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/logistic.cc"
#include <hwy/foreach_target.h>
// Highway's per-target headers follow foreach_target.h.
#include <hwy/contrib/math/math-inl.h>

#include "kernels/math-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {

// With softplus(x) = log(1 + exp(x)), the loss is  positive * softplus(-x) + negative * softplus(x).
void compute_logistic_losses(MatrixView logits, MatrixView targets, const float* positive_weights,
                             float scale, float* losses) {
  const FloatVector zero = hn::Zero(kFloats);
  const FloatVector one = hn::Set(kFloats, 1);
  for (uint32_t row = 0; row < logits.row_count; ++row) {
    // By column modulo kColumnAlignment, which is the same order on every instruction set.
    std::array<float, kColumnAlignment> sums = {};
    for (uint32_t column = 0; column < logits.column_count; column += kLaneCount) {
      const FloatVector logit = hn::LoadU(kFloats, logits.get_row(row) + column);
      const FloatVector target = hn::LoadU(kFloats, targets.get_row(row) + column);
      const FloatVector positive = hn::Mul(target, hn::LoadU(kFloats, positive_weights + column));
      const FloatVector negative = hn::Sub(one, target);
      // The weights of the outcomes that the logit's sign predicts and does not predict.
      const auto is_positive = hn::Gt(logit, zero);
      const FloatVector predicted = hn::IfThenElse(is_positive, positive, negative);
      const FloatVector other = hn::IfThenElse(is_positive, negative, positive);
      const FloatVector odds = compute_probability(hn::Neg(hn::Abs(logit)));
      const FloatVector loss =
          hn::MulAdd(hn::Add(positive, negative), hn::Log1p(kFloats, odds), hn::Mul(other, hn::Abs(logit)));
      const FloatVector slope = hn::Div(hn::NegMulAdd(predicted, odds, other), hn::Add(one, odds));
      const FloatVector gradient =
          hn::Mul(hn::IfThenElse(is_positive, slope, hn::Neg(slope)), hn::Set(kFloats, scale));
      float* sum = &sums[column % kColumnAlignment];
      hn::StoreU(hn::Add(hn::LoadU(kFloats, sum), hn::IfThenZeroElse(hn::IsNaN(target), loss)), kFloats, sum);
      hn::StoreU(hn::IfThenZeroElse(hn::IsNaN(target), gradient), kFloats, logits.get_row(row) + column);
    }
    losses[row] = std::reduce(sums.begin(), sums.end());
  }
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(compute_logistic_losses);

void compute_binary_cross_entropy(const MatrixView& logits, const MatrixView& targets,
                                  const float* positive_weights, float scale, float* losses) {
  HALOGRAPH_DISPATCH(compute_logistic_losses)(logits, targets, positive_weights, scale, losses);
}

}  // namespace halograph
#endif
