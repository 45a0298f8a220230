// Packs rows of 8-bit codes into the panels that the quantized products read.
#include <algorithm>
#include <array>

#include "kernels/quantized_product.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/quantized_packing.cc"
#include <hwy/foreach_target.h>

#include "kernels/gemm-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

// Writes kLaneCount words, each with the codes of four `rows` in one column, after an exclusive or with
// `mask`.
HWY_INLINE void store_row_quad(const uint8_t* const (&rows)[4], size_t column, WordVector mask,
                               uint32_t* words) {
  const auto load_codes = [&](size_t row) HALOGRAPH_INLINE {
    return hn::PromoteTo(kWords, hn::LoadU(Uint8Format::kCodes, rows[row] + column));
  };
  const WordVector lower = hn::Or(load_codes(0), hn::ShiftLeft<8>(load_codes(1)));
  const WordVector upper = hn::Or(hn::ShiftLeft<16>(load_codes(2)), hn::ShiftLeft<24>(load_codes(3)));
  hn::StoreU(hn::Xor(hn::Or(lower, upper), mask), kWords, words + column);
}

// The same for kPanelWidth columns of the four rows from `first_row` on.
template <bool kIsContiguous>
HWY_INLINE void store_panel_quad(const uint8_t* first_row, size_t stride, WordVector mask, uint32_t* words) {
  const uint8_t* const rows[4] = {first_row, first_row + stride, first_row + 2 * stride,
                                  first_row + 3 * stride};
#ifdef HALOGRAPH_X86
  const auto load_row = [&](size_t row) HALOGRAPH_INLINE {
    return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(rows[row]));
  };
  const auto store_words = [&](WordVector values, size_t column) HALOGRAPH_INLINE {
    hn::StoreU(hn::Xor(values, mask), kWords, words + column);
  };
#endif
#if HWY_TARGET == HWY_AVX3
  const auto load_rows = [&](size_t row) HALOGRAPH_INLINE {
    return kIsContiguous ? load_words(rows[row]).raw
                         : _mm512_inserti64x4(_mm512_castsi256_si512(load_row(row)), load_row(row + 1), 1);
  };
  const __m512i first = load_rows(0);
  const __m512i second = load_rows(2);
  const __m512i word_order = _mm512_setr_epi32(0, 8, 16, 24, 1, 9, 17, 25, 2, 10, 18, 26, 3, 11, 19, 27);
  const __m512i byte_order = _mm512_setr4_epi32(0x0c080400, 0x0d090501, 0x0e0a0602, 0x0f0b0703);
  HALOGRAPH_UNROLL
  for (int half = 0; half < 2; ++half) {
    const __m512i indices = _mm512_add_epi32(word_order, _mm512_set1_epi32(4 * half));
    store_words({_mm512_shuffle_epi8(_mm512_permutex2var_epi32(first, indices, second), byte_order)},
                half * size_t{kLaneCount});
  }
#elif HWY_TARGET == HWY_AVX2
  const auto store_pairs = [&](__m256i first, __m256i second, size_t column) HALOGRAPH_INLINE {
    const WordVector lower = {_mm256_unpacklo_epi16(first, second)};
    const WordVector upper = {_mm256_unpackhi_epi16(first, second)};
    store_words(hn::ConcatLowerLower(kWords, upper, lower), column);
    store_words(hn::ConcatUpperUpper(kWords, upper, lower), column + kColumnAlignment);
  };
  const __m256i codes[4] = {load_row(0), load_row(1), load_row(2), load_row(3)};
  store_pairs(_mm256_unpacklo_epi8(codes[0], codes[1]), _mm256_unpacklo_epi8(codes[2], codes[3]), 0);
  store_pairs(_mm256_unpackhi_epi8(codes[0], codes[1]), _mm256_unpackhi_epi8(codes[2], codes[3]), kLaneCount);
#else
  for (size_t column = 0; column < kPanelWidth; column += kLaneCount) {
    store_row_quad(rows, column, mask, words);
  }
#endif
}

}  // namespace

// `rows` has at most kPanelWidth quantized columns. Missing rows are zero in a right operand.
void interleave_row_quads(const MatrixView& rows, OperandSide side, uint32_t* panel) {
  const WordVector mask = hn::Set(kWords, side == OperandSide::kRight ? 0x80808080 : 0);
  const size_t quad_count = rows.column_count == kPanelWidth ? rows.row_count / 4 : 0;
  const auto store_quads = [&]<bool kIsContiguous>(size_t stride, WordVector quad_mask) HALOGRAPH_INLINE {
    const uint8_t* codes = rows.get_row<uint8_t>(0);
#pragma GCC unroll 2
    for (size_t quad = 0; quad < quad_count; ++quad, codes += 4 * stride, panel += kPanelWidth) {
      store_panel_quad<kIsContiguous>(codes, stride, quad_mask, panel);
    }
  };
  if (rows.stride != kPanelWidth) {
    store_quads.operator()<false>(rows.stride, mask);
  } else if (side == OperandSide::kRight) {
    store_quads.operator()<true>(kPanelWidth, mask);
  } else {
    store_quads.operator()<true>(kPanelWidth, hn::Zero(kWords));
  }
  size_t row = 4 * quad_count;
  std::array<uint8_t, kPanelWidth> zero_row;
  zero_row.fill(get_zero_code(rows.type));
  const auto get_codes = [&](size_t index) {
    return index < rows.row_count ? rows.get_row<uint8_t>(index) : zero_row.data();
  };
  static_assert(4 * PackedMatrix::kQuantizedDepthAlignment == kColumnAlignment);
  for (; row < pad_column_count(rows.row_count); row += 4, panel += kPanelWidth) {
    for (size_t column = 0; column < std::min(rows.column_count, kPanelWidth); column += kLaneCount) {
      store_row_quad({get_codes(row), get_codes(row + 1), get_codes(row + 2), get_codes(row + 3)}, column,
                     mask, panel);
    }
  }
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(interleave_row_quads);

void internal::pack_quantized_panel(const MatrixView& rows, OperandSide side, uint32_t* panel) {
  HALOGRAPH_DISPATCH(interleave_row_quads)(rows, side, panel);
}

}  // namespace halograph
#endif
