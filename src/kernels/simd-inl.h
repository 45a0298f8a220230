// Vector operations on rows of every element type. Highway includes this file once per instruction set.
#if defined(HALOGRAPH_KERNELS_SIMD_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef HALOGRAPH_KERNELS_SIMD_INL_H
#undef HALOGRAPH_KERNELS_SIMD_INL_H
#else
#define HALOGRAPH_KERNELS_SIMD_INL_H
#endif

#include <hwy/highway.h>

#include <cstring>
#include <type_traits>

#include "common/error.h"
#include "kernels/instruction_set.h"
#include "kernels/matrix.h"
#include "kernels/prefetch.h"

// The version of `function` for get_instruction_set(), which applies the limit at its first call.
#define HALOGRAPH_DISPATCH(function) (get_instruction_set(), HWY_DYNAMIC_DISPATCH(function))
// For a lambda that handles vectors.
#define HALOGRAPH_INLINE __attribute__((always_inline))
// Arrays of vectors stay in registers only if every loop over them is unrolled.
#define HALOGRAPH_UNROLL _Pragma("GCC unroll 16")

// The x86 intrinsic for whole vectors, where Highway has no operation.
#undef HALOGRAPH_X86
#if HWY_TARGET == HWY_AVX3
#define HALOGRAPH_X86(name) _mm512_##name
#elif HWY_TARGET == HWY_AVX2
#define HALOGRAPH_X86(name) _mm256_##name
#endif

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<float, kColumnAlignment> kFloats;
constexpr hn::RebindToUnsigned<decltype(kFloats)> kWords;
constexpr hn::RebindToSigned<decltype(kFloats)> kIntegers;
using FloatVector = hn::Vec<decltype(kFloats)>;
using WordVector = hn::Vec<decltype(kWords)>;
using FloatMask = hn::Mask<decltype(kFloats)>;
constexpr uint32_t kLaneCount = hn::MaxLanes(kFloats);
constexpr bool kHas32Registers = HWY_TARGET == HWY_AVX3;

HWY_INLINE WordVector get_bits(FloatVector values) { return hn::BitCast(kWords, values); }
HWY_INLINE FloatVector get_floats(WordVector bits) { return hn::BitCast(kFloats, bits); }

// Unlike hn::Iota, this is a constant.
HWY_INLINE WordVector get_lane_indices() {
  static constexpr uint32_t kIndices[kColumnAlignment] = {0, 1, 2,  3,  4,  5,  6,  7,
                                                          8, 9, 10, 11, 12, 13, 14, 15};
  return hn::LoadU(kWords, kIndices);
}

// A word is 32 bits: one fp32 value or two bf16 values.
HWY_INLINE WordVector load_words(const void* address) {
  return hn::LoadU(kWords, static_cast<const uint32_t*>(address));
}

HWY_INLINE WordVector broadcast_word(const void* address) {
  uint32_t word = 0;
  std::memcpy(&word, address, sizeof(word));
  return hn::Set(kWords, word);
}

// The first and the second bf16 value of each word.
HWY_INLINE FloatVector get_even_values(WordVector pairs) { return get_floats(hn::ShiftLeft<16>(pairs)); }
HWY_INLINE FloatVector get_odd_values(WordVector pairs) {
  return get_floats(hn::And(pairs, hn::Set(kWords, 0xffff0000U)));
}

// The kLaneCount bits from `column` on of a bit mask's row.
HWY_INLINE FloatMask load_mask(const uint8_t* row, size_t column) {
  uint32_t bits = 0;
  std::memcpy(&bits, row + column / kMaskColumnsPerByte, divide_rounding_up(kLaneCount, kMaskColumnsPerByte));
  const uint64_t lane_bits = kLaneCount < kMaskColumnsPerByte ? bits >> column % kMaskColumnsPerByte : bits;
  return hn::LoadMaskBits(kFloats, reinterpret_cast<const uint8_t*>(&lane_bits));
}

