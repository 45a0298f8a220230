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

enum class Rounding : uint8_t { kToNearest, kTowardZero };

HWY_INLINE auto is_positive_or_nan(FloatVector values) {
#if HWY_TARGET == HWY_AVX3
  return FloatMask{_mm512_cmp_ps_mask(values.raw, _mm512_setzero_ps(), _CMP_NLE_UQ)};
#elif HWY_TARGET == HWY_AVX2
  return FloatMask{_mm256_cmp_ps(values.raw, _mm256_setzero_ps(), _CMP_NLE_UQ)};
#else
  return hn::Not(hn::Le(values, hn::Zero(kFloats)));
#endif
}

// ReLU in multiples of a scale, where an active element is at least 1. On x86, the order of operands keeps
// NaN.
HWY_INLINE FloatVector rectify_codes(FloatVector multiples) {
  return hn::IfThenElseZero(is_positive_or_nan(multiples), hn::Max(hn::Set(kFloats, 1), multiples));
}

// Stores codes as bytes, clamped to [0, 255], and records their range before that.
class CodeWriter {
 public:
#ifdef HALOGRAPH_X86
  static constexpr hn::Repartition<int16_t, decltype(kFloats)> kCodes{};
#else
  static constexpr auto kCodes = kIntegers;
#endif
  using Codes = hn::Vec<decltype(kCodes)>;

  HWY_INLINE CodeWriter() : minima_(hn::Set(kCodes, UINT8_MAX)), maxima_(hn::Zero(kCodes)) {}

  // A negative code, which is also that of NaN or an overflow, counts as a large one.
  HWY_INLINE float get_max_code() const { return find_maximum(maxima_); }

  HWY_INLINE void copy_max_code(const CodeWriter& other) { maxima_ = other.maxima_; }

  HWY_INLINE float get_max_distance(int code) const {
    const Codes codes = hn::Set(kCodes, code);
    return std::max(get_max_code() - static_cast<float>(code),
                    find_maximum(hn::Sub(codes, hn::Min(minima_, codes))));
  }

#ifdef HALOGRAPH_X86
  template <Rounding kRounding, uint32_t kCount>
  HWY_INLINE void store_values(const Vectors<kCount>& values, uint8_t* address) {
    const auto round_part = [&](uint32_t part) HALOGRAPH_INLINE {
      return kRounding == Rounding::kToNearest ? HALOGRAPH_X86(cvtps_epi32)(values.parts[part].raw)
                                               : HALOGRAPH_X86(cvttps_epi32)(values.parts[part].raw);
    };
    // Packing alternates between its operands in each 128 bits.
    static constexpr uint32_t kWideOrder[kColumnAlignment] = {0, 4, 8, 12, 1, 5, 9, 13};
    static constexpr uint32_t kNarrowOrder[kColumnAlignment] = {0, 4, 1, 5};
    store_words<kCount>({HALOGRAPH_X86(packs_epi32)(round_part(0), round_part(kCount - 1))},
                        kHas32Registers ? kWideOrder : kNarrowOrder, address);
  }

  // Stores 2 * kLaneCount codes.
  HWY_INLINE void store_codes(Codes codes, uint8_t* address) {
    static constexpr uint32_t kOrder[kColumnAlignment] = {0, 1, 4, 5, 8, 9, 12, 13};
    store_words<2>(codes, kOrder, address);
  }

 private:
  template <uint32_t kCount>
  HWY_INLINE void store_words(Codes codes, const uint32_t* order, uint8_t* address) {
    record_range(codes);
    const WordVector words = hn::TableLookupLanes(
        WordVector{HALOGRAPH_X86(packus_epi16)(codes.raw, codes.raw)}, hn::SetTableIndices(kWords, order));
    std::memcpy(address, &words.raw, size_t{kCount} * kLaneCount);
  }
#else
  template <Rounding kRounding, uint32_t kCount>
  HWY_INLINE void store_values(const Vectors<kCount>& values, uint8_t* address) {
    constexpr hn::Rebind<uint8_t, decltype(kFloats)> kBytes;
    const FloatVector limit = hn::Set(kFloats, INT16_MAX);
    for (uint32_t part = 0; part < kCount; ++part) {
      const FloatVector numbers =
          hn::IfThenElse(hn::Lt(hn::Abs(values.parts[part]), limit), values.parts[part], limit);
      const Codes codes = hn::NearestInt(kRounding == Rounding::kToNearest ? numbers : hn::Trunc(numbers));
      record_range(codes);
      hn::StoreU(hn::DemoteTo(kBytes, codes), kBytes, address + size_t{part} * kLaneCount);
    }
  }

 private:
#endif

  static HWY_INLINE float find_maximum(Codes codes) {
    const WordVector pairs = hn::BitCast(kWords, codes);
    const WordVector maxima = hn::Max(hn::ShiftRight<16>(pairs), hn::And(pairs, hn::Set(kWords, 0xffff)));
    return static_cast<float>(hn::GetLane(hn::MaxOfLanes(kWords, maxima)));
  }

  HWY_INLINE void record_range(Codes codes) {
    constexpr hn::RebindToUnsigned<decltype(kCodes)> kUnsigned;
    minima_ = hn::Min(minima_, codes);
    maxima_ = hn::BitCast(kCodes, hn::Max(hn::BitCast(kUnsigned, maxima_), hn::BitCast(kUnsigned, codes)));
  }

  Codes minima_;
  Codes maxima_;
};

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

  // Multiplies `values` by `factor` and adds offsets in [128, 129), so that truncation yields their kInt8
  // codes.
  template <uint32_t kCount>
  HWY_INLINE Vectors<kCount> add_offsets(Vectors<kCount> values, FloatVector factor) {
    const WordVector zero_code = get_bits(hn::Set(kFloats, get_zero_code(ElementType::kInt8)));
    const FloatVector offsets = get_floats(hn::OrAnd(zero_code, hn::Set(kWords, 0xffff), draw_fractions()));
    HALOGRAPH_UNROLL
    for (FloatVector& part : values.parts) {
      part = hn::MulAdd(part, factor, offsets);
    }
    return values;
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
    CodeWriter().store_values<Rounding::kToNearest, 1>({{add_offset(values, kZeroCode)}}, address);
  }

  static HWY_INLINE void store_pair(const Vectors<2>& values, uint8_t* address) {
    CodeWriter().store_values<Rounding::kToNearest, 2>(
        {{add_offset(values.parts[0], kZeroCode), add_offset(values.parts[1], kZeroCode)}}, address);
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
