// Applies a RowOutput to sums in registers. Highway includes this file once per instruction set.
#if defined(HALOGRAPH_KERNELS_ROW_OUTPUT_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef HALOGRAPH_KERNELS_ROW_OUTPUT_INL_H
#undef HALOGRAPH_KERNELS_ROW_OUTPUT_INL_H
#else
#define HALOGRAPH_KERNELS_ROW_OUTPUT_INL_H
#endif

#include "kernels/row_output.h"
#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {

using IntegerVector = hn::Vec<decltype(kIntegers)>;

// Calls body(row, part) for each vector of a block.
template <size_t kRowCount, size_t kPartCount, typename Body>
HWY_INLINE void visit_block(const Body& body) {
  HALOGRAPH_UNROLL
  for (size_t row = 0; row < kRowCount; ++row) {
    HALOGRAPH_UNROLL
    for (size_t part = 0; part < kPartCount; ++part) {
      body(row, part);
    }
  }
}

// As integers, magnitudes have the same order, and NaN is the largest.
HWY_INLINE IntegerVector get_magnitude_bits(FloatVector values) {
  return hn::BitCast(kIntegers, hn::Abs(values));
}

HWY_INLINE void raise_maxima(IntegerVector magnitudes, float* maxima) {
  const IntegerVector previous = hn::BitCast(kIntegers, hn::LoadU(kFloats, maxima));
  hn::StoreU(hn::BitCast(kFloats, hn::Max(previous, magnitudes)), kFloats, maxima);
}

// load_mask. With AVX2, all parts of a line share one broadcast from the memory.
HWY_INLINE FloatMask load_line_mask(const uint8_t* row, size_t column) {
#if HWY_TARGET == HWY_AVX2
  uint16_t bits = 0;
  std::memcpy(&bits, row + column / kColumnAlignment * sizeof(bits), sizeof(bits));
  static constexpr uint32_t kBits[kColumnAlignment] = {1,   2,   4,    8,    16,   32,   64,    128,
                                                       256, 512, 1024, 2048, 4096, 8192, 16384, 32768};
  const WordVector copies = hn::BitCast(kWords, hn::Set(hn::Repartition<uint16_t, decltype(kWords)>(), bits));
  return hn::RebindMask(kFloats, hn::TestBit(copies, load_words(kBits + column % kColumnAlignment)));
#else
  return load_mask(row, column);
#endif
}

// sums[index] are the columns from `column` on of row get_row(index).
template <size_t kRowCount, size_t kPartCount, typename GetRow>
HWY_INLINE void finish_block(FloatVector (&sums)[kRowCount][kPartCount], const GetRow& get_row, size_t column,
                             const RowOutput& output) {
  const size_t stride = output.column_count;
  const auto visit_sums = [&](const auto& body) HALOGRAPH_INLINE {
    visit_block<kRowCount, kPartCount>([&](size_t index, size_t part) HALOGRAPH_INLINE {
      body(sums[index][part], get_row(index), part * kLaneCount);
    });
  };
  if (const float* row_scales = output.row_scales) {
    visit_sums([&](FloatVector& sum, size_t row, size_t /*offset*/)
                   HALOGRAPH_INLINE { sum = hn::Mul(sum, hn::Set(kFloats, row_scales[row])); });
  }
  if (const float* addend = output.addend) {
    visit_sums([&](FloatVector& sum, size_t row, size_t offset) HALOGRAPH_INLINE {
      if (row < output.addend_row_count) {
        sum = hn::Add(sum, hn::LoadU(kFloats, addend + column + row * stride + offset));
      }
    });
  }
  if (output.masks != nullptr) {
    uint8_t* masks = output.masks + column / kMaskColumnsPerByte;
    const size_t mask_stride = stride / kMaskColumnsPerByte;
    const FloatVector scale = hn::Set(kFloats, output.mask_scale);
    if (output.rectifies) {
      visit_block<kRowCount, 1>([&](size_t index, size_t /*part*/) HALOGRAPH_INLINE {
        uint8_t* row_masks = masks + get_row(index) * mask_stride;
        FloatMask is_kept[kPartCount];
        visit_block<1, kPartCount>([&](size_t /*index*/, size_t part) HALOGRAPH_INLINE {
          is_kept[part] =
              hn::And(load_line_mask(row_masks, part * kLaneCount), is_positive_or_nan(sums[index][part]));
        });
        visit_block<1, kPartCount>([&](size_t /*index*/, size_t part) HALOGRAPH_INLINE {
          store_mask(is_kept[part], row_masks, part * kLaneCount);
          sums[index][part] = hn::IfThenElseZero(is_kept[part], hn::Mul(sums[index][part], scale));
        });
      });
    } else {
      visit_sums([&](FloatVector& sum, size_t row, size_t offset) HALOGRAPH_INLINE {
        sum = hn::IfThenElseZero(load_line_mask(masks + row * mask_stride, offset), hn::Mul(sum, scale));
      });
    }
  } else if (output.rectifies) {
    visit_sums([&](FloatVector& sum, size_t /*row*/, size_t /*offset*/)
                   HALOGRAPH_INLINE { sum = hn::IfThenElseZero(is_positive_or_nan(sum), sum); });
  }
  float* values = output.values + column;
  visit_sums([&](FloatVector& sum, size_t row, size_t offset)
                 HALOGRAPH_INLINE { hn::StoreU(sum, kFloats, values + row * stride + offset); });
  if (float* maxima = output.maxima) {
    HALOGRAPH_UNROLL
    for (size_t part = 0; part < kPartCount; ++part) {
      IntegerVector magnitudes = get_magnitude_bits(sums[0][part]);
      HALOGRAPH_UNROLL
      for (size_t index = 1; index < kRowCount; ++index) {
        magnitudes = hn::Max(magnitudes, get_magnitude_bits(sums[index][part]));
      }
      raise_maxima(magnitudes, maxima + column + part * kLaneCount);
    }
  }
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
