#include "kernels/int16_rows.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/int16_rows.cc"
#include <hwy/foreach_target.h>

#include "kernels/int16-inl.h"

#ifdef HALOGRAPH_X86
HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

void multiply_scales(MatrixView rows, const float* factors, float* products) {
#pragma omp simd
  for (size_t row = 0; row < rows.row_count; ++row) {
    products[row] = rows.row_scales[row] * factors[row];
  }
}

void quantize_rows(MatrixView values, MatrixView output, const float* row_scales) {
  encode_rows(
      values, output, 1, [](FloatVector vector) HALOGRAPH_INLINE { return vector; },
      [](auto group, size_t /*row*/, const float* row_values, FloatVector factor) HALOGRAPH_INLINE {
        return join_low_halves(round_products(group.load_values(row_values, 0), factor),
                               round_products(group.load_values(row_values, 1), factor));
      });
  if (row_scales != nullptr) {
    multiply_scales(output, row_scales, output.row_scales);
  }
}

template <bool kAccumulate>
void dequantize_rows(MatrixView source, MatrixView destination, CopyOptions options) {
  const uint32_t row_count = options.destination_rows != nullptr ? source.row_count : destination.row_count;
  get_prefetch_queue().prefetch_lines(size_t{row_count} * source.column_count / kLaneCount);
  visit_column_count(source.column_count, [&](size_t column_count) HALOGRAPH_INLINE {
    for (size_t row = 0; row < row_count; ++row) {
      const size_t source_row = options.source_rows ? options.source_rows[row] : row;
      float* output = destination.get_row(
          options.destination_rows ? options.destination_rows[row] - options.first_destination_row : row);
      const float scale = source.row_scales[source_row] * kDecodedUnit;
      const FloatVector scales =
          hn::Set(kFloats, options.row_scales ? scale * options.row_scales[row] : scale);
      visit_code_groups(column_count, [&](auto group) HALOGRAPH_INLINE {
        const WordVector words = group.load_codes(source.get_row<uint16_t>(source_row));
        HALOGRAPH_UNROLL
        for (size_t part = 0; part < group.kPartCount; ++part) {
          const FloatVector codes = decode_codes(words, part);
          hn::StoreU(kAccumulate ? hn::MulAdd(codes, scales, group.load_values(output, part))
                                 : hn::Mul(codes, scales),
                     kFloats, output + group.get_column(part));
        }
      });
    }
  });
}

void gather_codes(MatrixView source, MatrixView destination, const uint32_t* source_rows) {
  visit_column_count(source.column_count, [&](size_t column_count) HALOGRAPH_INLINE {
    for (size_t row = 0; row < destination.row_count; ++row) {
      std::memcpy(destination.get_row<uint16_t>(row), source.get_row<uint16_t>(source_rows[row]),
                  column_count * sizeof(uint16_t));
      destination.row_scales[row] = source.row_scales[source_rows[row]];
    }
  });
}

void add_outlier_terms(std::span<const Outlier> outliers, uint32_t first_row, bool is_transposed,
                       MatrixView right, MatrixView sums) {
  visit_column_count(sums.column_count, [&](size_t column_count) HALOGRAPH_INLINE {
    for (const Outlier outlier : outliers) {
      const float* input = right.get_row(is_transposed ? outlier.row - first_row : outlier.column);
      float* output = sums.get_row(is_transposed ? outlier.column : outlier.row - first_row);
#pragma GCC unroll 4
      for (size_t column = 0; column < column_count; column += kLaneCount) {
        hn::StoreU(hn::MulAdd(hn::Set(kFloats, outlier.value), hn::LoadU(kFloats, input + column),
                              hn::LoadU(kFloats, output + column)),
                   kFloats, output + column);
      }
    }
  });
}

void center_values(MatrixView values, ColumnCentering centering, MatrixView output) {
  visit_column_count(values.column_count, [&](size_t column_count) HALOGRAPH_INLINE {
    for (size_t row = 0; row < values.row_count; ++row) {
      if (row % kColumnAlignment == 0) {
        get_prefetch_queue().prefetch_lines(kColumnAlignment * column_count / kLaneCount);
      }
#pragma GCC unroll 4
      for (size_t column = 0; column < column_count; column += kLaneCount) {
        const auto load_columns = [&](const float* array)
                                      HALOGRAPH_INLINE { return hn::LoadU(kFloats, array + column); };
        const FloatVector deviations =
            hn::Sub(load_columns(values.get_row(row)), load_columns(centering.centers));
        const FloatMask is_kept = hn::Le(hn::Abs(deviations), load_columns(centering.max_deviations));
        hn::StoreU(hn::IfThenElseZero(is_kept, hn::Mul(deviations, load_columns(centering.factors))), kFloats,
                   output.get_row(row) + column);
      }
    }
  });
}

}  // namespace
}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif

#if HWY_ONCE
namespace halograph {

void multiply_row_scales(const MatrixView& rows, const float* factors, float* products) {
  HALOGRAPH_DISPATCH_INT16(multiply_scales)(rows, factors, products);
}

void center_columns(const MatrixView& values, const ColumnCentering& centering, const MatrixView& output) {
  HALOGRAPH_DISPATCH_INT16(center_values)(values, centering, output);
}

void multiply_outliers(std::span<const Outlier> outliers, uint32_t first_row, bool is_transposed,
                       const MatrixView& right, const MatrixView& sums) {
  HALOGRAPH_DISPATCH_INT16(add_outlier_terms)(outliers, first_row, is_transposed, right, sums);
}

void internal::copy_int16_rows(const MatrixView& source, const MatrixView& destination,
                               const CopyOptions& options) {
  if (destination.type == ElementType::kFloat32) {
    return (options.accumulate
                ? HALOGRAPH_DISPATCH_INT16(dequantize_rows<true>)
                : HALOGRAPH_DISPATCH_INT16(dequantize_rows<false>))(source, destination, options);
  }
  const bool is_gather = options.source_rows != nullptr;
  check_invariant(destination.type == ElementType::kInt16 &&
                      source.type == (is_gather ? ElementType::kInt16 : ElementType::kFloat32) &&
                      options.destination_rows == nullptr && !options.accumulate &&
                      (!is_gather || options.row_scales == nullptr),
                  "copy_rows writes kInt16 rows by gathering them or from consecutive fp32 rows");
  if (is_gather) {
    HALOGRAPH_DISPATCH_INT16(gather_codes)(source, destination, options.source_rows);
  } else {
    HALOGRAPH_DISPATCH_INT16(quantize_rows)(source, destination, options.row_scales);
  }
}

}  // namespace halograph
#endif
