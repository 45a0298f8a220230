#include "kernels/reproducible_product.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/reproducible_product.cc"
#include <hwy/foreach_target.h>

#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {

template <uint32_t kRowCount, uint32_t kVectorCount>
HWY_INLINE void add_unfused_block(const StridedMatrix& left, const MatrixView& right, const MatrixView& sums,
                                  size_t first_row, size_t first_column) {
  FloatVector block[kRowCount][kVectorCount];
  const auto visit_block = [&](const auto& body) HALOGRAPH_INLINE {
    HALOGRAPH_UNROLL for (size_t row = 0; row < kRowCount; ++row) {
      HALOGRAPH_UNROLL for (size_t part = 0; part < kVectorCount; ++part) {
        body(block[row][part], first_row + row, first_column + part * kLaneCount);
      }
    }
  };
  visit_block([&](FloatVector& sum, size_t row, size_t column)
                  HALOGRAPH_INLINE { sum = hn::LoadU(kFloats, sums.get_row(row) + column); });
  for (size_t term = 0; term < right.row_count; ++term) {
    visit_block([&](FloatVector& sum, size_t row, size_t column) HALOGRAPH_INLINE {
      const FloatVector factor =
          hn::Set(kFloats, left.values[row * left.row_stride + term * left.column_stride]);
      sum = hn::Add(sum, hn::Mul(factor, hn::LoadU(kFloats, right.get_row(term) + column)));
    });
  }
  visit_block([&](FloatVector& sum, size_t row, size_t column)
                  HALOGRAPH_INLINE { hn::StoreU(sum, kFloats, sums.get_row(row) + column); });
}

void add_unfused_product(StridedMatrix left, MatrixView right, MatrixView sums) {
  constexpr uint32_t kBlockRowCount = kHas32Registers ? 8 : 4;
  visit_column_groups(sums.column_count, [&]<uint32_t kVectorCount>(size_t column) HALOGRAPH_INLINE {
    size_t row = 0;
    for (; row + kBlockRowCount <= sums.row_count; row += kBlockRowCount) {
      add_unfused_block<kBlockRowCount, kVectorCount>(left, right, sums, row, column);
    }
    for (; row < sums.row_count; ++row) {
      add_unfused_block<1, kVectorCount>(left, right, sums, row, column);
    }
  });
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(add_unfused_product);

void add_reproducible_product(const StridedMatrix& left, const MatrixView& right, const MatrixView& sums) {
  HALOGRAPH_DISPATCH(add_unfused_product)(left, right, sums);
}

}  // namespace halograph
#endif
