#include "kernels/activated_product.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/activated_product.cc"
#include <hwy/foreach_target.h>

#include "kernels/activation-inl.h"
#include "kernels/gemm-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

struct ActivatedProduct {
  std::span<const ProductTerm> terms;
  const float* bias;
  MatrixView output;  // before the ReLU
  bool keeps_values;
  ActivationWriter writer;

  template <typename Format, uint32_t kRowCount, uint32_t kVectorCount>
  HWY_INLINE void compute_block(size_t first_row, uint32_t column) const {
    Accumulators<Format, kRowCount, kVectorCount> block(bias + column);
    block.add_terms(terms, first_row, column);
    if (keeps_values) {
      block.store_sums(output, first_row, column);
    }
    HALOGRAPH_UNROLL
    for (size_t row = 0; row < kRowCount; ++row) {
      writer.write_block(block.sums[row], first_row + row, column);
    }
  }
};

}  // namespace

void multiply_activated_blocks(std::span<const ProductTerm> terms, const float* bias,
                               const ActivationOutput& output) {
  constexpr uint32_t kRowCount = kHas32Registers ? 8 : kLaneCount == 8 ? 3 : 1;
  const ActivatedProduct product{terms, bias, output.values, output.keeps_values, ActivationWriter(output)};
  uint32_t column = 0;
  for (; column + kHashBlockWidth <= output.rows.column_count; column += kHashBlockWidth) {
    compute_column_blocks<Float32Format, kRowCount, 2 * kHashVectorCount>(product, 0, column);
  }
  if (column < output.rows.column_count) {
    compute_column_blocks<Float32Format, std::min(2 * kRowCount, 8U), kHashVectorCount>(product, 0, column);
  }
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(multiply_activated_blocks);

void multiply_and_activate(std::span<const ProductTerm> terms, const float* bias,
                           const ActivationOutput& output) {
  // The blocks of AVX2 have 3 rows, which is fast only while a panel of the weights stays in the level 1
  // cache.
  constexpr uint32_t kMaxAvx2Depth = 128;
  uint32_t depth = 0;
  for (const auto& [rows, weights] : terms) {
    const PackedMatrix& matrix = weights->get_matrix();
    check_invariant(rows.type == ElementType::kFloat32 && matrix.type == rows.type &&
                        rows.column_count == matrix.depth && rows.row_count == output.rows.row_count &&
                        matrix.column_count == output.rows.column_count,
                    "the operands of multiply_and_activate are fp32 and have matching shapes");
    depth += matrix.depth;
  }
  if (depth > kMaxAvx2Depth && get_instruction_set() < InstructionSet::kAvx512) {
    multiply_rows(terms, output.values, {.bias = bias});
    return write_activations(output);
  }
  HALOGRAPH_DISPATCH(multiply_activated_blocks)(terms, bias, output);
}

}  // namespace halograph
#endif