HWY_INLINE void store_mask(FloatMask mask, uint8_t* row, size_t column) {
  uint8_t* address = row + column / kMaskColumnsPerByte;
  if constexpr (kLaneCount >= kMaskColumnsPerByte) {
    hn::StoreMaskBits(kFloats, mask, address);
  } else {
    uint8_t bits[sizeof(uint64_t)];
    hn::StoreMaskBits(kFloats, mask, bits);
    const size_t shift = column % kMaskColumnsPerByte;
    *address = (*address & ~(((1U << kLaneCount) - 1) << shift)) | bits[0] << shift;
  }
}

// kCount * kLaneCount consecutive columns.
template <uint32_t kCount>
struct Vectors {
  FloatVector parts[kCount];
};

// Calls body.operator()<kCount>(column) for groups of kCount vectors that cover the columns. Pairs are used
// where they fit, because one register of bf16 values fills two of fp32 values.
template <typename Body>
HWY_INLINE void visit_column_groups(size_t column_count, const Body& body) {
  size_t column = 0;
  for (; column + 2 * kLaneCount <= column_count; column += 2 * kLaneCount) {
    body.template operator()<2>(column);
  }
  if constexpr (kLaneCount == kColumnAlignment) {
    if (column < column_count) {
      body.template operator()<1>(column);
    }
  }
}

// Calls body(column_count), with a constant for rows so narrow that a loop over their columns would cost as
// much as its body.
template <typename Body>
HWY_INLINE void visit_column_count(size_t column_count, const Body& body) {
  if (column_count == 2 * kColumnAlignment) {
    body(2 * kColumnAlignment);
  } else {
    body(column_count);
  }
}

// A format loads and stores kLaneCount elements as fp32. That of a product type also adds the dot products of
// words to sums.
struct Float32Format {
  using Element = float;

  static HWY_INLINE FloatVector load_values(const float* address) { return hn::LoadU(kFloats, address); }
  static HWY_INLINE void store_values(FloatVector values, float* address) {
    hn::StoreU(values, kFloats, address);
  }
  static HWY_INLINE FloatVector add_products(WordVector left, WordVector right, FloatVector sums) {
    return hn::MulAdd(get_floats(left), get_floats(right), sums);
  }
};

struct Bfloat16Format {
  using Element = uint16_t;
  static constexpr hn::Rebind<uint16_t, decltype(kFloats)> kHalfWords{};

  static HWY_INLINE FloatVector load_values(const uint16_t* address) {
    return get_even_values(hn::PromoteTo(kWords, hn::LoadU(kHalfWords, address)));
  }

  // As VCVTNEPS2BF16: rounds to nearest even, flushes subnormal values and keeps NaN.
  static HWY_INLINE void store_values(FloatVector values, uint16_t* address) {
    const WordVector bits = get_bits(values);
    const WordVector parity = hn::And(hn::ShiftRight<16>(bits), hn::Set(kWords, 1));
    FloatVector rounded = get_floats(hn::Add(hn::Add(bits, hn::Set(kWords, 0x7fff)), parity));
    rounded = hn::IfThenElse(hn::Lt(hn::Abs(values), hn::Set(kFloats, 0x1p-126F)),
                             hn::And(values, hn::SignBit(kFloats)), rounded);
    rounded = hn::IfThenElse(hn::IsNaN(values), get_floats(hn::Or(bits, hn::Set(kWords, 0x400000))), rounded);
    store_upper_halves(get_bits(rounded), address);
  }

  static HWY_INLINE void store_upper_halves(WordVector words, uint16_t* address) {
    const auto upper_halves = hn::BitCast(kIntegers, hn::ShiftRight<16>(words));
    hn::StoreU(hn::DemoteTo(kHalfWords, upper_halves), kHalfWords, address);
  }
};

// For computed values, whose rounding may depend on the instruction set. It rounds ties away from zero, and
// keeps the NaN that arithmetic generates.
struct FastBfloat16Format : Bfloat16Format {
  static HWY_INLINE void store_values(FloatVector values, uint16_t* address) {
    store_upper_halves(hn::Add(get_bits(values), hn::Set(kWords, 0x8000)), address);
  }
};

#if HWY_TARGET == HWY_AVX3
// Highway 1.0 has no AVX-512 BF16 target. Inline assembly lets its AVX-512 target use the instructions.
struct NativeBfloat16Format : Bfloat16Format {
  static HWY_INLINE void store_values(FloatVector values, uint16_t* address) {
    hn::Vec<decltype(kHalfWords)> rounded;
    asm("vcvtneps2bf16 %1, %0" : "=v"(rounded.raw) : "v"(values.raw));
    hn::StoreU(rounded, kHalfWords, address);
  }

