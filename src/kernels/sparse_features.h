// Products with features that are mostly zero, such as bags of words. All dense operands are fp32.
#pragma once

#include <cstdint>
#include <optional>

#include "kernels/matrix.h"
#include "kernels/sparse_matrix.h"

namespace halograph {

// Returns the nonzero values of `rows` if the products below are faster than dense ones. Otherwise it returns
// nullopt, usually after reading a few hundred rows.
std::optional<CsrMatrix> compress_if_sparse(const MatrixView& rows);

// output += features * weights, for output.row_count rows of `features` from `first_row` on.
void add_sparse_product(const CsrMatrix& features, uint32_t first_row, const MatrixView& weights,
                        const MatrixView& output);

// sums += transpose(features) * gradient, for gradient.row_count rows of `features` from `first_row` on.
void add_transposed_sparse_product(const CsrMatrix& features, uint32_t first_row, const MatrixView& gradient,
                                   const MatrixView& sums);

}  // namespace halograph
