#include "kernels/normalization.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/normalization.cc"
#include <hwy/foreach_target.h>

#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

// Lane i is the mean of row i. add_columns(column, sums) adds one vector of each row to its element of
// `sums`.
template <typename AddColumns>
HWY_INLINE FloatVector compute_means(uint32_t width, const AddColumns& add_columns) {
  const auto add_vectors = [](FloatVector first, FloatVector second)
                               HALOGRAPH_INLINE { return hn::Add(first, second); };
  const auto sum_columns = [&](size_t first_column) HALOGRAPH_INLINE {
    FloatVector sums[kLaneCount];
    HALOGRAPH_UNROLL
    for (FloatVector& sum : sums) {
      sum = hn::Zero(kFloats);
    }
    for (size_t column = first_column; column < width; column += kColumnAlignment) {
      add_columns(column, sums);
    }
    return reduce_rows([&](uint32_t index) HALOGRAPH_INLINE { return sums[index]; }, add_vectors);
  };
  return hn::Mul(reduce_lines(width, sum_columns, add_vectors),
                 hn::Set(kFloats, 1 / static_cast<float>(width)));
}

HWY_INLINE FloatMask find_used_columns(size_t column, size_t width) {
  return hn::FirstN(kFloats, std::clamp(width, column, column + kLaneCount) - column);
}

HWY_INLINE FloatVector load_or_fill(const float* values, size_t column, float default_value) {
  return values != nullptr ? hn::LoadU(kFloats, values + column) : hn::Set(kFloats, default_value);
}

// Calls body(first_row, row_count) for groups of kLaneCount rows, with a constant count for whole groups. A
// group shares the instructions that add across lanes.
template <typename Body>
HWY_INLINE void visit_row_groups(const MatrixView& rows, const Body& body) {
  size_t row = 0;
  for (; row + kLaneCount <= rows.row_count; row += kLaneCount) {
    get_prefetch_queue().prefetch_lines(size_t{4} * rows.column_count);
    body(row, kLaneCount);
  }
  if (row < rows.row_count) {
    body(row, rows.row_count - row);
  }
}

// Calls body(row), unrolled so that arrays which `row` indexes stay in registers.
template <typename Body>
HWY_INLINE void visit_group_rows(size_t row_count, const Body& body) {
  HALOGRAPH_UNROLL
  for (size_t row = 0; row < kLaneCount; ++row) {
    if (row < row_count) {
      body(row);
    }
  }
}

// One fp32 sum over all rows of a chunk would lose precision, so each call has its own.
HWY_INLINE void add_affine_gradients(const MatrixView& normalized, uint32_t width, const MatrixView& gradient,
                                     const NormalizationWeights& weights) {
  for (size_t column = 0; column < width; column += kLaneCount) {
    get_prefetch_queue().prefetch_lines(gradient.row_count);
    constexpr size_t kSumCount = 4;
    FloatVector weight_sums[kSumCount];
    FloatVector bias_sums[kSumCount];
    HALOGRAPH_UNROLL
    for (size_t index = 0; index < kSumCount; ++index) {
      weight_sums[index] = bias_sums[index] = hn::Zero(kFloats);
    }
    const auto add_row = [&](size_t row, size_t index) HALOGRAPH_INLINE {
      const FloatVector values = hn::LoadU(kFloats, gradient.get_row(row) + column);
      weight_sums[index] =
          hn::MulAdd(values, hn::LoadU(kFloats, normalized.get_row(row) + column), weight_sums[index]);
      bias_sums[index] = hn::Add(values, bias_sums[index]);
    };
    size_t row = 0;
    for (; row + kSumCount <= gradient.row_count; row += kSumCount) {
      HALOGRAPH_UNROLL
      for (size_t index = 0; index < kSumCount; ++index) {
        add_row(row + index, index);
      }
    }
    for (; row < gradient.row_count; ++row) {
      add_row(row, 0);
    }
    const auto add_total = [&](const FloatVector(&sums)[kSumCount], float* totals) HALOGRAPH_INLINE {
      const FloatVector sum = hn::Add(hn::Add(sums[0], sums[1]), hn::Add(sums[2], sums[3]));
      hn::StoreU(hn::Add(sum, hn::LoadU(kFloats, totals + column)), kFloats, totals + column);
    };
    add_total(weight_sums, weights.weight_gradient);
    add_total(bias_sums, weights.bias_gradient);
  }
}

}  // namespace

