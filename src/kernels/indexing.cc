#include "kernels/indexing.h"

#include <cmath>
#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/indexing.cc"
#include <hwy/foreach_target.h>

#include "kernels/math-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

// Calls body.operator()<kWidth>(column) for blocks that cover the columns, so that its loops are unrolled.
template <typename Body>
HWY_INLINE void visit_column_blocks(size_t column_count, Body body) {
  constexpr size_t kBlockWidth = size_t{4} * kColumnAlignment;
  size_t column = 0;
  for (; column + kBlockWidth <= column_count; column += kBlockWidth) {
    body.template operator()<kBlockWidth>(column);
  }
  for (; column < column_count; column += kColumnAlignment) {
    body.template operator()<kColumnAlignment>(column);
  }
}

// Into the second-level cache, because the values of the current rows fill the first.
template <size_t kWidth>
HWY_INLINE void prefetch_columns(const float* values) {
  HALOGRAPH_UNROLL
  for (size_t column = 0; column < kWidth; column += kCacheLineBytes / sizeof(float)) {
    __builtin_prefetch(values + column, 0, 2);
  }
}

// Calls visit_run(dense_values, viewed_values) for each row and each run along the view's last dimension.
template <typename Visitor>
HWY_INLINE void visit_runs(MatrixView dense, const ColumnView& view, MatrixView viewed, Visitor visit_run) {
  uint32_t run_count = 1;
  for (uint32_t axis = 0; axis + 1 < view.rank; ++axis) {
    run_count *= view.dimensions[axis].size;
  }
  const size_t run_size = view.dimensions[view.rank - 1].size;
  for (uint32_t run = 0; run < run_count; ++run) {
    size_t offset = view.offset;
    for (uint32_t axis = view.rank - 1, index = run; axis-- > 0; index /= view.dimensions[axis].size) {
      offset += size_t{index % view.dimensions[axis].size} * view.dimensions[axis].stride;
    }
    for (uint32_t row = 0; row < dense.row_count; ++row) {
      visit_run(dense.get_row(row) + run * run_size, viewed.get_row(row) + offset);
    }
  }
}

// Zeros replace the columns from `size` on, which may be in a row that another thread writes.
HWY_INLINE FloatVector load_run_values(const float* values, size_t column, size_t size) {
  return hn::MaskedLoad(hn::FirstN(kFloats, HWY_MIN(size - HWY_MIN(size, column), kLaneCount)), kFloats,
                        values + column);
}

// Stores get_values(column) for the first `size` columns of `output`.
template <typename GetValues>
HWY_INLINE void store_run(uint32_t size, float* output, GetValues get_values) {
  size_t column = 0;
  for (; column + kLaneCount <= size; column += kLaneCount) {
    hn::StoreU(get_values(column), kFloats, output + column);
  }
  if (column < size) {
    hn::BlendedStore(get_values(column), hn::FirstN(kFloats, size % kLaneCount), kFloats, output + column);
  }
}

HWY_INLINE float sum_run(uint32_t size, const float* values) {
  FloatVector sum = hn::Zero(kFloats);
  for (size_t column = 0; column < size; column += kLaneCount) {
    sum = hn::Add(sum, load_run_values(values, column, size));
  }
  return hn::GetLane(hn::SumOfLanes(kFloats, sum));
}

}  // namespace

void fill_columns(float value, uint32_t width, MatrixView rows) {
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    for (uint32_t column = 0; column < rows.column_count; column += kLaneCount) {
      const FloatMask is_used = hn::FirstN(kFloats, HWY_MIN(width - HWY_MIN(width, column), kLaneCount));
      hn::StoreU(hn::IfThenElseZero(is_used, hn::Set(kFloats, value)), kFloats, rows.get_row(row) + column);
    }
  }
}

void prefetch_indexed_rows(IndexedRows rows) {
  visit_column_blocks(rows.matrix.column_count, [=]<size_t kWidth>(size_t first_column) HALOGRAPH_INLINE {
    for (size_t row = 0; row < rows.matrix.row_count; ++row) {
      prefetch_columns<kWidth>(rows.get_row(row + kIndexLookahead) + first_column);
      // GCC deletes a loop whose only effect is a prefetch.
      asm volatile("");
    }
  });
}

void gather_indexed_rows(MatrixView source, const uint32_t* indices, MatrixView output) {
  visit_column_blocks(output.column_count, [=]<size_t kWidth>(size_t first_column) HALOGRAPH_INLINE {
    for (size_t row = 0; row < output.row_count; ++row) {
      const float* values = source.get_row(indices[row]) + first_column;
      prefetch_columns<kWidth>(source.get_row(indices[row + kIndexLookahead]) + first_column);
      HALOGRAPH_UNROLL
      for (size_t column = 0; column < kWidth; column += kLaneCount) {
        hn::StoreU(hn::LoadU(kFloats, values + column), kFloats, output.get_row(row) + first_column + column);
      }
    }
  });
}

