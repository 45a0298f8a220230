#include "kernels/quantization.h"

#include <algorithm>
#include <bit>
#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/quantization.cc"
#include <hwy/foreach_target.h>

#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

// Compares bits, where NaN is the largest magnitude. As signed integers the largest positive value wins, and
// as unsigned ones the largest negative value.
struct RangeAccumulator {
  hn::Vec<decltype(kIntegers)> positive;
  WordVector negative;

  HWY_INLINE RangeAccumulator() : positive(hn::Zero(kIntegers)), negative(get_bits(hn::SignBit(kFloats))) {}

  template <uint32_t kCount>
  HWY_INLINE void add_values(const Vectors<kCount>& values) {
    const WordVector first = get_bits(values.parts[0]);
    const WordVector last = get_bits(values.parts[kCount - 1]);
    positive = hn::Max(positive, hn::Max(hn::BitCast(kIntegers, first), hn::BitCast(kIntegers, last)));
    negative = hn::Max(negative, hn::Max(first, last));
  }

  HWY_INLINE ValueRange get_range() const {
    const uint32_t value_bits = hn::GetLane(hn::MaxOfLanes(kIntegers, positive));
    const uint32_t magnitude_bits =
        std::max(value_bits, hn::GetLane(hn::MaxOfLanes(kWords, negative)) & 0x7fffffff);
    if (magnitude_bits >= std::bit_cast<uint32_t>(std::numeric_limits<float>::infinity())) {
      return {std::numeric_limits<float>::quiet_NaN(), std::numeric_limits<float>::quiet_NaN()};
    }
    return {std::bit_cast<float>(value_bits), std::bit_cast<float>(magnitude_bits)};
  }
};

// Calls body(vectors, factor, row, column) for each group of columns. The factor is the product of `scale`
// and the optional row scale.
template <typename Format, typename Body>
HWY_INLINE void visit_scaled_groups(const MatrixView& values, float scale, const float* row_scales,
                                    const Body& body) {
  visit_column_count(values.column_count, [&](size_t column_count) HALOGRAPH_INLINE {
    const auto visit_row = [&](size_t row, FloatVector factor) HALOGRAPH_INLINE {
      visit_column_groups(column_count, [&]<uint32_t kCount>(size_t column) HALOGRAPH_INLINE {
        body(load_vectors<Format, kCount>(values.get_row<typename Format::Element>(row) + column), factor,
             row, column);
      });
    };
    const FloatVector factor = hn::Set(kFloats, scale);
    if (row_scales != nullptr) {
#pragma GCC unroll 4
      for (size_t row = 0; row < values.row_count; ++row) {
        visit_row(row, hn::Mul(factor, hn::Set(kFloats, row_scales[row])));
      }
    } else {
#pragma GCC unroll 4
      for (size_t row = 0; row < values.row_count; ++row) {
        visit_row(row, factor);
      }
    }
  });
}

template <typename Format>
HWY_NOINLINE float quantize_typed_rows(MatrixView values, const float* row_scales, uint64_t rounding_key,
                                       MatrixView output) {
  RoundingOffsets rounding(rounding_key);
  CodeWriter writer;
  visit_scaled_groups<Format>(
      values, values.scale / output.scale, row_scales,
      [&](auto vectors, FloatVector factor, size_t row, size_t column) HALOGRAPH_INLINE {
        writer.store_values<Rounding::kTowardZero>(rounding.add_offsets(vectors, factor),
                                                   output.get_row<uint8_t>(row) + column);
      });
  return writer.get_max_distance(get_zero_code(ElementType::kInt8));
}

}  // namespace

ValueRange find_range(MatrixView values, const float* row_scales) {
  RangeAccumulator range;
  visit_scaled_groups<Float32Format>(values, 1, row_scales,
                                     [&](auto vectors, FloatVector factor, size_t /*row*/, size_t /*column*/)
                                         HALOGRAPH_INLINE {
                                           HALOGRAPH_UNROLL
                                           for (FloatVector& part : vectors.parts) {
                                             part = hn::Mul(part, factor);
                                           }
                                           range.add_values(vectors);
                                         });
  return range.get_range();
}

float round_stochastically(const MatrixView& values, const float* row_scales, uint64_t rounding_key,
                           const MatrixView& output) {
  const auto quantize = values.type == ElementType::kInt8 ? quantize_typed_rows<Int8Format>
                                                          : quantize_typed_rows<Float32Format>;
  return quantize(values, row_scales, rounding_key, output);
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(find_range);
HWY_EXPORT(round_stochastically);

ValueRange find_value_range(const MatrixView& values, const float* row_scales) {
  return HALOGRAPH_DISPATCH(find_range)(values, row_scales);
}

float compute_scale(float max_magnitude, float max_multiple) {
  // The product of two scales is then a normal number. std::max keeps NaN.
  constexpr float kMinScale = 0x1p-60F;
  return std::max(max_magnitude / max_multiple, kMinScale);
}

float quantize_rows(const MatrixView& values, const float* row_scales, uint64_t rounding_key,
                    const MatrixView& output) {
  check_invariant((values.type == ElementType::kFloat32 || values.type == ElementType::kInt8) &&
                      output.type == ElementType::kInt8 && values.row_count == output.row_count &&
                      values.column_count == output.column_count,
                  "the operands of quantize_rows have matching types and shapes");
  return HALOGRAPH_DISPATCH(round_stochastically)(values, row_scales, rounding_key, output);
}

}  // namespace halograph
#endif
