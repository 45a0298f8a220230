#include "kernels/elementwise.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/elementwise.cc"
#include <hwy/foreach_target.h>

#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {

// `addend` is absent if its data is null.
void compute_products(MatrixView left, MatrixView right, MatrixView addend, MatrixView output) {
  const auto multiply_values = [&](bool has_addend) HALOGRAPH_INLINE {
    for (size_t row = 0; row < output.row_count; ++row) {
      visit_column_groups(output.column_count, [&]<uint32_t kCount>(size_t column) HALOGRAPH_INLINE {
        const auto load_values = [&](const MatrixView& rows, size_t part) HALOGRAPH_INLINE {
          return hn::LoadU(kFloats, rows.get_row(row) + column + part * kLaneCount);
        };
        Vectors<kCount> results;
        HALOGRAPH_UNROLL
        for (size_t part = 0; part < kCount; ++part) {
          results.parts[part] = hn::MulAdd(load_values(left, part), load_values(right, part),
                                           has_addend ? load_values(addend, part) : hn::Zero(kFloats));
        }
        store_vectors<Float32Format>(results, output.get_row(row) + column);
      });
    }
  };
  addend.data != nullptr ? multiply_values(true) : multiply_values(false);
}

void sum_column_products(MatrixView left, MatrixView right, float* sums) {
  visit_column_groups(left.column_count, [&]<uint32_t kCount>(size_t column) HALOGRAPH_INLINE {
    Vectors<kCount> products;
    products.parts[0] = products.parts[kCount - 1] = hn::Zero(kFloats);
    for (size_t row = 0; row < left.row_count; ++row) {
      const auto left_values = load_vectors<Float32Format, kCount>(left.get_row(row) + column);
      const auto right_values = load_vectors<Float32Format, kCount>(right.get_row(row) + column);
      HALOGRAPH_UNROLL
      for (size_t part = 0; part < kCount; ++part) {
        products.parts[part] =
            hn::MulAdd(left_values.parts[part], right_values.parts[part], products.parts[part]);
      }
    }
    HALOGRAPH_UNROLL
    for (size_t part = 0; part < kCount; ++part) {
      float* total = sums + column + part * kLaneCount;
      hn::StoreU(hn::Add(hn::LoadU(kFloats, total), products.parts[part]), kFloats, total);
    }
  });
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
