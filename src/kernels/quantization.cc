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

template <typename Format>
HWY_NOINLINE void quantize_typed_rows(MatrixView values, const float* row_scales, uint64_t rounding_key,
                                      MatrixView output) {
  static constexpr float kNoScale = 1;
  const float* scales = row_scales != nullptr ? row_scales : &kNoScale;
  const size_t scale_stride = row_scales != nullptr ? 1 : 0;
  const FloatVector factor = hn::Set(kFloats, values.scale / output.scale);
  RoundingOffsets rounding(rounding_key);
  convert_to_codes<Format, Rounding::kTowardZero>(
      values, output, [&](auto vectors, size_t row) HALOGRAPH_INLINE {
        return rounding.add_offsets(vectors, hn::Mul(factor, hn::Set(kFloats, scales[row * scale_stride])));
      });
}

HWY_INLINE uint32_t find_max_byte(hn::Vec<hn::ScalableTag<uint8_t>> bytes) {
#if HWY_TARGET == HWY_SCALAR
  return hn::GetLane(bytes);
#else
  WordVector words = hn::BitCast(kWords, bytes);
  words = hn::Max(hn::Max(words, hn::ShiftLeft<8>(words)),
                  hn::Max(hn::ShiftLeft<16>(words), hn::ShiftLeft<24>(words)));
  return hn::GetLane(hn::MaxOfLanes(kWords, words)) >> 24;
#endif
}

}  // namespace

ValueRange find_range(MatrixView values, const float* row_scales) {
  RangeAccumulator range;
  for (size_t row = 0; row < values.row_count; ++row) {
    const FloatVector factor = hn::Set(kFloats, row_scales != nullptr ? row_scales[row] : 1);
    visit_column_groups(values.column_count, [&]<uint32_t kCount>(size_t column) HALOGRAPH_INLINE {
      Vectors<kCount> vectors = load_vectors<Float32Format, kCount>(values.get_row(row) + column);
      HALOGRAPH_UNROLL
      for (FloatVector& part : vectors.parts) {
        part = hn::Mul(part, factor);
      }
      range.add_values(vectors);
    });
  }
  return range.get_range();
}

float find_max_code_distance(const MatrixView& rows) {
  constexpr hn::ScalableTag<uint8_t> kBytes;
  const uint32_t zero_code = get_zero_code(rows.type);
  const uint8_t* codes = rows.get_row<uint8_t>(0);
  const size_t byte_count = size_t{rows.row_count} * rows.stride;
  auto minima = hn::Set(kBytes, zero_code);
  auto maxima = minima;
  constexpr size_t kVectorBytes = hn::MaxLanes(kBytes);
  size_t offset = 0;
  for (; offset + 4 * kVectorBytes <= byte_count; offset += 4 * kVectorBytes) {
    const auto load_bytes = [&](size_t index) HALOGRAPH_INLINE {
      return hn::LoadU(kBytes, codes + offset + index * kVectorBytes);
    };
    maxima = hn::Max(maxima,
                     hn::Max(hn::Max(load_bytes(0), load_bytes(1)), hn::Max(load_bytes(2), load_bytes(3))));
    if (zero_code > 0) {
      minima = hn::Min(minima,
                       hn::Min(hn::Min(load_bytes(0), load_bytes(1)), hn::Min(load_bytes(2), load_bytes(3))));
    }
  }
  for (; offset < byte_count; offset += kColumnAlignment) {
    maxima = hn::Max(maxima, hn::LoadDup128(kBytes, codes + offset));
    minima = hn::Min(minima, hn::LoadDup128(kBytes, codes + offset));
  }
  const uint32_t max_code = find_max_byte(maxima);
  const uint32_t min_code = UINT8_MAX - find_max_byte(hn::Not(minima));
  return static_cast<float>(
      std::max(max_code + (max_code == UINT8_MAX ? 1 : 0) - zero_code, zero_code - min_code));
}

void round_stochastically(const MatrixView& values, const float* row_scales, uint64_t rounding_key,
                          const MatrixView& output) {
  const auto quantize = values.type == ElementType::kInt8 ? quantize_typed_rows<Int8Format>
                                                          : quantize_typed_rows<Float32Format>;
  quantize(values, row_scales, rounding_key, output);
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(find_range);
HWY_EXPORT(find_max_code_distance);
HWY_EXPORT(round_stochastically);

ValueRange find_value_range(const MatrixView& values, const float* row_scales) {
  return HALOGRAPH_DISPATCH(find_range)(
      row_scales == nullptr && values.is_contiguous() ? values.get_flattened() : values, row_scales);
}

float find_max_multiple(const MatrixView& rows) {
  check_invariant(is_quantized(rows.type) && rows.is_contiguous(),
                  "find_max_multiple receives contiguous codes");
  return HALOGRAPH_DISPATCH(find_max_code_distance)(rows);
}

float compute_scale(float max_magnitude, float max_multiple) {
  // The product of two scales is then a normal number. std::max keeps NaN.
  constexpr float kMinScale = 0x1p-60F;
  return std::max(max_magnitude / max_multiple, kMinScale);
}

void quantize_rows(const MatrixView& values, const float* row_scales, uint64_t rounding_key,
                   const MatrixView& output) {
  check_invariant((values.type == ElementType::kFloat32 || values.type == ElementType::kInt8) &&
                      output.type == ElementType::kInt8 && values.row_count == output.row_count &&
                      values.column_count == output.column_count,
                  "the operands of quantize_rows have matching types and shapes");
  HALOGRAPH_DISPATCH(round_stochastically)(values, row_scales, rounding_key, output);
}

}  // namespace halograph
#endif
