// Dense products with an operand that ReLU and dropout have filled with zeros, typically over half of it.
// They skip those zeros if the other operand is wide enough for that to be faster, which changes only the
// order of the sums. All operands are fp32.
#pragma once

#include <span>

#include "kernels/gemm.h"

namespace halograph {

struct TransposedTerm {
  PackedMatrix right;
  MatrixView sums;
};

// add_transposed_product of `left`, which has the zeros, with each of `terms`, which have equal row steps.
void add_transposed_products(const PackedMatrix& left, std::span<const TransposedTerm> terms);

// multiply_rows, where the rows of the last term have the zeros.
void multiply_rectified_rows(std::span<const ProductTerm> terms, const MatrixView& output,
                             const ProductOptions& options = {});

// Whether multiply_rectified_rows can skip zeros if its output has that many columns.
bool can_skip_zeros(uint32_t output_column_count);

}  // namespace halograph
