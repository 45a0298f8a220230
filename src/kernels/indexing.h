// Gathers and scatters of the rows or columns of fp32 matrices. Any input may be read up to kColumnAlignment
// values past its end.
#pragma once

#include <array>
#include <cstdint>

#include "kernels/matrix.h"

namespace halograph {

enum class Reduction : uint8_t { kSum, kMaximum };

// Writes the result of reducing no values to the first `width` columns, and zeroes the others.
void fill_with_identity(Reduction reduction, uint32_t width, const MatrixView& rows);

// An array of row indices has this many more valid entries than are used, for prefetching.
constexpr uint32_t kIndexLookahead = 32;

// An input whose row i is row indices[i] of `matrix`, or row i if `indices` is null. i is below
// matrix.row_count, which does not bound the indices.
struct IndexedRows {
  MatrixView matrix;
  const uint32_t* indices = nullptr;

  const float* get_row(size_t row) const { return matrix.get_row(indices != nullptr ? indices[row] : row); }
};

// Prefetches row i + kIndexLookahead for each row i.
void prefetch_later_rows(const IndexedRows& rows);

// output[i] = source[indices[i]]
void gather_rows(const MatrixView& source, const uint32_t* indices, const MatrixView& output);

// Reduces rows[i] into output[indices[i]], in order. Unless `mask` is null, it skips each i with mask[i] ==
// 0.
void scatter_rows(Reduction reduction, const IndexedRows& rows, const uint32_t* indices, const uint8_t* mask,
                  const MatrixView& output);

// A strided view of a row. Element (i, j, ...) of the view, in row-major order, is the column
// offset + i * dimensions[0].stride + j * dimensions[1].stride + ...
struct ColumnView {
  static constexpr uint32_t kMaxRank = 6;

  struct Dimension {
    uint32_t size = 1;
    uint32_t stride = 0;
  };

  uint32_t offset = 0;
  uint32_t rank = 1;
  std::array<Dimension, kMaxRank> dimensions;
};

// Writes the view of each row of `input` to `output`, and zeroes its padding.
void gather_columns(const MatrixView& input, const ColumnView& view, const MatrixView& output);

// Reduces each row of `input` into the view of that row of `output`.
void scatter_columns(Reduction reduction, const MatrixView& input, const ColumnView& view,
                     const MatrixView& output);

}  // namespace halograph