void standardize_rows(MatrixView rows, uint32_t width, float* inverse_deviations,
                      NormalizationWeights weights, NormalizedRows normalized) {
  visit_row_groups(rows, [&](size_t first_row, size_t row_count) HALOGRAPH_INLINE {
    const auto load_values = [&](size_t row, size_t column) HALOGRAPH_INLINE {
      return hn::LoadU(kFloats, rows.get_row(first_row + row) + column);
    };
    const auto add_values = [&](size_t column, FloatVector* sums) HALOGRAPH_INLINE {
      visit_group_rows(row_count, [&](size_t row) HALOGRAPH_INLINE {
        sums[row] = hn::Add(sums[row], load_values(row, column));
      });
    };
    float means[kLaneCount];
    hn::StoreU(compute_means(width, add_values), kFloats, means);
    const auto center_values = [&](size_t row, size_t column, FloatMask is_used) HALOGRAPH_INLINE {
      return hn::IfThenElseZero(is_used, hn::Sub(load_values(row, column), hn::Set(kFloats, means[row])));
    };
    const auto add_squares = [&](size_t column, FloatVector* sums) HALOGRAPH_INLINE {
      const FloatMask is_used = find_used_columns(column, width);
      visit_group_rows(row_count, [&](size_t row) HALOGRAPH_INLINE {
        const FloatVector centered = center_values(row, column, is_used);
        sums[row] = hn::MulAdd(centered, centered, sums[row]);
      });
    };
    float scales[kLaneCount];
    const FloatVector variances =
        hn::Add(compute_means(width, add_squares), hn::Set(kFloats, kVarianceEpsilon));
    hn::StoreU(hn::Div(hn::Set(kFloats, 1), hn::Sqrt(variances)), kFloats, scales);
    std::copy_n(scales, row_count, inverse_deviations + first_row);
    // A non-temporal store needs whole cache lines.
    constexpr uint32_t kPartCount = kColumnAlignment / kLaneCount;
    for (size_t line = 0; line < rows.column_count; line += kColumnAlignment) {
      FloatMask is_used[kPartCount];
      FloatVector weight[kPartCount];
      FloatVector bias[kPartCount];
      HALOGRAPH_UNROLL
      for (size_t part = 0; part < kPartCount; ++part) {
        is_used[part] = find_used_columns(line + part * kLaneCount, width);
        weight[part] = load_or_fill(weights.weight, line + part * kLaneCount, 1);
        bias[part] = load_or_fill(weights.bias, line + part * kLaneCount, 0);
      }
      for (size_t row = 0; row < row_count; ++row) {
        FloatVector results[kPartCount];
        HALOGRAPH_UNROLL
        for (size_t part = 0; part < kPartCount; ++part) {
          const size_t column = line + part * kLaneCount;
          results[part] = hn::Mul(center_values(row, column, is_used[part]), hn::Set(kFloats, scales[row]));
          hn::StoreU(hn::MulAdd(results[part], weight[part], bias[part]), kFloats,
                     rows.get_row(first_row + row) + column);
        }
        if (normalized.values != nullptr) {
          store_block(results, normalized.values + (first_row + row) * rows.stride + line,
                      normalized.bypasses_cache);
        }
      }
    }
  });
}

void map_normalized_rows(MatrixView normalized, NormalizationWeights weights, MatrixView output) {
  for (size_t row = 0; row < output.row_count; ++row) {
    get_prefetch_queue().prefetch_lines(output.column_count / kColumnAlignment);
    for (size_t column = 0; column < output.column_count; column += kLaneCount) {
      const FloatVector result =
          hn::MulAdd(hn::LoadU(kFloats, normalized.get_row(row) + column),
                     load_or_fill(weights.weight, column, 1), load_or_fill(weights.bias, column, 0));
      hn::StoreU(result, kFloats, output.get_row(row) + column);
    }
  }
}

void project_gradient(MatrixView normalized, uint32_t width, const float* inverse_deviations,
                      MatrixView gradient, NormalizationWeights weights) {
  if (weights.weight != nullptr) {
    add_affine_gradients(normalized, width, gradient, weights);
  }
  visit_row_groups(gradient, [&](size_t first_row, size_t row_count) HALOGRAPH_INLINE {
    const auto load_values = [&](const MatrixView& rows, size_t row, size_t column) HALOGRAPH_INLINE {
      return hn::LoadU(kFloats, rows.get_row(first_row + row) + column);
    };
    // By row, the mean of get_values(row, column) times the weight.
    const auto store_means = [&](float* means, const auto& get_values) HALOGRAPH_INLINE {
      const auto add_products = [&](size_t column, FloatVector* sums) HALOGRAPH_INLINE {
        const FloatVector weight = load_or_fill(weights.weight, column, 1);
        visit_group_rows(row_count, [&](size_t row) HALOGRAPH_INLINE {
          sums[row] = hn::MulAdd(get_values(row, column), weight, sums[row]);
        });
      };
      hn::StoreU(compute_means(width, add_products), kFloats, means);
    };
    float means[kLaneCount];
    float covariances[kLaneCount];
    store_means(means, [&](size_t row, size_t column)
                           HALOGRAPH_INLINE { return load_values(gradient, row, column); });
    store_means(covariances, [&](size_t row, size_t column) HALOGRAPH_INLINE {
      return hn::Mul(load_values(gradient, row, column), load_values(normalized, row, column));
    });
    for (size_t column = 0; column < width; column += kLaneCount) {
      const FloatVector weight = load_or_fill(weights.weight, column, 1);
      const FloatMask is_used = find_used_columns(column, width);
      for (size_t row = 0; row < row_count; ++row) {
        const FloatVector centered =
            hn::MulSub(load_values(gradient, row, column), weight, hn::Set(kFloats, means[row]));
        const FloatVector projected =
            hn::NegMulAdd(load_values(normalized, row, column), hn::Set(kFloats, covariances[row]), centered);
        const FloatVector result = hn::Mul(projected, hn::Set(kFloats, inverse_deviations[first_row + row]));
        hn::StoreU(hn::IfThenElseZero(is_used, result), kFloats, gradient.get_row(first_row + row) + column);
      }
    }
  });
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(standardize_rows);
HWY_EXPORT(map_normalized_rows);
HWY_EXPORT(project_gradient);

void normalize_rows(const MatrixView& rows, uint32_t width, float* inverse_deviations,
                    const NormalizationWeights& weights, NormalizedRows normalized) {
  HALOGRAPH_DISPATCH(standardize_rows)(rows, width, inverse_deviations, weights, normalized);
}

void apply_affine_map(const MatrixView& normalized, const NormalizationWeights& weights,
                      const MatrixView& output) {
  HALOGRAPH_DISPATCH(map_normalized_rows)(normalized, weights, output);
}

void apply_normalization_derivative(const MatrixView& normalized, uint32_t width,
                                    const float* inverse_deviations, const MatrixView& gradient,
                                    const NormalizationWeights& weights) {
  HALOGRAPH_DISPATCH(project_gradient)(normalized, width, inverse_deviations, gradient, weights);
}

}  // namespace halograph
#endif
