#include "program/element_functions.h"

#include <cmath>
#include <limits>
#include <numbers>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "program/element_functions.cc"
#include <hwy/foreach_target.h>

#include "kernels/math-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

HWY_INLINE FloatVector broadcast_value(float value) { return hn::Set(kFloats, value); }

// A result that would be subnormal is 0.
HWY_INLINE FloatVector compute_unbounded_exponential(FloatVector argument) {
  const FloatVector result =
      hn::IfThenZeroElse(hn::Lt(argument, broadcast_value(-87)), compute_exponential(argument));
  return hn::IfThenElse(hn::Gt(argument, broadcast_value(88.37F)),
                        broadcast_value(std::numeric_limits<float>::infinity()), result);
}

HWY_INLINE FloatVector compute_sigmoid(FloatVector argument) {
  return hn::Div(broadcast_value(1),
                 hn::Add(broadcast_value(1), compute_unbounded_exponential(hn::Neg(argument))));
}

// Near 0, the Taylor series avoids the cancellation in 2 * sigmoid(2x) - 1.
HWY_INLINE FloatVector compute_tanh(FloatVector argument) {
  const FloatVector square = hn::Mul(argument, argument);
  FloatVector series = broadcast_value(-17.0F / 315);
  HALOGRAPH_UNROLL
  for (const float coefficient : {2.0F / 15, -1.0F / 3, 1.0F}) {
    series = hn::MulAdd(series, square, broadcast_value(coefficient));
  }
  return hn::IfThenElse(
      hn::Lt(square, broadcast_value(0.04F)), hn::Mul(series, argument),
      hn::MulSub(compute_sigmoid(hn::Add(argument, argument)), broadcast_value(2), broadcast_value(1)));
}

struct NormalDistribution {
  FloatVector density;
  FloatVector cumulative;
};

// Formula 26.2.17 of Abramowitz and Stegun, whose absolute error is below 7.5e-8.
HWY_INLINE NormalDistribution compute_normal_distribution(FloatVector argument) {
  const FloatVector density =
      hn::Mul(compute_probability(hn::Mul(hn::Mul(argument, argument), broadcast_value(-0.5F))),
              broadcast_value(std::numbers::inv_sqrtpi_v<float> / std::numbers::sqrt2_v<float>));
  const FloatVector ratio = hn::Div(
      broadcast_value(1), hn::MulAdd(hn::Abs(argument), broadcast_value(0.2316419F), broadcast_value(1)));
  FloatVector series = broadcast_value(1.330274429F);
  HALOGRAPH_UNROLL
  for (const float coefficient : {-1.821255978F, 1.781477937F, -0.356563782F, 0.319381530F}) {
    series = hn::MulAdd(series, ratio, broadcast_value(coefficient));
  }
  const FloatVector tail = hn::Mul(hn::Mul(series, ratio), density);
  return {density,
          hn::IfThenElse(hn::Lt(argument, hn::Zero(kFloats)), tail, hn::Sub(broadcast_value(1), tail))};
}

template <typename Function, typename... Pointers>
HWY_INLINE void map_whole_vectors(size_t count, float* output, Function function, Pointers... inputs) {
  for (size_t index = 0; index < count; index += kLaneCount) {
    hn::StoreU(function(hn::LoadU(kFloats, inputs + index)...), kFloats, output + index);
  }
}

template <typename Function, typename... Views>
HWY_INLINE void map_row_group(RowRange rows, uint32_t width, MatrixView output, Function function,
                              Views... inputs) {
  if (width == output.stride && ((inputs.matrix.stride == width && inputs.indices == nullptr) && ...)) {
    return map_whole_vectors(size_t{rows.get_row_count()} * width, output.get_row(rows.begin), function,
                             inputs.get_row(rows.begin)...);
  }
  const uint32_t whole_width = width / kLaneCount * kLaneCount;
  for (uint32_t row = rows.begin; row < rows.end && whole_width > 0; ++row) {
    map_whole_vectors(whole_width, output.get_row(row), function, inputs.get_row(row)...);
  }
  for (uint32_t column = whole_width; column < output.column_count; column += kLaneCount) {
    const FloatMask is_used = hn::FirstN(kFloats, width - HWY_MIN(width, column));
    for (uint32_t row = rows.begin; row < rows.end; ++row) {
      hn::StoreU(hn::IfThenElseZero(is_used, function(hn::LoadU(kFloats, inputs.get_row(row) + column)...)),
                 kFloats, output.get_row(row) + column);
    }
  }
}

template <typename Function, typename... Views>
HWY_NOINLINE void map_vectors(uint32_t width, MatrixView output, Function function, Views... inputs) {
  constexpr uint32_t kGroupRowCount = 32;
  for (uint32_t row = 0; row < output.row_count; row += kGroupRowCount) {
    const RowRange rows = {row, HWY_MIN(row + kGroupRowCount, output.row_count)};
    get_prefetch_queue().prefetch_lines(size_t{2} * rows.get_row_count() * output.column_count / kLaneCount);
    map_row_group(rows, width, output, function, inputs...);
  }
}

