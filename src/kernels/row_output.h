// What a product or an aggregation does with its fp32 sums before they leave the registers.
#pragma once

#include <cstdint>

#include "kernels/activation.h"
#include "kernels/matrix.h"

namespace halograph {

struct CodeRows;

// The steps apply in the order of the members, and each null pointer omits one. All matrices are contiguous.
struct RowOutput {
  // The same output from row `first_row` on.
  RowOutput skip_rows(uint32_t first_row) const {
    const auto advance = [&](auto* pointer, size_t stride) {
      return pointer != nullptr ? pointer + first_row * stride : nullptr;
    };
    RowOutput rest = *this;
    rest.values = advance(values, column_count);
    rest.row_scales = advance(row_scales, 1);
    rest.addend_row_count -= std::min(addend_row_count, first_row);
    rest.addend = rest.addend_row_count > 0 ? advance(addend, column_count) : nullptr;
    rest.masks = advance(masks, column_count / kMaskColumnsPerByte);
    return rest;
  }

  float* values = nullptr;  // the result
  uint32_t column_count = 0;

  const float* row_scales = nullptr;
  // Added to the first addend_row_count rows. It may be `values`.
  const float* addend = nullptr;
  uint32_t addend_row_count = 0;
  // Applies a ReLU, which keeps NaN, and clears the bits of `masks` where it is inactive.
  bool rectifies = false;
  // A bit mask of the elements that are multiplied by `mask_scale`. The others become 0.
  uint8_t* masks = nullptr;
  float mask_scale = 1;
  // By column, raised to the largest magnitude of the result, which is NaN if any element is.
  float* maxima = nullptr;
  // No kernel reads this. If it is set, the kernel's caller may write these rows instead of `values`.
  CodeRows* code_rows = nullptr;
};

// Applies `output` to `rows`, which may be output.values.
void write_row_output(const float* rows, uint32_t row_count, const RowOutput& output);

// The last step of a RowOutput by itself.
void raise_column_maxima(const float* rows, uint32_t row_count, uint32_t column_count, float* maxima);

// Writes the bit mask of the elements that `dropout` keeps. `nodes` has one entry per row.
void write_dropout_masks(const Dropout& dropout, const InputNodeId* nodes, uint32_t row_count,
                         uint32_t column_count, uint8_t* masks);

}  // namespace halograph
