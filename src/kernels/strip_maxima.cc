#include "kernels/strip_maxima.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/strip_maxima.cc"
#include <hwy/foreach_target.h>

#include "kernels/code_rows-inl.h"

HWY_BEFORE_NAMESPACE();
#ifdef HALOGRAPH_X86
namespace halograph::HWY_NAMESPACE {

void measure_strips(StripSource source, size_t strip_count, uint32_t strip_step, float* maxima) {
  constexpr hn::Rebind<int16_t, decltype(kFloats)> kCodes;
  const size_t stride = source.column_count;
  for (size_t strip = 0; strip < strip_count; ++strip, maxima += stride) {
    const StripSource rows = source.skip_rows(strip * strip_step * kStripRowCount);
    for (size_t column = 0; column < stride; column += kLaneCount) {
      auto codes = hn::Zero(kCodes);
      IntegerVector bits = hn::Zero(kIntegers);
      if (rows.codes != nullptr) {
        visit_block<kStripRowCount, 1>([&](size_t row, size_t /*part*/) HALOGRAPH_INLINE {
          codes = hn::Max(codes, hn::Abs(hn::LoadU(kCodes, rows.codes + row * stride + column)));
        });
        bits = hn::BitCast(kIntegers, hn::ConvertTo(kFloats, hn::PromoteTo(kIntegers, codes)));
      } else {
        visit_block<kStripRowCount, 1>([&](size_t row, size_t /*part*/) HALOGRAPH_INLINE {
          bits = hn::Max(bits, get_magnitude_bits(hn::LoadU(kFloats, rows.values + row * stride + column)));
        });
      }
      hn::StoreU(hn::BitCast(kFloats, bits), kFloats, maxima + column);
    }
  }
}

}  // namespace halograph::HWY_NAMESPACE
#endif
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

void compute_strip_maxima(const StripSource& source, uint32_t strip_count, uint32_t strip_step,
                          float* maxima) {
  HALOGRAPH_DISPATCH_STRIPS(measure_strips)(source, strip_count, strip_step, maxima);
}

}  // namespace halograph
#endif