  static HWY_INLINE FloatVector add_products(WordVector left, WordVector right, FloatVector sums) {
    asm("vdpbf16ps %2, %1, %0" : "+v"(sums.raw) : "v"(left.raw), "v"(right.raw));
    return sums;
  }

  static HWY_INLINE Vectors<2> load_pair(const uint16_t* address) {
    constexpr __mmask32 kUpperHalves = 0xaaaaaaaa;
    const __m512i values = load_words(address).raw;
    const auto widen_values = [&](uint32_t first_index) HALOGRAPH_INLINE {
      const WordVector indices = hn::ShiftLeft<16>(hn::Add(get_lane_indices(), hn::Set(kWords, first_index)));
      return get_floats({_mm512_maskz_permutexvar_epi16(kUpperHalves, indices.raw, values)});
    };
    return {{widen_values(0), widen_values(kLaneCount)}};
  }

  static HWY_INLINE void store_pair(const Vectors<2>& values, uint16_t* address) {
    __m512i rounded;
    asm("vcvtne2ps2bf16 %1, %2, %0" : "=v"(rounded) : "v"(values.parts[0].raw), "v"(values.parts[1].raw));
    _mm512_storeu_si512(address, rounded);
  }
};

template <typename Format>
constexpr bool kIsNativeBfloat16 = std::is_same_v<Format, NativeBfloat16Format>;
#else
template <typename Format>
constexpr bool kIsNativeBfloat16 = false;
#endif

HWY_INLINE auto is_positive_or_nan(FloatVector values) {
#if HWY_TARGET == HWY_AVX3
  return FloatMask{_mm512_cmp_ps_mask(values.raw, _mm512_setzero_ps(), _CMP_NLE_UQ)};
#elif HWY_TARGET == HWY_AVX2
  return FloatMask{_mm256_cmp_ps(values.raw, _mm256_setzero_ps(), _CMP_NLE_UQ)};
#else
  return hn::Not(hn::Le(values, hn::Zero(kFloats)));
#endif
}

// kRectified is a ReLU that rounds to nearest, but a value above 1/256 to at least 1. It expects each value
// multiplied by kRectifiedFactor. The sign bit of that fixed-point number marks an active
// value, and x86 converts NaN and overflows to the number of the largest code.
enum class Rounding : uint8_t { kToNearest, kTowardZero, kRectified };
constexpr float kRectifiedFactor = -128;

// The addresses of two groups of codes, which may be equal. One register holds the bytes of both.
struct CodeAddresses {
  uint8_t* first;
  uint8_t* second;
};

#ifdef HALOGRAPH_X86
constexpr hn::Repartition<int16_t, decltype(kFloats)> kShorts;
using ShortVector = hn::Vec<decltype(kShorts)>;

// Packing alternates between its operands in each 128 bits, and `word_order` restores the columns.
template <uint32_t kCount>
HWY_INLINE void pack_codes(ShortVector first, ShortVector second, const uint32_t* word_order,
                           CodeAddresses addresses) {
  const WordVector words =
      hn::TableLookupLanes(WordVector{HALOGRAPH_X86(packus_epi16)(first.raw, second.raw)},
                           hn::SetTableIndices(kWords, word_order));
  const ptrdiff_t distance = addresses.second - addresses.first;
  if (kCount == 2 && __builtin_constant_p(distance) && distance == ptrdiff_t{2} * kLaneCount) {
    return hn::StoreU(words, kWords, reinterpret_cast<uint32_t*>(addresses.first));
  }
  constexpr hn::Half<decltype(kWords)> kHalf;
  const auto first_words = hn::LowerHalf(kHalf, words);
  std::memcpy(addresses.first, &first_words.raw, size_t{kCount} * kLaneCount);
  if (!__builtin_constant_p(distance) || distance != 0) {
    const auto second_words = hn::UpperHalf(kHalf, words);
    std::memcpy(addresses.second, &second_words.raw, size_t{kCount} * kLaneCount);
  }
}

