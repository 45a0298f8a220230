#include "kernels/column_groups.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/column_groups.cc"
#include <hwy/foreach_target.h>

#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

// Computes kCount vectors of a row of scale_groups, from `column` on.
template <uint32_t kCount>
class GroupScaler {
 public:
  HWY_INLINE GroupScaler(ColumnGroups groups, size_t column) : column_(column) {
    const size_t width = size_t{groups.count} * groups.width;
    HALOGRAPH_UNROLL
    for (size_t part = 0; part < kCount; ++part, column += kLaneCount) {
      is_used_[part] = hn::FirstN(kFloats, HWY_MIN(width - HWY_MIN(width, column), kLaneCount));
      first_groups_[part] = HWY_MIN(column / groups.width, groups.count - 1);
      has_factor_[part] = hn::FirstN(kFloats, HWY_MIN(groups.count - first_groups_[part], kLaneCount));
      const FloatVector offsets = hn::Iota(kFloats, static_cast<float>(column % groups.width));
      const FloatVector lanes = hn::Div(offsets, hn::Set(kFloats, static_cast<float>(groups.width)));
      lanes_[part] =
          hn::IndicesFromVec(kFloats, hn::ConvertTo(hn::RebindToSigned<decltype(kFloats)>(), lanes));
    }
  }

  HWY_INLINE FloatVector scale_values(const float* values, const float* factors, size_t part) const {
    const FloatVector scales = hn::TableLookupLanes(
        hn::MaskedLoad(has_factor_[part], kFloats, factors + first_groups_[part]), lanes_[part]);
    return hn::IfThenElseZero(is_used_[part],
                              hn::Mul(hn::LoadU(kFloats, values + column_ + part * kLaneCount), scales));
  }

 private:
  decltype(hn::IndicesFromVec(kFloats, WordVector())) lanes_[kCount];
  FloatMask is_used_[kCount];
  FloatMask has_factor_[kCount];
  size_t first_groups_[kCount];
  size_t column_;
};

}  // namespace

void scale_column_groups(IndexedRows rows, IndexedRows factors, ColumnGroups groups, MatrixView output) {
  visit_column_groups(output.column_count, [&]<uint32_t kCount>(size_t column) HALOGRAPH_INLINE {
    const GroupScaler<kCount> scaler(groups, column);
    for (size_t row = 0; row < output.row_count; ++row) {
      Vectors<kCount> results;
      HALOGRAPH_UNROLL
      for (size_t part = 0; part < kCount; ++part) {
        results.parts[part] = scaler.scale_values(rows.get_row(row), factors.get_row(row), part);
      }
      store_vectors<Float32Format>(results, output.get_row(row) + column);
    }
  });
}

void scatter_column_groups(IndexedRows rows, IndexedRows factors, ColumnGroups groups,
                           const uint32_t* indices, const uint8_t* mask, MatrixView output) {
  visit_column_groups(output.column_count, [&]<uint32_t kCount>(size_t column) HALOGRAPH_INLINE {
    const GroupScaler<kCount> scaler(groups, column);
    for (size_t row = 0; row < rows.matrix.row_count; ++row) {
      if (mask != nullptr && mask[row] == 0) {
        continue;
      }
      float* results = output.get_row(indices[row]) + column;
      Vectors<kCount> sums = load_vectors<Float32Format, kCount>(results);
      HALOGRAPH_UNROLL
      for (size_t part = 0; part < kCount; ++part) {
        __builtin_prefetch(output.get_row(indices[row + kIndexLookahead]) + column + part * kLaneCount, 0, 2);
        sums.parts[part] =
            hn::Add(sums.parts[part], scaler.scale_values(rows.get_row(row), factors.get_row(row), part));
      }
      store_vectors<Float32Format>(sums, results);
    }
  });
}

// kLaneCount rows share the instructions that add across lanes.
void multiply_column_groups(IndexedRows left, IndexedRows right, ColumnGroups groups, MatrixView output) {
  for (size_t first_row = 0; first_row < output.row_count; first_row += kLaneCount) {
    const size_t row_count = HWY_MIN(output.row_count - first_row, kLaneCount);
    const float* left_rows[kLaneCount];
    const float* right_rows[kLaneCount];
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      const size_t row = first_row + HWY_MIN(lane, row_count - 1);
      left_rows[lane] = left.get_row(row);
      right_rows[lane] = right.get_row(row);
      std::fill_n(output.get_row(row) + output.column_count - kColumnAlignment, kColumnAlignment, 0);
    }
    for (size_t group = 0; group < groups.count; ++group) {
      const auto add_vectors = [](FloatVector first, FloatVector second)
                                   HALOGRAPH_INLINE { return hn::Add(first, second); };
      const auto sum_columns = [&](size_t offset) HALOGRAPH_INLINE {
        FloatVector sums[kLaneCount];
        HALOGRAPH_UNROLL
        for (FloatVector& sum : sums) {
          sum = hn::Zero(kFloats);
        }
        const size_t end = (group + 1) * groups.width;
        for (size_t column = group * groups.width + offset; column < end; column += kColumnAlignment) {
          const FloatMask is_used = hn::FirstN(kFloats, HWY_MIN(end - column, kLaneCount));
          HALOGRAPH_UNROLL
          for (size_t lane = 0; lane < kLaneCount; ++lane) {
            const FloatVector products = hn::Mul(hn::MaskedLoad(is_used, kFloats, left_rows[lane] + column),
                                                 hn::MaskedLoad(is_used, kFloats, right_rows[lane] + column));
            sums[lane] = hn::Add(sums[lane], products);
          }
        }
        return reduce_rows([&](uint32_t lane) HALOGRAPH_INLINE { return sums[lane]; }, add_vectors);
      };
      float totals[kLaneCount];
      hn::StoreU(reduce_lines(groups.width, sum_columns, add_vectors), kFloats, totals);
      for (size_t lane = 0; lane < row_count; ++lane) {
        output.get_row(first_row + lane)[group] = totals[lane];
      }
    }
  }
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(scale_column_groups);
HWY_EXPORT(scatter_column_groups);
HWY_EXPORT(multiply_column_groups);

void scale_groups(const IndexedRows& rows, const IndexedRows& factors, ColumnGroups groups,
                  const MatrixView& output) {
  HALOGRAPH_DISPATCH(scale_column_groups)(rows, factors, groups, output);
}

void scatter_scaled_groups(const IndexedRows& rows, const IndexedRows& factors, ColumnGroups groups,
                           const uint32_t* indices, const uint8_t* mask, const MatrixView& output) {
  HALOGRAPH_DISPATCH(scatter_column_groups)(rows, factors, groups, indices, mask, output);
}

void compute_group_products(const IndexedRows& left, const IndexedRows& right, ColumnGroups groups,
                            const MatrixView& output) {
  HALOGRAPH_DISPATCH(multiply_column_groups)(left, right, groups, output);
}

}  // namespace halograph
#endif
