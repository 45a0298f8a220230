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
// The vectors that hold kColumnAlignment columns, which is one cache line.
constexpr size_t kLineVectorCount = kColumnAlignment / kLaneCount;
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

// Lane i of the result combines all lanes of get_vector(first_row + i). Reducing the rows together takes a
// third of the instructions of reducing each alone.
template <uint32_t kRowCount = kLaneCount, typename GetVector, typename Combine>
HWY_INLINE FloatVector reduce_rows(const GetVector& get_vector, [[maybe_unused]] const Combine& combine,
                                   uint32_t first_row = 0) {
#if HWY_TARGET != HWY_SCALAR
  if constexpr (kRowCount > 1) {
    const FloatVector lower = reduce_rows<kRowCount / 2>(get_vector, combine, first_row);
    const FloatVector upper = reduce_rows<kRowCount / 2>(get_vector, combine, first_row + kRowCount / 2);
#if HWY_TARGET == HWY_AVX2
    // The same sums, of which only the last crosses the halves of a vector.
    if constexpr (kRowCount == kLaneCount) {
      return combine(hn::ConcatLowerLower(kFloats, upper, lower),
                     hn::ConcatUpperUpper(kFloats, upper, lower));
    }
    return combine(FloatVector{_mm256_shuffle_ps(lower.raw, upper.raw, 0x88)},
                   FloatVector{_mm256_shuffle_ps(lower.raw, upper.raw, 0xdd)});
#else
    return combine(hn::ConcatEven(kFloats, upper, lower), hn::ConcatOdd(kFloats, upper, lower));
#endif
  }
#endif
  return get_vector(first_row);
}

// reduce_columns(first_column) is reduce_rows of the vectors that are kColumnAlignment columns apart, from
// that column on. Combining those gives the same order of sums with AVX2 as with AVX-512.
template <typename ReduceColumns, typename Combine>
HWY_INLINE FloatVector reduce_lines(size_t width, const ReduceColumns& reduce_columns,
                                    const Combine& combine) {
  FloatVector result = hn::Zero(kFloats);
  for (size_t column = 0; column < std::min<size_t>(width, kColumnAlignment); column += kLaneCount) {
    const FloatVector part = reduce_columns(column);
    result = column == 0 ? part : combine(result, part);
  }
  return result;
}

// With `bypasses_cache`, `address` is aligned to a vector; see should_bypass_cache.
template <uint32_t kCount>
HWY_INLINE void store_block(const FloatVector (&values)[kCount], float* address, bool bypasses_cache) {
  if (bypasses_cache) {
    HALOGRAPH_UNROLL
    for (size_t part = 0; part < kCount; ++part) {
      hn::Stream(values[part], kFloats, address + part * kLaneCount);
    }
  } else {
    HALOGRAPH_UNROLL
    for (size_t part = 0; part < kCount; ++part) {
      hn::StoreU(values[part], kFloats, address + part * kLaneCount);
    }
  }
}

// For a loop over rows that spends about `cycles_per_vector` on each kLaneCount values.
HWY_INLINE void prefetch_during_row(size_t row, size_t column_count, size_t cycles_per_vector) {
  constexpr size_t kRowInterval = 8;
  if (row % kRowInterval == 0) {
    get_prefetch_queue().prefetch_lines(kRowInterval * cycles_per_vector * column_count / kLaneCount);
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
    const auto upper_halves = hn::BitCast(kIntegers, hn::ShiftRight<16>(get_bits(rounded)));
    hn::StoreU(hn::DemoteTo(kHalfWords, upper_halves), kHalfWords, address);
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

template <typename Format, uint32_t kCount>
HWY_INLINE Vectors<kCount> load_vectors(const typename Format::Element* address) {
  if constexpr (kCount == 2 && kIsNativeBfloat16<Format>) {
    return Format::load_pair(address);
  } else {
    Vectors<kCount> values;
    HALOGRAPH_UNROLL
    for (size_t part = 0; part < kCount; ++part) {
      values.parts[part] = Format::load_values(address + part * kLaneCount);
    }
    return values;
  }
}

template <typename Format, uint32_t kCount>
HWY_INLINE void store_vectors(const Vectors<kCount>& values, typename Format::Element* address) {
  if constexpr (kCount == 2 && kIsNativeBfloat16<Format>) {
    Format::store_pair(values, address);
  } else {
    HALOGRAPH_UNROLL
    for (uint32_t part = 0; part < kCount; ++part) {
      Format::store_values(values.parts[part], address + part * kLaneCount);
    }
  }
}

// Calls body(format) with the format of `type`.
template <typename Body>
HWY_INLINE void visit_format(ElementType type, const Body& body) {
  if (type == ElementType::kFloat32) {
    return body(Float32Format());
  }
#if HWY_TARGET == HWY_AVX3
  if (get_instruction_set() == InstructionSet::kAvx512Bf16) {
    return body(NativeBfloat16Format());
  }
#endif
  body(Bfloat16Format());
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
