#include "kernels/elementwise.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/elementwise.cc"
#include <hwy/foreach_target.h>

#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {

// `addend` is absent if its data is null.
void compute_products(MatrixView left, MatrixView right, MatrixView addend, MatrixView output) {
  for (uint32_t row = 0; row < output.row_count; ++row) {
    for (uint32_t column = 0; column < output.column_count; column += kLaneCount) {
      const auto load_values = [&](const MatrixView& rows) HALOGRAPH_INLINE {
        return hn::LoadU(kFloats, rows.get_row(row) + column);
      };
      const FloatVector sum = addend.data != nullptr ? load_values(addend) : hn::Zero(kFloats);
      hn::StoreU(hn::MulAdd(load_values(left), load_values(right), sum), kFloats,
                 output.get_row(row) + column);
    }
  }
}

void sum_column_products(MatrixView left, MatrixView right, float* sums) {
  for (uint32_t column = 0; column < left.column_count; column += kLaneCount) {
    FloatVector sum = hn::Zero(kFloats);
    for (uint32_t row = 0; row < left.row_count; ++row) {
      sum = hn::MulAdd(hn::LoadU(kFloats, left.get_row(row) + column),
                       hn::LoadU(kFloats, right.get_row(row) + column), sum);
    }
    hn::StoreU(hn::Add(hn::LoadU(kFloats, sums + column), sum), kFloats, sums + column);
  }
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(compute_products);
HWY_EXPORT(sum_column_products);

void multiply_elements(const MatrixView& left, const MatrixView& right, const MatrixView& output) {
  HALOGRAPH_DISPATCH(compute_products)(left, right, {}, output);
}

void multiply_and_add_elements(const MatrixView& left, const MatrixView& right, const MatrixView& addend,
                               const MatrixView& output) {
  HALOGRAPH_DISPATCH(compute_products)(left, right, addend, output);
}

void add_column_products(const MatrixView& left, const MatrixView& right, float* sums) {
  HALOGRAPH_DISPATCH(sum_column_products)(left, right, sums);
}

}  // namespace halograph
#endif
