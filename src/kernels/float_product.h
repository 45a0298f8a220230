// The fp32 counterparts of the products in strip_product.h.
//
// Each sum is one chain of fused multiply-adds in ascending order. Where it is faster, they skip the zeros
// that ReLU and dropout leave in one operand, which changes no finite result. So results are bit-identical
// with AVX2 and AVX-512.
#pragma once

#include <array>

#include "kernels/strip_product.h"

namespace halograph {

// Has the columns of one or two contiguous matrices of equal width.
struct FloatRows {
  uint32_t get_column_count() const { return part_count * part_column_count; }

  // Those from `first_row` on.
  FloatRows skip_rows(uint32_t first_row) const {
    FloatRows rest = *this;
    for (uint32_t part = 0; part < part_count && rows == nullptr; ++part) {
      rest.parts[part] += size_t{first_row} * part_column_count;
    }
    rest.rows = rows != nullptr ? rows + first_row : nullptr;
    return rest;
  }

  size_t get_row_offset(size_t row) const { return (rows != nullptr ? rows[row] : row) * part_column_count; }

  std::array<const float*, 2> parts = {};
  uint32_t part_count = 0;
  uint32_t part_column_count = 0;
  const uint32_t* rows = nullptr;  // the rows of the parts to read, or null for consecutive ones
};

// A product has at most this many rows, and whole strips.
constexpr uint32_t kFloatTileRowCount = 64;

// Passes inputs * weights + bias to `output`, whose values may be those of a part. `weights` are in the order
// of get_weight_index. `bias` may be null. Only the last part may have many zeros.
void multiply_float_rows(const FloatRows& inputs, uint32_t row_count, const float* weights, const float* bias,
                         const RowOutput& output, const PrefetchedRows& prefetched = {});

// The gradient of weights is the sum of these matrices, one of which is transposed.
struct FloatGradientSums {
  float* by_output = nullptr;
  float* by_input = nullptr;
  float* bias = nullptr;  // the sums of the gradient's columns
};

// sums += transpose(gradient) * inputs. `gradient` has one part with consecutive rows. It or the last part of
// `inputs` may have many zeros.
void add_float_gradient(const FloatRows& gradient, const FloatRows& inputs, uint32_t row_count,
                        const FloatGradientSums& sums, const PrefetchedRows& prefetched = {});

// Copies whole cache lines. With `bypasses_cache`, see flush_stores.
void copy_lines(const float* values, size_t count, float* output, bool bypasses_cache);

// sums += transpose(values). Both counts are those of `values`, and multiples of kColumnAlignment.
void add_transposed_values(const float* values, size_t row_count, size_t column_count, float* sums);

}  // namespace halograph
