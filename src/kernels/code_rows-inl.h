// Vector operations on rows of codes. Highway includes this file once per instruction set.
#if defined(HALOGRAPH_KERNELS_CODE_ROWS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef HALOGRAPH_KERNELS_CODE_ROWS_INL_H
#undef HALOGRAPH_KERNELS_CODE_ROWS_INL_H
#else
#define HALOGRAPH_KERNELS_CODE_ROWS_INL_H
#endif

#include "kernels/code_rows.h"
#include "kernels/strips-inl.h"

HWY_BEFORE_NAMESPACE();
#ifdef HALOGRAPH_X86
namespace halograph::HWY_NAMESPACE {

constexpr size_t kHalfCount = 2 * kLaneCount;
// The vectors that hold kCodeBlockWidth codes.
constexpr size_t kCodeBlockVectorCount = kCodeBlockWidth / kHalfCount;

HWY_INLINE HalfVector load_codes(const int16_t* codes) { return hn::LoadU(kHalves, codes); }

// Rounds to nearest and saturates. Every 16 bytes of the result have 4 codes of `first`, then 4 of `second`.
HWY_INLINE HalfVector pack_codes(FloatVector first, FloatVector second) {
  return {HALOGRAPH_X86(packs_epi32)(HALOGRAPH_X86(cvtps_epi32)(first.raw),
                                     HALOGRAPH_X86(cvtps_epi32)(second.raw))};
}

// From the order of pack_codes to all of `first` and then all of `second`, and back.
HWY_INLINE HalfVector separate_vectors(HalfVector codes) {
#if HWY_TARGET == HWY_AVX3
  return {_mm512_maskz_permutexvar_epi64(UINT8_MAX, _mm512_setr_epi64(0, 2, 4, 6, 1, 3, 5, 7), codes.raw)};
#else
  return {_mm256_permute4x64_epi64(codes.raw, 0xd8)};
#endif
}

HWY_INLINE HalfVector interleave_vectors(HalfVector codes) {
#if HWY_TARGET == HWY_AVX3
  return {_mm512_maskz_permutexvar_epi64(UINT8_MAX, _mm512_setr_epi64(0, 4, 1, 5, 2, 6, 3, 7), codes.raw)};
#else
  return separate_vectors(codes);
#endif
}

HWY_INLINE HalfVector scale_codes(HalfVector codes, const CodeScales& scales, size_t column) {
  return hn::MulFixedPoint15(hn::Mul(codes, load_codes(scales.multipliers + column)),
                             load_codes(scales.fractions + column));
}

// The kHalfCount bits at `address`.
HWY_INLINE auto load_code_mask(const uint8_t* address) {
#if HWY_TARGET == HWY_AVX2
  int16_t bits = 0;
  std::memcpy(&bits, address, sizeof(bits));
  static constexpr int16_t kBits[kHalfCount] = {1,   2,   4,    8,    16,   32,   64,    128,
                                                256, 512, 1024, 2048, 4096, 8192, 16384, INT16_MIN};
  return hn::TestBit(hn::Set(kHalves, bits), load_codes(kBits));
#else
  return hn::LoadMaskBits(kHalves, address);
#endif
}

template <typename Mask>
HWY_INLINE void store_code_mask(Mask mask, uint8_t* address) {
#if HWY_TARGET == HWY_AVX2
  // Highway uses PEXT, which is slow on some processors.
  const auto bits = static_cast<uint16_t>(_mm_movemask_epi8(
      _mm_packs_epi16(_mm256_castsi256_si128(mask.raw), _mm256_extracti128_si256(mask.raw, 1))));
  std::memcpy(address, &bits, sizeof(bits));
#else
  hn::StoreMaskBits(kHalves, mask, address);
#endif
}

// The last steps of a CodeOutput. codes[part][index] are the columns from `column` on of row get_row(index).
template <size_t kPartCount, size_t kRowCount, typename GetRow>
HWY_INLINE void finish_codes(HalfVector (&codes)[kPartCount][kRowCount], const GetRow& get_row, size_t column,
                             const CodeOutput& output) {
  const size_t stride = output.column_count;
  const auto store_rows = [&](const auto& apply_mask, const auto& get_magnitudes) HALOGRAPH_INLINE {
    visit_block<kPartCount, 1>([&](size_t part, size_t /*index*/) HALOGRAPH_INLINE {
      const size_t first_column = column + part * kHalfCount;
      auto magnitudes = hn::LoadU(kUnsignedHalves, output.maxima + first_column);
      visit_block<kRowCount, 1>([&](size_t index, size_t /*part*/) HALOGRAPH_INLINE {
        const size_t row = get_row(index);
        const HalfVector result = apply_mask(
            codes[part][index], row * (stride / kMaskColumnsPerByte) + first_column / kMaskColumnsPerByte);
        hn::StoreU(result, kHalves, output.codes + row * stride + first_column);
        magnitudes = hn::Max(magnitudes, hn::BitCast(kUnsignedHalves, get_magnitudes(result)));
      });
      hn::StoreU(magnitudes, kUnsignedHalves, output.maxima + first_column);
    });
  };
  const auto compute_magnitudes = [](HalfVector row) HALOGRAPH_INLINE { return hn::Abs(row); };
  uint8_t* masks = output.masks;
  if (output.rectifies) {
    store_rows(
        [&](HalfVector row, size_t offset) HALOGRAPH_INLINE {
          const auto is_kept = hn::And(load_code_mask(masks + offset), hn::Gt(row, hn::Zero(kHalves)));
          store_code_mask(is_kept, masks + offset);
          return hn::IfThenElseZero(is_kept, row);
        },
        [](HalfVector row) HALOGRAPH_INLINE { return row; });
  } else if (masks != nullptr) {
    store_rows([&](HalfVector row, size_t offset)
                   HALOGRAPH_INLINE { return hn::IfThenElseZero(load_code_mask(masks + offset), row); },
               compute_magnitudes);
  } else {
    store_rows([](HalfVector row, size_t /*offset*/) HALOGRAPH_INLINE { return row; }, compute_magnitudes);
  }
}

}  // namespace halograph::HWY_NAMESPACE
#endif
HWY_AFTER_NAMESPACE();

#endif