void scatter_indexed_rows(Reduction reduction, IndexedRows rows, const uint32_t* indices, const uint8_t* mask,
                          MatrixView output) {
  visit_column_blocks(rows.matrix.column_count, [=]<size_t kWidth>(size_t first_column) HALOGRAPH_INLINE {
    for (size_t row = 0; row < rows.matrix.row_count; ++row) {
      if (mask != nullptr && mask[row] == 0) {
        continue;
      }
      float* results = output.get_row(indices[row]) + first_column;
      prefetch_columns<kWidth>(output.get_row(indices[row + kIndexLookahead]) + first_column);
      HALOGRAPH_UNROLL
      for (size_t column = 0; column < kWidth; column += kLaneCount) {
        const FloatVector previous = hn::LoadU(kFloats, results + column);
        const FloatVector values = hn::LoadU(kFloats, rows.get_row(row) + first_column + column);
        hn::StoreU(reduction == Reduction::kSum ? hn::Add(previous, values)
                                                : compute_maximum_or_nan(previous, values),
                   kFloats, results + column);
      }
    }
  });
}

void gather_viewed_columns(MatrixView input, const ColumnView& view, MatrixView output) {
  const uint32_t size = view.dimensions[view.rank - 1].size;
  const size_t stride = view.dimensions[view.rank - 1].stride;
  if (view.rank == 1 && stride == 1) {
    for (uint32_t column = 0; column < output.column_count; column += kLaneCount) {
      for (uint32_t row = 0; row < output.row_count; ++row) {
        hn::StoreU(load_run_values(input.get_row(row) + view.offset, column, size), kFloats,
                   output.get_row(row) + column);
      }
    }
    return;
  }
  fill_columns(0, 0, output.get_columns(output.column_count - kColumnAlignment, kColumnAlignment));
  if (stride == 0) {
    visit_runs(output, view, input, [=](float* results, const float* values) HALOGRAPH_INLINE {
      const FloatVector repeated = hn::Set(kFloats, *values);
      store_run(size, results, [&](size_t /*column*/) HALOGRAPH_INLINE { return repeated; });
    });
  } else if (stride == 1) {
    visit_runs(output, view, input, [=](float* results, const float* values) HALOGRAPH_INLINE {
      store_run(size, results,
                [&](size_t column) HALOGRAPH_INLINE { return load_run_values(values, column, size); });
    });
  } else {
    visit_runs(output, view, input, [=](float* results, const float* values) HALOGRAPH_INLINE {
      for (size_t index = 0; index < size; ++index) {
        results[index] = values[index * stride];
      }
    });
  }
}

void scatter_viewed_columns(Reduction reduction, MatrixView input, const ColumnView& view,
                            MatrixView output) {
  const uint32_t size = view.dimensions[view.rank - 1].size;
  const size_t stride = view.dimensions[view.rank - 1].stride;
  if (reduction == Reduction::kSum && stride == 0) {
    visit_runs(input, view, output, [=](const float* values, float* results) HALOGRAPH_INLINE {
      *results += sum_run(size, values);
    });
  } else if (reduction == Reduction::kSum && stride == 1) {
    visit_runs(input, view, output, [=](const float* values, float* results) HALOGRAPH_INLINE {
      store_run(size, results, [&](size_t column) HALOGRAPH_INLINE {
        return hn::Add(load_run_values(values, column, size), load_run_values(results, column, size));
      });
    });
  } else {
    visit_runs(input, view, output, [=](const float* values, float* results) HALOGRAPH_INLINE {
      for (size_t index = 0; index < size; ++index) {
        float& result = results[index * stride];
        if (reduction == Reduction::kSum) {
          result += values[index];
        } else if (values[index] > result || std::isnan(values[index])) {
          result = values[index];
        }
      }
    });
  }
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(fill_columns);
HWY_EXPORT(prefetch_indexed_rows);
HWY_EXPORT(gather_indexed_rows);
HWY_EXPORT(scatter_indexed_rows);
HWY_EXPORT(gather_viewed_columns);
HWY_EXPORT(scatter_viewed_columns);

void fill_with_identity(Reduction reduction, uint32_t width, const MatrixView& rows) {
  const float identity = reduction == Reduction::kSum ? 0 : -std::numeric_limits<float>::infinity();
  HALOGRAPH_DISPATCH(fill_columns)(identity, width, rows);
}

void prefetch_later_rows(const IndexedRows& rows) { HALOGRAPH_DISPATCH(prefetch_indexed_rows)(rows); }

void gather_rows(const MatrixView& source, const uint32_t* indices, const MatrixView& output) {
  HALOGRAPH_DISPATCH(gather_indexed_rows)(source, indices, output);
}

void scatter_rows(Reduction reduction, const IndexedRows& rows, const uint32_t* indices, const uint8_t* mask,
                  const MatrixView& output) {
  HALOGRAPH_DISPATCH(scatter_indexed_rows)(reduction, rows, indices, mask, output);
}

void gather_columns(const MatrixView& input, const ColumnView& view, const MatrixView& output) {
  HALOGRAPH_DISPATCH(gather_viewed_columns)(input, view, output);
}

void scatter_columns(Reduction reduction, const MatrixView& input, const ColumnView& view,
                     const MatrixView& output) {
  HALOGRAPH_DISPATCH(scatter_viewed_columns)(reduction, input, view, output);
}

}  // namespace halograph
#endif
