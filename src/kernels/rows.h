// Copies, conversions and sums of rows. Results are bit-identical on every instruction set.
#pragma once

#include <cstdint>

#include "kernels/matrix.h"

namespace halograph {

// Every array has one entry per copied row, or is null.
struct CopyOptions {
  // Copies destination.row_count rows, from these rows of the source.
  const uint32_t* source_rows = nullptr;
  // Copies source.row_count rows, to these rows of the destination less `first_destination_row`.
  const uint32_t* destination_rows = nullptr;
  uint32_t first_destination_row = 0;
  const float* row_scales = nullptr;
  // Whether to add to the values of the destination.
  bool accumulate = false;
};

// Converts between the element types of two matrices with equal column counts, which may be the same matrix.
// Conversion to bf16 rounds to nearest even and flushes subnormal values to zero.
void copy_rows(const MatrixView& source, const MatrixView& destination, const CopyOptions& options = {});

void fill_with_zeros(const MatrixView& rows);

// Adds the sum of all fp32 `rows` to `sums`, which has rows.column_count values.
void add_column_sums(const MatrixView& rows, float* sums);

}  // namespace halograph
