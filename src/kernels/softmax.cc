#include "kernels/softmax.h"

#include <algorithm>
#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/softmax.cc"
#include <hwy/foreach_target.h>
// Highway's per-target headers follow foreach_target.h.
#include <hwy/contrib/math/math-inl.h>

#include "kernels/math-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

// Padding columns read as negative infinity.
HWY_INLINE FloatVector load_logits(const float* row, uint32_t column, uint32_t class_count) {
  return hn::IfThenElse(hn::FirstN(kFloats, HWY_MIN(class_count - column, kLaneCount)),
                        hn::LoadU(kFloats, row + column),
                        hn::Set(kFloats, -std::numeric_limits<float>::infinity()));
}

// Every lane has the row's maximum.
HWY_INLINE FloatVector find_maximum(const float* row, uint32_t class_count) {
  FloatVector maximum = load_logits(row, 0, class_count);
  for (uint32_t column = kLaneCount; column < class_count; column += kLaneCount) {
    maximum = hn::Max(maximum, load_logits(row, column, class_count));
  }
  return hn::MaxOfLanes(kFloats, maximum);
}

// Replaces each logit with exp(logit - maximum) and returns their sum.
HWY_INLINE float exponentiate_row(float* row, uint32_t class_count, float maximum) {
  FloatVector sum = hn::Zero(kFloats);
  for (uint32_t column = 0; column < class_count; column += kLaneCount) {
    const FloatVector shifted = hn::Sub(load_logits(row, column, class_count), hn::Set(kFloats, maximum));
    const FloatVector exponential = compute_probability(shifted);
    hn::StoreU(exponential, kFloats, row + column);
    sum = hn::Add(sum, exponential);
  }
  return hn::GetLane(hn::SumOfLanes(kFloats, sum));
}

// Processes at most kLaneCount rows. Each stage covers all of them, so that their latencies overlap.
HWY_INLINE void compute_group_losses(MatrixView logits, uint32_t class_count, const int32_t* classes,
                                     const float* row_weights, float* losses) {
  float maxima[kLaneCount];
  float totals[kLaneCount];
  float logarithms[kLaneCount];
  hn::StoreU(hn::Set(kFloats, 1), kFloats, totals);
  for (uint32_t row = 0; row < logits.row_count; ++row) {
    maxima[row] = hn::GetLane(find_maximum(logits.get_row(row), class_count));
    losses[row] = maxima[row] - logits.get_row(row)[classes[row]];
  }
  for (uint32_t row = 0; row < logits.row_count; ++row) {
    totals[row] = exponentiate_row(logits.get_row(row), class_count, maxima[row]);
  }
  const FloatVector total = hn::LoadU(kFloats, totals);
  hn::StoreU(hn::IfThenElse(hn::IsNaN(total), total, hn::Log(kFloats, total)), kFloats, logarithms);
  for (uint32_t row = 0; row < logits.row_count; ++row) {
    float* values = logits.get_row(row);
    const FloatVector scale = hn::Set(kFloats, row_weights[row] / totals[row]);
    for (uint32_t column = 0; column < class_count; column += kLaneCount) {
      hn::StoreU(hn::Mul(hn::LoadU(kFloats, values + column), scale), kFloats, values + column);
    }
    values[classes[row]] -= row_weights[row];
    losses[row] += logarithms[row];
  }
}

}  // namespace

void compute_row_losses(const MatrixView& logits, uint32_t class_count, const int32_t* classes,
                        const float* row_weights, float* losses) {
  for (uint32_t row = 0; row < logits.row_count; row += kLaneCount) {
    compute_group_losses(logits.get_rows({row, std::min(row + kLaneCount, logits.row_count)}), class_count,
                         classes + row, row_weights + row, losses + row);
  }
}

void find_row_maxima(MatrixView logits, uint32_t class_count, int32_t* classes) {
  for (uint32_t row = 0; row < logits.row_count; ++row) {
    const float* values = logits.get_row(row);
    const FloatVector maximum = find_maximum(values, class_count);
    intptr_t first_match = 0;
    for (uint32_t group = divide_rounding_up(class_count, kLaneCount); group > 0; --group) {
      const uint32_t column = (group - 1) * kLaneCount;
      const intptr_t lane =
          hn::FindFirstTrue(kFloats, hn::Eq(load_logits(values, column, class_count), maximum));
      first_match = lane >= 0 ? column + lane : first_match;
    }
    classes[row] = static_cast<int32_t>(first_match);
  }
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(compute_row_losses);
HWY_EXPORT(find_row_maxima);

void predict_classes(const MatrixView& logits, uint32_t class_count, int32_t* classes) {
  HALOGRAPH_DISPATCH(find_row_maxima)(logits, class_count, classes);
}

void compute_cross_entropy(const MatrixView& logits, uint32_t class_count, const int32_t* classes,
                           const float* row_weights, float* losses) {
  HALOGRAPH_DISPATCH(compute_row_losses)(logits, class_count, classes, row_weights, losses);
}

}  // namespace halograph
#endif
