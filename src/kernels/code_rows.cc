#include "kernels/code_rows.h"

#include <array>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/code_rows.cc"
#include <hwy/foreach_target.h>

#include "kernels/code_rows-inl.h"

HWY_BEFORE_NAMESPACE();
#ifdef HALOGRAPH_X86
namespace halograph::HWY_NAMESPACE {

void rescale_rows(int16_t* codes, size_t row_count, size_t column_count, CodeScales scales) {
  for (size_t first_row = 0; first_row < row_count; first_row += kStripRowCount) {
    for (size_t column = 0; column < column_count; column += kHalfCount) {
      int16_t* block = codes + first_row * column_count + column;
      HalfVector rows[kStripRowCount];
      visit_block<kStripRowCount, 1>([&](size_t row, size_t /*part*/) HALOGRAPH_INLINE {
        rows[row] = scale_codes(load_codes(block + row * column_count), scales, column);
      });
      visit_block<kStripRowCount, 1>([&](size_t row, size_t /*part*/) HALOGRAPH_INLINE {
        hn::StoreU(rows[row], kHalves, block + row * column_count);
      });
    }
  }
}

void round_rows(const float* values, const float* factors, size_t row_count, size_t column_count,
                int16_t* codes) {
  for (size_t row = 0; row < row_count; ++row) {
    for (size_t column = 0; column < column_count; column += kHalfCount) {
      const auto load_values = [&](size_t index) HALOGRAPH_INLINE {
        return hn::Mul(hn::LoadU(kFloats, values + row * column_count + index),
                       hn::LoadU(kFloats, factors + index));
      };
      hn::StoreU(separate_vectors(pack_codes(load_values(column), load_values(column + kLaneCount))), kHalves,
                 codes + row * column_count + column);
    }
  }
}

void widen_rows(const int16_t* codes, const float* steps, size_t row_count, size_t column_count,
                float* values) {
  constexpr hn::Rebind<int16_t, decltype(kFloats)> kCodes;
  for (size_t row = 0; row < row_count; ++row) {
    for (size_t column = 0; column < column_count; column += kLaneCount) {
      const size_t index = row * column_count + column;
      const FloatVector floats =
          hn::ConvertTo(kFloats, hn::PromoteTo(kIntegers, hn::LoadU(kCodes, codes + index)));
      hn::StoreU(hn::Mul(floats, hn::LoadU(kFloats, steps + column)), kFloats, values + index);
    }
  }
}

}  // namespace halograph::HWY_NAMESPACE
#endif
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

void compute_code_scales(const uint16_t* maxima, uint32_t column_count, const CodeScales& scales,
                         float* steps) {
  constexpr int32_t kOne = 1 << 15;
  for (size_t column = 0; column < column_count; ++column) {
    const int32_t maximum = std::max<int32_t>(maxima[column], 1);
    const int32_t multiplier = INT16_MAX / maximum;
    const int32_t fraction = kMaxInt16Code * kOne / (multiplier * maximum);
    scales.multipliers[column] = static_cast<int16_t>(multiplier);
    scales.fractions[column] = static_cast<int16_t>(fraction);
    steps[column] *= maxima[column] > 0 ? kOne / static_cast<float>(multiplier * fraction) : 0;
  }
}

void rescale_codes(int16_t* codes, uint32_t row_count, uint32_t column_count, const CodeScales& scales) {
  HALOGRAPH_DISPATCH_STRIPS(rescale_rows)(codes, row_count, column_count, scales);
}

void encode_rows(const float* values, const float* factors, uint32_t row_count, uint32_t column_count,
                 int16_t* codes) {
  HALOGRAPH_DISPATCH_STRIPS(round_rows)(values, factors, row_count, column_count, codes);
}

void decode_rows(const int16_t* codes, const float* steps, uint32_t row_count, uint32_t column_count,
                 float* values) {
  HALOGRAPH_DISPATCH_STRIPS(widen_rows)(codes, steps, row_count, column_count, values);
}

// The table repeats an arithmetic progression whose step is near the golden ratio.
const float* select_row_dither(uint64_t key) {
  constexpr size_t kPeriod = 1024;
  static constexpr auto kTable = [] {
    constexpr size_t kStep = 633;
    std::array<float, kPeriod + kDitherRowCount> table = {};
    for (size_t index = 0; index < table.size(); ++index) {
      table[index] = (static_cast<float>(index * kStep % kPeriod) + 0.5F) / kPeriod - 0.5F;
    }
    return table;
  }();
  return &kTable[key % kPeriod];
}

}  // namespace halograph
#endif
