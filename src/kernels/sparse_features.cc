#include "kernels/sparse_features.h"

#include <algorithm>
#include <vector>

#include "kernels/rows.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/sparse_features.cc"
#include <hwy/foreach_target.h>

#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

// Keeps kCount vectors of one node's dense row in registers while it visits the node's features.
template <bool kIsTransposed, uint32_t kCount>
HWY_INLINE void multiply_row(std::span<const uint32_t> features, const float* values, float* node_row,
                             float* feature_rows, size_t stride) {
  FloatVector parts[kCount];
  HALOGRAPH_UNROLL
  for (size_t part = 0; part < kCount; ++part) {
    parts[part] = hn::LoadU(kFloats, node_row + part * kLaneCount);
  }
  for (size_t entry = 0; entry < features.size(); ++entry) {
    const FloatVector value = hn::Set(kFloats, values[entry]);
    float* feature_row = feature_rows + features[entry] * stride;
    HALOGRAPH_UNROLL
    for (size_t part = 0; part < kCount; ++part) {
      float* address = feature_row + part * kLaneCount;
      if constexpr (kIsTransposed) {
        hn::StoreU(hn::MulAdd(value, parts[part], hn::LoadU(kFloats, address)), kFloats, address);
      } else {
        parts[part] = hn::MulAdd(value, hn::LoadU(kFloats, address), parts[part]);
      }
    }
  }
  if constexpr (!kIsTransposed) {
    HALOGRAPH_UNROLL
    for (size_t part = 0; part < kCount; ++part) {
      hn::StoreU(parts[part], kFloats, node_row + part * kLaneCount);
    }
  }
}

template <bool kIsTransposed>
void multiply_features(const CsrMatrix& features, uint32_t first_row, MatrixView node_rows,
                       MatrixView feature_rows) {
  for (uint32_t row = 0; row < node_rows.row_count; ++row) {
    const EdgeIndex begin = features.offsets[first_row + row];
    const std::span columns(features.columns.data() + begin, features.get_degree(first_row + row));
    size_t column = 0;
    const auto multiply_groups = [&]<uint32_t kCount>() HALOGRAPH_INLINE {
      constexpr size_t kWidth = size_t{kCount} * kLaneCount;
      for (; column + kWidth <= node_rows.column_count; column += kWidth) {
        multiply_row<kIsTransposed, kCount>(columns, features.weights.data() + begin,
                                            node_rows.get_row(row) + column, feature_rows.get_row(0) + column,
                                            feature_rows.stride);
      }
    };
    multiply_groups.template operator()<4>();
    multiply_groups.template operator()<2>();
    multiply_groups.template operator()<1>();
  }
}

}  // namespace

void gather_feature_rows(const CsrMatrix& features, uint32_t first_row, const MatrixView& weights,
                         const MatrixView& output) {
  multiply_features<false>(features, first_row, output, weights);
}

void scatter_node_rows(const CsrMatrix& features, uint32_t first_row, const MatrixView& gradient,
                       const MatrixView& sums) {
  multiply_features<true>(features, first_row, gradient, sums);
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(gather_feature_rows);
HWY_EXPORT(scatter_node_rows);

std::optional<CsrMatrix> compress_if_sparse(const MatrixView& rows) {
  // journal/sparse-features.md estimates the share of nonzero values at which both kinds cost the same.
  constexpr size_t kMinValuesPerEntry = 6;
  // Narrower rows gain nothing, and their padding would count as zeros.
  constexpr uint32_t kMinColumnCount = 128;
  // The first rows may be denser than the rest, so they may use the share of twice as many rows and this
  // count.
  constexpr size_t kMinSampleRowCount = 1024;
  if (rows.column_count < kMinColumnCount) {
    return std::nullopt;
  }
  CsrMatrix result;
  std::vector<float> values(rows.column_count);
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    copy_rows(rows.get_rows({row, row + 1}), view_matrix(values.data(), 1, rows.column_count));
    for (uint32_t column = 0; column < rows.column_count; ++column) {
      if (values[column] != 0) {
        result.columns.push_back(column);
        result.weights.push_back(values[column]);
      }
    }
    result.offsets.push_back(result.columns.size());
    const size_t sample_row_count = std::min<size_t>(2 * size_t{row} + kMinSampleRowCount, rows.row_count);
    if (result.columns.size() * kMinValuesPerEntry > sample_row_count * rows.column_count) {
      return std::nullopt;
    }
  }
  return result;
}

void add_sparse_product(const CsrMatrix& features, uint32_t first_row, const MatrixView& weights,
                        const MatrixView& output) {
  HALOGRAPH_DISPATCH(gather_feature_rows)(features, first_row, weights, output);
}

void add_transposed_sparse_product(const CsrMatrix& features, uint32_t first_row, const MatrixView& gradient,
                                   const MatrixView& sums) {
  HALOGRAPH_DISPATCH(scatter_node_rows)(features, first_row, gradient, sums);
}

}  // namespace halograph
#endif