// Stores each vector as bytes, clamped to [0, 255].
HWY_INLINE void store_codes(ShortVector first, ShortVector second, CodeAddresses addresses) {
  static constexpr uint32_t kWideOrder[] = {0, 1, 4, 5, 8, 9, 12, 13, 2, 3, 6, 7, 10, 11, 14, 15};
  static constexpr uint32_t kNarrowOrder[] = {0, 1, 4, 5, 2, 3, 6, 7};
  pack_codes<2>(first, second, kHas32Registers ? kWideOrder : kNarrowOrder, addresses);
}
#endif

// Rounds each group of values to bytes, clamped to [0, 255]. NaN becomes 0 or 255.
template <Rounding kRounding, uint32_t kCount>
HWY_INLINE void store_codes(const Vectors<kCount>& first, const Vectors<kCount>& second,
                            CodeAddresses addresses) {
#ifdef HALOGRAPH_X86
  const auto round_part = [](FloatVector part) HALOGRAPH_INLINE {
    return kRounding == Rounding::kTowardZero ? HALOGRAPH_X86(cvttps_epi32)(part.raw)
                                              : HALOGRAPH_X86(cvtps_epi32)(part.raw);
  };
  const auto round_values = [&](const Vectors<kCount>& values) HALOGRAPH_INLINE {
    const ShortVector numbers = {
        HALOGRAPH_X86(packs_epi32)(round_part(values.parts[0]), round_part(values.parts[kCount - 1]))};
    if constexpr (kRounding == Rounding::kRectified) {
      return hn::Max(
          hn::MulFixedPoint15(numbers, hn::Set(kShorts, static_cast<int16_t>(0x1p15F / kRectifiedFactor))),
          ShortVector{HALOGRAPH_X86(srli_epi16)(numbers.raw, 15)});
    }
    return numbers;
  };
  static constexpr uint32_t kWideOrder[] = {0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15};
  static constexpr uint32_t kNarrowOrder[] = {0, 4, 1, 5, 2, 6, 3, 7};
  pack_codes<kCount>(round_values(first), round_values(second), kHas32Registers ? kWideOrder : kNarrowOrder,
                     addresses);
#else
  constexpr hn::Rebind<uint8_t, decltype(kFloats)> kBytes;
  const auto store_part = [&](FloatVector part, uint8_t* address) {
    if constexpr (kRounding == Rounding::kRectified) {
      part = hn::Div(hn::Round(part), hn::Set(kFloats, kRectifiedFactor));
      part = hn::IfThenElseZero(is_positive_or_nan(part),
                                hn::IfThenElse(hn::Lt(part, hn::Set(kFloats, 1)), hn::Set(kFloats, 1), part));
    }
    const FloatVector limit = hn::Set(kFloats, INT16_MAX);
    part = hn::IfThenElse(hn::Lt(hn::Abs(part), limit), part, limit);
    hn::StoreU(
        hn::DemoteTo(kBytes, hn::NearestInt(kRounding == Rounding::kTowardZero ? hn::Trunc(part) : part)),
        kBytes, address);
  };
  for (size_t part = 0; part < kCount; ++part) {
    store_part(first.parts[part], addresses.first + part * kLaneCount);
    store_part(second.parts[part], addresses.second + part * kLaneCount);
  }
#endif
}

// Calls body(tag, offset) for vectors of bytes that cover the contiguous, quantized `rows`.
template <typename Body>
HWY_INLINE void visit_code_vectors(const MatrixView& rows, const Body& body) {
  check_invariant(is_quantized(rows.type) && rows.is_contiguous(), "quantized output rows are contiguous");
  constexpr hn::ScalableTag<uint8_t> kWideBytes;
  constexpr hn::CappedTag<uint8_t, kColumnAlignment> kNarrowBytes;
  const size_t byte_count = size_t{rows.row_count} * rows.stride;
  const size_t wide_end = byte_count - byte_count % hn::MaxLanes(kWideBytes);
#pragma GCC unroll 4
  for (size_t offset = 0; offset < wide_end; offset += hn::MaxLanes(kWideBytes)) {
    body(kWideBytes, offset);
  }
  for (size_t offset = wide_end; offset < byte_count; offset += hn::MaxLanes(kNarrowBytes)) {
    body(kNarrowBytes, offset);
  }
}

