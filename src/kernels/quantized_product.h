// Products of 8-bit operands whose results become 8-bit codes while they are in registers. They need the
// scale of their output in advance, and saturate; see find_max_multiple. If two terms differ in the scale of
// their rows or weights, they compute nothing and return false.
#pragma once

#include <span>

#include "kernels/activation.h"
#include "kernels/gemm.h"

namespace halograph {

// The arguments of apply_relu_and_dropout.
struct ActivationOutput {
  Dropout dropout;
  const InputNodeId* nodes = nullptr;
  MatrixView rows;  // kUint8
  uint8_t* active_mask = nullptr;
  // Unless it is null, it receives the product in fp32, with the stride of `rows`.
  float* values = nullptr;
};

// multiply_rows of one or two terms, followed by apply_relu_and_dropout.
bool multiply_and_activate(std::span<const ProductTerm> terms, const float* bias,
                           const ActivationOutput& output);

// The arguments of apply_activation_derivative and quantize_rows.
struct GradientOutput {
  Dropout dropout;
  MatrixView activations;  // kUint8, contiguous like `rows`
  uint64_t rounding_key = 0;
  MatrixView rows;  // kInt8
};

// multiply_rows of one or two terms, followed by apply_activation_derivative and quantize_rows.
bool multiply_and_quantize_gradient(std::span<const ProductTerm> terms, const GradientOutput& output);

// Adds the sum of all rows of a quantized right operand to `sums`, which has right.column_count values.
void add_column_sums(const PackedMatrix& right, float* sums);

// The parts of gemm.h for quantized operands.
namespace internal {

void pack_quantized_panel(const MatrixView& rows, OperandSide side, uint32_t* panel);
void multiply_quantized_rows(std::span<const ProductTerm> terms, const MatrixView& output,
                             const ProductOptions& options);
void add_quantized_transposed_product(const PackedMatrix& left, const PackedMatrix& right,
                                      const MatrixView& sums);

}  // namespace internal

}  // namespace halograph
