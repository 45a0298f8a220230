// The kInt16 cases of gemm.h. Their sums are exact 32-bit integers: the product of the operands' norms is
// below 2^31, which bounds every partial sum by the Cauchy-Schwarz inequality.
#pragma once

#include <span>

#include "kernels/gemm.h"

namespace halograph {

// The left operand of add_int16_transposed_product. A word has the codes of two consecutive rows.
struct Int16Operand {
  PackedMatrix codes;
  const float* row_scales = nullptr;
  float max_column_norm = 0;  // an upper bound, of the codes
};

// The size of the buffer that pack_int16_rows needs.
size_t get_int16_word_count(uint32_t row_count, uint32_t column_count);

// `rows` has at most 256 kInt16 rows. The result refers to `buffer` and to their scales.
Int16Operand pack_int16_rows(const MatrixView& rows, std::span<uint32_t> buffer);

// sums += diag(left_column_scales) * transpose(left) * right, where the scales may be null for 1. The fp32
// `right` is multiplied by the row scales of `left`, and quantized with one scale per column.
void add_int16_transposed_product(const Int16Operand& left, const MatrixView& right, const MatrixView& sums,
                                  const float* left_column_scales = nullptr);

namespace internal {

// The weight from input i to output j is values[i * input_stride + j * output_stride].
struct StridedWeights {
  const float* values = nullptr;
  size_t input_count = 0;
  size_t input_stride = 0;
  size_t output_count = 0;
  size_t output_stride = 0;
};

// Writes the words of `layout` and one scale per output. It leaves the padding as it is.
void quantize_weights(const StridedWeights& weights, const PackedMatrix& layout, uint32_t* words,
                      float* scales);

void multiply_int16_rows(std::span<const ProductTerm> terms, const MatrixView& output,
                         const ProductOptions& options);

}  // namespace internal
}  // namespace halograph