template <typename Function>
void map_scalars(uint32_t width, MatrixView output, IndexedRows input, Function function) {
  for (uint32_t row = 0; row < output.row_count; ++row) {
    for (uint32_t column = 0; column < width; ++column) {
      output.get_row(row)[column] = function(input.get_row(row)[column]);
    }
    std::fill(output.get_row(row) + width, output.get_row(row) + output.column_count, 0);
  }
}

}  // namespace

void map_elements(program::Opcode opcode, std::span<const IndexedRows> inputs, float parameter,
                  uint32_t width, MatrixView output) {
  using enum program::Opcode;
  using Vector = FloatVector;
  const auto map_unary = [&](auto body) { map_vectors(width, output, body, inputs[0]); };
  const auto map_binary = [&](auto body) { map_vectors(width, output, body, inputs[0], inputs[1]); };
  const auto apply_slope = [parameter](Vector a, Vector b) HALOGRAPH_INLINE {
    return hn::IfThenElse(is_positive_or_nan(a), b,
                          parameter == 0 ? hn::Zero(kFloats) : hn::Mul(b, broadcast_value(parameter)));
  };
  switch (opcode) {
    case kAdd:
      return map_binary([](Vector a, Vector b) HALOGRAPH_INLINE { return hn::Add(a, b); });
    case kSubtract:
      return map_binary([](Vector a, Vector b) HALOGRAPH_INLINE { return hn::Sub(a, b); });
    case kMultiply:
      return map_binary([](Vector a, Vector b) HALOGRAPH_INLINE { return hn::Mul(a, b); });
    case kDivide:
      return map_binary([](Vector a, Vector b) HALOGRAPH_INLINE { return hn::Div(a, b); });
    case kMaximum:
      return map_binary([](Vector a, Vector b) HALOGRAPH_INLINE { return compute_maximum_or_nan(a, b); });
    case kGreater:
      return map_binary([](Vector a, Vector b) HALOGRAPH_INLINE {
        return hn::IfThenElseZero(hn::Gt(a, b), broadcast_value(1));
      });
    case kEqual:
      return map_binary([](Vector a, Vector b) HALOGRAPH_INLINE {
        return hn::IfThenElseZero(hn::Eq(a, b), broadcast_value(1));
      });
    case kSelect:
      return map_vectors(
          width, output,
          [](Vector a, Vector b, Vector c)
              HALOGRAPH_INLINE { return hn::IfThenElse(hn::Eq(a, hn::Zero(kFloats)), c, b); },
          inputs[0], inputs[1], inputs[2]);
    case kExp:
      return map_unary([](Vector a) HALOGRAPH_INLINE { return compute_unbounded_exponential(a); });
    case kLog:
      return map_scalars(width, output, inputs[0], [](float a) { return std::log(a); });
    case kSqrt:
      return map_unary([](Vector a) HALOGRAPH_INLINE { return hn::Sqrt(a); });
    case kTruncate:
      return map_unary([](Vector a) HALOGRAPH_INLINE { return hn::Trunc(a); });
    case kPower:
      return map_scalars(width, output, inputs[0], [=](float a) { return std::pow(a, parameter); });
    case kSin:
      return map_scalars(width, output, inputs[0], [](float a) { return std::sin(a); });
    case kCos:
      return map_scalars(width, output, inputs[0], [](float a) { return std::cos(a); });
    case kSigmoid:
      return map_unary([](Vector a) HALOGRAPH_INLINE { return compute_sigmoid(a); });
    case kTanh:
      return map_unary([](Vector a) HALOGRAPH_INLINE { return compute_tanh(a); });
    case kLeakyRelu:
      return map_unary([=](Vector a) HALOGRAPH_INLINE { return apply_slope(a, a); });
    case kLeakyReluGradient:
      return map_binary(apply_slope);
    case kReluDropoutGradient:
      return map_binary([=](Vector a, Vector b) HALOGRAPH_INLINE {
        return hn::IfThenElseZero(is_positive_or_nan(a), hn::Mul(b, broadcast_value(parameter)));
      });
    case kGelu:
      return map_unary(
          [](Vector a) HALOGRAPH_INLINE { return hn::Mul(a, compute_normal_distribution(a).cumulative); });
    case kGeluGradient:
      return map_binary([](Vector a, Vector b) HALOGRAPH_INLINE {
        const NormalDistribution distribution = compute_normal_distribution(a);
        return hn::Mul(b, hn::MulAdd(a, distribution.density, distribution.cumulative));
      });
    default:
      return map_unary([](Vector a) HALOGRAPH_INLINE { return a; });
  }
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(map_elements);

void apply_element_function(program::Opcode opcode, std::span<const IndexedRows> inputs, float parameter,
                            uint32_t width, const MatrixView& output) {
  HALOGRAPH_DISPATCH(map_elements)(opcode, inputs, parameter, width, output);
}

}  // namespace halograph
#endif