// In each lane, an additive recurrence of 16-bit fractions with a random start. Every fraction is uniform,
// and the errors of consecutive roundings cancel faster than independent ones would.
class RoundingOffsets {
 public:
  static constexpr uint32_t kGoldenRatioFraction = 40503;

  HWY_INLINE explicit RoundingOffsets(uint64_t key)
      : bits_(hn::Add(hn::Mul(get_lane_indices(), hn::Set(kWords, key >> 32)), hn::Set(kWords, key))) {}

  // Both halves of each word are fractions.
  HWY_INLINE WordVector draw_fractions() {
    return bits_ = hn::Add(bits_, hn::Set(kWords, kGoldenRatioFraction * 0x10001));
  }

  // Multiplies `values` by `factors` and adds offsets in [128, 129), so that truncation yields their kInt8
  // codes.
  template <uint32_t kCount>
  HWY_INLINE Vectors<kCount> add_offsets(Vectors<kCount> values, const Vectors<kCount>& factors) {
    const WordVector zero_code = get_bits(hn::Set(kFloats, get_zero_code(ElementType::kInt8)));
    const FloatVector offsets = get_floats(hn::OrAnd(zero_code, hn::Set(kWords, 0xffff), draw_fractions()));
    HALOGRAPH_UNROLL
    for (uint32_t part = 0; part < kCount; ++part) {
      values.parts[part] = hn::MulAdd(values.parts[part], factors.parts[part], offsets);
    }
    return values;
  }

  template <uint32_t kCount>
  HWY_INLINE Vectors<kCount> add_offsets(const Vectors<kCount>& values, FloatVector factor) {
    Vectors<kCount> factors;
    factors.parts[0] = factors.parts[kCount - 1] = factor;
    return add_offsets(values, factors);
  }

 private:
  WordVector bits_;
};

// Its values are multiples of the matrix's scale, which the caller applies.
template <ElementType kType>
struct QuantizedFormat {
  using Element = uint8_t;
  static constexpr hn::Rebind<uint8_t, decltype(kFloats)> kCodes{};
  static constexpr float kZeroCode = get_zero_code(kType);

  static HWY_INLINE FloatVector load_values(const uint8_t* address) {
    const auto codes = hn::PromoteTo(kIntegers, hn::LoadU(kCodes, address));
    return add_offset(hn::ConvertTo(kFloats, codes), -kZeroCode);
  }

  static HWY_INLINE void store_values(FloatVector values, uint8_t* address) {
    const Vectors<1> codes = {{add_offset(values, kZeroCode)}};
    store_codes<Rounding::kToNearest>(codes, codes, {address, address});
  }

  static HWY_INLINE void store_pair(const Vectors<2>& values, uint8_t* address) {
    const Vectors<2> codes = {
        {add_offset(values.parts[0], kZeroCode), add_offset(values.parts[1], kZeroCode)}};
    store_codes<Rounding::kToNearest>(codes, codes, {address, address});
  }

  static HWY_INLINE FloatVector add_offset(FloatVector values, float offset) {
    return offset == 0 ? values : hn::Add(values, hn::Set(kFloats, offset));
  }
};

using Uint8Format = QuantizedFormat<ElementType::kUint8>;
using Int8Format = QuantizedFormat<ElementType::kInt8>;

template <typename Format>
constexpr bool kIsQuantized = sizeof(typename Format::Element) == 1;

template <typename Format, uint32_t kCount>
HWY_INLINE Vectors<kCount> load_vectors(const typename Format::Element* address) {
  if constexpr (kCount == 1) {
    return {{Format::load_values(address)}};
  } else if constexpr (kIsNativeBfloat16<Format>) {
    return Format::load_pair(address);
  } else {
    return {{Format::load_values(address), Format::load_values(address + kLaneCount)}};
  }
}

template <typename Format, uint32_t kCount>
HWY_INLINE void store_vectors(const Vectors<kCount>& values, typename Format::Element* address) {
  if constexpr (kCount == 2 && (kIsNativeBfloat16<Format> || kIsQuantized<Format>)) {
    Format::store_pair(values, address);
  } else {
    HALOGRAPH_UNROLL
    for (uint32_t part = 0; part < kCount; ++part) {
      Format::store_values(values.parts[part], address + part * kLaneCount);
    }
  }
}

