// Vector operations on integer strips. Highway includes this file once per instruction set.
#if defined(HALOGRAPH_KERNELS_STRIPS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef HALOGRAPH_KERNELS_STRIPS_INL_H
#undef HALOGRAPH_KERNELS_STRIPS_INL_H
#else
#define HALOGRAPH_KERNELS_STRIPS_INL_H
#endif

#include "kernels/activation-inl.h"
#include "kernels/row_output-inl.h"
#include "kernels/strips.h"

// HALOGRAPH_DISPATCH for a function that exists only where has_integer_strips() is true.
#define HALOGRAPH_DISPATCH_STRIPS(function)                                         \
  (check_invariant(has_integer_strips(), "the instruction set has integer strips"), \
   get_instruction_set() >= InstructionSet::kAvx512 ? N_AVX3::function : N_AVX2::function)

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {

constexpr size_t kLineWordCount = kColumnAlignment;

#ifdef HALOGRAPH_X86

constexpr hn::Repartition<int16_t, decltype(kFloats)> kHalves;
constexpr hn::Repartition<uint16_t, decltype(kFloats)> kUnsignedHalves;
constexpr hn::Repartition<uint8_t, decltype(kFloats)> kBytes;
using HalfVector = hn::Vec<decltype(kHalves)>;

HWY_INLINE HalfVector get_halves(WordVector words) { return hn::BitCast(kHalves, words); }

// Each word has first * first_factor in its low half and second * second_factor in its high half, rounded to
// nearest.
HWY_INLINE WordVector round_to_halves(FloatVector first, FloatVector first_factor, FloatVector second,
                                      FloatVector second_factor) {
  const FloatVector offset = hn::Set(kFloats, 0x1.8p23F);
  const WordVector low = get_bits(hn::MulAdd(first, first_factor, offset));
  const WordVector high = get_bits(hn::MulAdd(second, second_factor, offset));
  return hn::BitCast(kWords, hn::OddEven(get_halves(hn::ShiftLeft<16>(high)), get_halves(low)));
}

// Reorders the bytes of every four words.
HWY_INLINE WordVector shuffle_bytes(WordVector words, const uint8_t (&indices)[16]) {
  return hn::BitCast(kWords,
                     hn::TableLookupBytes(hn::BitCast(kBytes, words), hn::LoadDup128(kBytes, indices)));
}

// Rounds kInt16 codes to kInt8 ones. Each half of each word of a line has its own arithmetic progression with
// a random start and step, whose upper bits are the dither.
class CodeDither {
 public:
  HWY_INLINE explicit CodeDither(uint64_t key) {
    HALOGRAPH_UNROLL
    for (size_t part = 0; part < kLineVectorCount; ++part) {
      states_[part] = get_halves(hash_columns(key, part * kLaneCount));
      increments_[part] = get_halves(hash_columns(key >> 32, part * kLaneCount));
    }
  }

  // For vector `part` of two lines. Every 16 bytes of the result have 8 codes of `first`, then 8 of `second`.
  HWY_INLINE WordVector round_to_bytes(WordVector first, WordVector second, size_t part) {
    const HalfVector low = round_codes(first, part);
    return {HALOGRAPH_X86(packs_epi16)(low.raw, round_codes(second, part).raw)};
  }

 private:
  HWY_INLINE HalfVector round_codes(WordVector codes, size_t part) {
    states_[part] = hn::Add(states_[part], increments_[part]);
    const auto dither = hn::ShiftRight<16 - kInt8Shift>(hn::BitCast(kUnsignedHalves, states_[part]));
    return hn::ShiftRight<kInt8Shift>(hn::Add(get_halves(codes), hn::BitCast(kHalves, dither)));
  }

  HalfVector states_[kLineVectorCount];
  HalfVector increments_[kLineVectorCount];
};

#endif

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
