#include "kernels/edge_messages.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/edge_messages.cc"
#include <hwy/foreach_target.h>

#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

constexpr EdgeIndex kPrefetchEdgeCount = 24;

// Returns source + b + W e in the columns from `column` on. Both passes get the same bits from it.
template <uint32_t kCount>
HWY_INLINE Vectors<kCount> add_edge_term(const EdgeMessageOperands& operands, const float* features,
                                         size_t column, Vectors<kCount> source) {
  const Vectors<kCount> bias = load_vectors<Float32Format, kCount>(operands.bias + column);
  HALOGRAPH_UNROLL
  for (uint32_t part = 0; part < kCount; ++part) {
    source.parts[part] = hn::Add(source.parts[part], bias.parts[part]);
  }
  for (uint32_t feature = 0; feature < operands.weight.row_count; ++feature) {
    const auto weights = load_vectors<Float32Format, kCount>(operands.weight.get_row(feature) + column);
    HALOGRAPH_UNROLL
    for (uint32_t part = 0; part < kCount; ++part) {
      source.parts[part] =
          hn::MulAdd(hn::Set(kFloats, features[feature]), weights.parts[part], source.parts[part]);
    }
  }
  return source;
}

// Calls visit_edge(features, values) for the edges of `row`, with the neighbor's values from `column` on.
template <uint32_t kCount, typename VisitEdge>
HWY_INLINE void visit_edges(const EdgeMessageOperands& operands, uint32_t row, const MatrixView& neighbors,
                            size_t column, const VisitEdge& visit_edge) {
  const uint32_t* indices = operands.edges.columns.data();
  const EdgeIndex last_entry = operands.edges.columns.size() - 1;
  const auto get_values = [&](EdgeIndex entry)
                              HALOGRAPH_INLINE { return neighbors.get_row(indices[entry]) + column; };
  const EdgeIndex end = operands.edges.offsets[row + 1];
  get_prefetch_queue().prefetch_lines(std::min(operands.edges.get_degree(row), kPrefetchEdgeCount) * kCount *
                                      (operands.weight.row_count + 1));
  for (EdgeIndex entry = operands.edges.offsets[row]; entry < end; ++entry) {
    const float* later_values = get_values(std::min(entry + kPrefetchEdgeCount, last_entry));
    HALOGRAPH_UNROLL
    for (uint32_t offset = 0; offset < kCount * kLaneCount; offset += kColumnAlignment) {
      __builtin_prefetch(later_values + offset);
    }
    visit_edge(operands.edge_features + entry * operands.weight.row_count,
               load_vectors<Float32Format, kCount>(get_values(entry)));
  }
}

template <uint32_t kCount>
HWY_INLINE void add_row_messages(const EdgeMessageOperands& operands, uint32_t row, const MatrixView& sources,
                                 size_t column, float* sum_row) {
  Vectors<kCount> sums = load_vectors<Float32Format, kCount>(sum_row + column);
  const auto add_message = [&](const float* features, const Vectors<kCount>& source) HALOGRAPH_INLINE {
    const Vectors<kCount> message = add_edge_term(operands, features, column, source);
    HALOGRAPH_UNROLL
    for (uint32_t part = 0; part < kCount; ++part) {
      sums.parts[part] = hn::Add(sums.parts[part], hn::Max(hn::Zero(kFloats), message.parts[part]));
    }
  };
  visit_edges<kCount>(operands, row, sources, column, add_message);
  store_vectors<Float32Format>(sums, sum_row + column);
}

// Returns the gradient of `source`, the values of `row` from `column` on.
template <uint32_t kCount>
HWY_INLINE Vectors<kCount> sum_row_gradients(const EdgeMessageOperands& operands, uint32_t row,
                                             const Vectors<kCount>& source, size_t column,
                                             const EdgeMessageGradients& gradients) {
  Vectors<kCount> sums;
  HALOGRAPH_UNROLL
  for (FloatVector& part : sums.parts) {
    part = hn::Zero(kFloats);
  }
  const auto add_gradient = [&](const float* features, Vectors<kCount> gradient) HALOGRAPH_INLINE {
    const Vectors<kCount> message = add_edge_term(operands, features, column, source);
    HALOGRAPH_UNROLL
    for (uint32_t part = 0; part < kCount; ++part) {
      gradient.parts[part] =
          hn::IfThenElseZero(hn::Gt(message.parts[part], hn::Zero(kFloats)), gradient.parts[part]);
      sums.parts[part] = hn::Add(sums.parts[part], gradient.parts[part]);
    }
    for (uint32_t feature = 0; feature < operands.weight.row_count; ++feature) {
      const FloatVector factor = hn::Set(kFloats, features[feature]);
      HALOGRAPH_UNROLL
      for (size_t part = 0; part < kCount; ++part) {
        float* total = gradients.weight.get_row(feature) + column + part * kLaneCount;
        hn::StoreU(hn::MulAdd(factor, gradient.parts[part], hn::LoadU(kFloats, total)), kFloats, total);
      }
    }
  };
  visit_edges<kCount>(operands, row, gradients.sums, column, add_gradient);
  return sums;
}

// As visit_column_groups. Wider groups share each edge's index and features among more columns.
template <typename Body>
HWY_INLINE void visit_wide_column_groups(size_t column_count, const Body& body) {
  constexpr size_t kWideCount = 4;
  size_t first_column = 0;
  for (; first_column + kWideCount * kLaneCount <= column_count; first_column += kWideCount * kLaneCount) {
    body.template operator()<kWideCount>(first_column);
  }
  visit_column_groups(column_count - first_column, [&]<uint32_t kCount>(size_t column) HALOGRAPH_INLINE {
    body.template operator()<kCount>(first_column + column);
  });
}

}  // namespace

// The operands are copies, which no store of a vector can alias.
void sum_messages(EdgeMessageOperands operands, RowRange rows, MatrixView sources, MatrixView sums) {
  for (uint32_t row = rows.begin; row < rows.end; ++row) {
    visit_wide_column_groups(sums.column_count, [&]<uint32_t kCount>(size_t column) HALOGRAPH_INLINE {
      add_row_messages<kCount>(operands, row, sources, column, sums.get_row(row - rows.begin));
    });
  }
}

void sum_gradients(EdgeMessageOperands operands, RowRange rows, MatrixView source_rows,
                   EdgeMessageGradients gradients) {
  for (uint32_t row = 0; row < rows.get_row_count(); ++row) {
    visit_wide_column_groups(source_rows.column_count, [&]<uint32_t kCount>(size_t column) HALOGRAPH_INLINE {
      const auto source = load_vectors<Float32Format, kCount>(source_rows.get_row(row) + column);
      store_vectors<Float32Format>(sum_row_gradients(operands, rows.begin + row, source, column, gradients),
                                   gradients.sources.get_row(row) + column);
    });
  }
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(sum_messages);
HWY_EXPORT(sum_gradients);

void add_edge_messages(const EdgeMessageOperands& operands, RowRange rows, const MatrixView& sources,
                       const MatrixView& sums) {
  HALOGRAPH_DISPATCH(sum_messages)(operands, rows, sources, sums);
}

void propagate_edge_gradients(const EdgeMessageOperands& operands, RowRange rows,
                              const MatrixView& source_rows, const EdgeMessageGradients& gradients) {
  HALOGRAPH_DISPATCH(sum_gradients)(operands, rows, source_rows, gradients);
}

}  // namespace halograph
#endif