// Rounds convert(vectors, row) for each group of columns of `values` into `output`, which may be in their
// memory.
template <typename Format, Rounding kRounding, typename Convert>
HWY_INLINE void convert_to_codes(MatrixView values, MatrixView output, const Convert& convert) {
  const auto convert_rows = [&](size_t first_row, size_t row_step, size_t column_count, size_t input_stride,
                                size_t output_stride) HALOGRAPH_INLINE {
    visit_column_groups(column_count, [&]<uint32_t kCount>(size_t column) HALOGRAPH_INLINE {
      const auto* input = values.get_row<typename Format::Element>(0) + first_row * input_stride + column;
      uint8_t* codes = output.get_row<uint8_t>(0) + first_row * output_stride + column;
      const Vectors<kCount> first = convert(load_vectors<Format, kCount>(input), first_row);
      const Vectors<kCount> second =
          convert(load_vectors<Format, kCount>(input + row_step * input_stride), first_row + row_step);
      store_codes<kRounding>(first, second, {codes, codes + row_step * output_stride});
    });
  };
  constexpr size_t kNarrowWidth = size_t{2} * kColumnAlignment;
  size_t row = 0;
  if (values.column_count == kNarrowWidth && values.is_contiguous() && output.is_contiguous()) {
    for (; row + 8 <= values.row_count; row += 8) {
      get_prefetch_queue().prefetch_lines<4>();
      HALOGRAPH_UNROLL
      for (size_t offset = 0; offset < 8; offset += 2) {
        convert_rows(row + offset, 1, kNarrowWidth, kNarrowWidth, kNarrowWidth);
      }
    }
  }
  for (; row < values.row_count; row += 2) {
    convert_rows(row, row + 1 < values.row_count ? 1 : 0, values.column_count, values.stride, output.stride);
  }
}

// Calls body(format) with the format of `type`, which is fp32 or bf16.
template <typename EmulatedFormat = Bfloat16Format, typename Body>
HWY_INLINE void visit_format(ElementType type, const Body& body) {
  if (type == ElementType::kFloat32) {
    return body(Float32Format());
  }
  check_invariant(type == ElementType::kBfloat16, "a floating-point kernel receives no quantized rows");
#if HWY_TARGET == HWY_AVX3
  if (get_instruction_set() == InstructionSet::kAvx512Bf16) {
    return body(NativeBfloat16Format());
  }
#endif
  body(EmulatedFormat());
}

// The same for every element type.
template <typename EmulatedFormat = Bfloat16Format, typename Body>
HWY_INLINE void visit_any_format(ElementType type, const Body& body) {
  if (type == ElementType::kUint8) {
    body(Uint8Format());
  } else if (type == ElementType::kInt8) {
    body(Int8Format());
  } else {
    visit_format<EmulatedFormat>(type, body);
  }
}

// Interleaves the lanes of `even` and `odd`. Afterwards `even` holds the first half of the sequence.
HWY_INLINE void interleave_lanes(FloatVector& even, FloatVector& odd) {
#if HWY_TARGET == HWY_AVX3
  const __m512i lower = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
  const __m512i upper = _mm512_setr_epi32(8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
  const __m512 first_half = _mm512_permutex2var_ps(even.raw, lower, odd.raw);
  odd.raw = _mm512_permutex2var_ps(even.raw, upper, odd.raw);
  even.raw = first_half;
#elif HWY_TARGET == HWY_AVX2
  const FloatVector lower = hn::InterleaveLower(kFloats, even, odd);
  const FloatVector upper = hn::InterleaveUpper(kFloats, even, odd);
  even = hn::ConcatLowerLower(kFloats, upper, lower);
  odd = hn::ConcatUpperUpper(kFloats, upper, lower);
#else
  float sequence[2 * kLaneCount];
  hn::StoreInterleaved2(even, odd, kFloats, sequence);
  even = hn::LoadU(kFloats, sequence);
  odd = hn::LoadU(kFloats, sequence + kLaneCount);
#endif
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
