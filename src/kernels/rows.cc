#include "kernels/rows.h"

#include "common/error.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/rows.cc"
#include <hwy/foreach_target.h>

#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

template <typename Source, typename Destination, bool kScale, bool kAccumulate>
HWY_NOINLINE void copy_typed_rows(MatrixView source, MatrixView destination, CopyOptions options) {
  const uint32_t row_count = options.destination_rows != nullptr ? source.row_count : destination.row_count;
  visit_column_count(source.column_count, [&](size_t column_count) HALOGRAPH_INLINE {
    for (uint32_t row = 0; row < row_count; ++row) {
      const auto* input =
          source.get_row<typename Source::Element>(options.source_rows ? options.source_rows[row] : row);
      auto* output = destination.get_row<typename Destination::Element>(
          options.destination_rows ? options.destination_rows[row] - options.first_destination_row : row);
      const FloatVector scale = hn::Set(kFloats, options.row_scales ? options.row_scales[row] : 1);
      visit_column_groups(column_count, [&]<uint32_t kCount>(size_t column) HALOGRAPH_INLINE {
        Vectors<kCount> values = load_vectors<Source, kCount>(input + column);
        const Vectors<kCount> previous =
            kAccumulate ? load_vectors<Destination, kCount>(output + column) : values;
        HALOGRAPH_UNROLL
        for (uint32_t part = 0; part < kCount; ++part) {
          const FloatVector scaled = kScale ? hn::Mul(values.parts[part], scale) : values.parts[part];
          values.parts[part] = kAccumulate ? hn::Add(scaled, previous.parts[part]) : scaled;
        }
        store_vectors<Destination>(values, output + column);
      });
    }
  });
}

}  // namespace

void convert_rows(const MatrixView& source, const MatrixView& destination, const CopyOptions& options) {
  visit_format(source.type, [&]<typename Source>(Source) {
    visit_format(destination.type, [&]<typename Destination>(Destination) {
      if (options.accumulate) {
        copy_typed_rows<Source, Destination, true, true>(source, destination, options);
      } else if (options.row_scales != nullptr) {
        copy_typed_rows<Source, Destination, true, false>(source, destination, options);
      } else {
        copy_typed_rows<Source, Destination, false, false>(source, destination, options);
      }
    });
  });
}

void sum_columns(MatrixView rows, float* sums) {
  for (uint32_t column = 0; column < rows.column_count; column += kLaneCount) {
    FloatVector even_sum = hn::Zero(kFloats);
    FloatVector odd_sum = hn::Zero(kFloats);
    uint32_t row = 0;
    for (; row + 1 < rows.row_count; row += 2) {
      even_sum = hn::Add(even_sum, hn::LoadU(kFloats, rows.get_row(row) + column));
      odd_sum = hn::Add(odd_sum, hn::LoadU(kFloats, rows.get_row(row + 1) + column));
    }
    if (row < rows.row_count) {
      even_sum = hn::Add(even_sum, hn::LoadU(kFloats, rows.get_row(row) + column));
    }
    hn::StoreU(hn::Add(hn::LoadU(kFloats, sums + column), hn::Add(even_sum, odd_sum)), kFloats,
               sums + column);
  }
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(convert_rows);
HWY_EXPORT(sum_columns);

void copy_rows(const MatrixView& source, const MatrixView& destination, const CopyOptions& options) {
  check_invariant(source.column_count == destination.column_count &&
                      (options.source_rows != nullptr || options.destination_rows != nullptr ||
                       source.row_count == destination.row_count),
                  "the operands of copy_rows have matching shapes");
  if (options.source_rows == nullptr && options.destination_rows == nullptr &&
      options.row_scales == nullptr && source.is_contiguous() && destination.is_contiguous()) {
    HALOGRAPH_DISPATCH(convert_rows)(source.get_flattened(), destination.get_flattened(), options);
  } else {
    HALOGRAPH_DISPATCH(convert_rows)(source, destination, options);
  }
}

void fill_with_zeros(const MatrixView& rows) {
  const size_t row_bytes = rows.column_count * get_element_size(rows.type);
  if (rows.is_contiguous()) {
    std::memset(rows.data, 0, rows.row_count * row_bytes);
    return;
  }
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    std::memset(rows.get_rows({row, row + 1}).data, 0, row_bytes);
  }
}

void add_column_sums(const MatrixView& rows, float* sums) { HALOGRAPH_DISPATCH(sum_columns)(rows, sums); }

}  // namespace halograph
#endif
