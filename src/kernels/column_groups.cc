#include "kernels/column_groups.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/column_groups.cc"
#include <hwy/foreach_target.h>

#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

HWY_INLINE void zero_last_columns(float* row, uint32_t column_count) {
  HALOGRAPH_UNROLL
  for (uint32_t column = 0; column < kColumnAlignment; column += kLaneCount) {
    hn::StoreU(hn::Zero(kFloats), kFloats, row + column_count - kColumnAlignment + column);
  }
}

}  // namespace

void scale_column_groups(MatrixView rows, MatrixView factors, ColumnGroups groups, MatrixView output) {
  const size_t whole_width = size_t{groups.width} / kLaneCount * kLaneCount;
  const FloatMask tail_mask = hn::FirstN(kFloats, groups.width % kLaneCount);
  for (uint32_t row = 0; row < output.row_count; ++row) {
    const float* values = rows.get_row(row);
    float* results = output.get_row(row);
    zero_last_columns(results, output.column_count);
    for (uint32_t group = 0; group < groups.count; ++group, values += groups.width, results += groups.width) {
      const FloatVector factor = hn::Set(kFloats, factors.get_row(row)[group]);
      for (size_t column = 0; column < whole_width; column += kLaneCount) {
        hn::StoreU(hn::Mul(hn::LoadU(kFloats, values + column), factor), kFloats, results + column);
      }
      if (whole_width < groups.width) {
        hn::BlendedStore(hn::Mul(hn::LoadU(kFloats, values + whole_width), factor), tail_mask, kFloats,
                         results + whole_width);
      }
    }
  }
}

void multiply_column_groups(MatrixView left, MatrixView right, ColumnGroups groups, MatrixView output) {
  const size_t whole_width = size_t{groups.width} / kLaneCount * kLaneCount;
  const FloatMask tail_mask = hn::FirstN(kFloats, groups.width % kLaneCount);
  for (uint32_t row = 0; row < output.row_count; ++row) {
    zero_last_columns(output.get_row(row), output.column_count);
    for (size_t group = 0; group < groups.count; ++group) {
      const auto multiply_vectors = [&](size_t column) HALOGRAPH_INLINE {
        column += group * groups.width;
        return hn::Mul(hn::LoadU(kFloats, left.get_row(row) + column),
                       hn::LoadU(kFloats, right.get_row(row) + column));
      };
      FloatVector sum = whole_width < groups.width
                            ? hn::IfThenElseZero(tail_mask, multiply_vectors(whole_width))
                            : hn::Zero(kFloats);
      for (size_t column = 0; column < whole_width; column += kLaneCount) {
        sum = hn::Add(sum, multiply_vectors(column));
      }
      output.get_row(row)[group] = hn::GetLane(hn::SumOfLanes(kFloats, sum));
    }
  }
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(scale_column_groups);
HWY_EXPORT(multiply_column_groups);

void scale_groups(const MatrixView& rows, const MatrixView& factors, ColumnGroups groups,
                  const MatrixView& output) {
  HALOGRAPH_DISPATCH(scale_column_groups)(rows, factors, groups, output);
}

void compute_group_products(const MatrixView& left, const MatrixView& right, ColumnGroups groups,
                            const MatrixView& output) {
  HALOGRAPH_DISPATCH(multiply_column_groups)(left, right, groups, output);
}

}  // namespace halograph
#endif
