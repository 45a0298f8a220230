// Dense matrix products over row tiles. Sums are fp32. Results may differ in
// rounding between instruction sets.
#pragma once

#include <cstdint>
#include <span>

#include "common/large_vector.h"
#include "kernels/matrix.h"

namespace halograph {

// The type in which values of `type` are multiplied in floating point: fp32, or bf16 if both the values and
// the processor have it.
ElementType get_product_type(ElementType type);

// A view of a matrix as panels of kPanelWidth columns, one after the other. A panel has `depth` rows of
// 32-bit words. A word is one fp32 value, or the values of two consecutive bf16 rows.
struct PackedMatrix {
  static constexpr uint32_t kPanelWidth = 32;

  const uint32_t* words = nullptr;
  ElementType type = ElementType::kFloat32;
  uint32_t depth = 0;
  uint32_t column_count = 0;
  // Unless it is 0, the panels are instead side by side, in rows of this many words.
  uint32_t unpacked_stride = 0;

  size_t get_row_step() const { return unpacked_stride != 0 ? unpacked_stride : kPanelWidth; }

  size_t get_column_offset(uint32_t column) const {
    return unpacked_stride != 0 ? column
                                : size_t{column / kPanelWidth} * kPanelWidth * depth + column % kPanelWidth;
  }
};

// The size of the buffer that pack_rows needs.
size_t get_packed_word_count(ElementType type, uint32_t row_count, uint32_t column_count);

// The result has the product type. It refers to `buffer`, or to `rows` if they are fp32 and so narrow
// that their panels do not conflict in the cache's sets.
PackedMatrix pack_rows(const MatrixView& rows, std::span<uint32_t> buffer);

// The right operand of multiply_rows: a linear map from input_count to output_count columns.
class PackedWeights {
 public:
  PackedWeights(ElementType type, uint32_t input_count, uint32_t output_count);
  PackedWeights(PackedWeights&&) = default;
  PackedWeights& operator=(PackedWeights&&) = default;

  // The weight from input i to output j is values[i * input_stride + j * output_stride].
  void assign_values(const float* values, size_t input_stride, size_t output_stride);

  const PackedMatrix& get_matrix() const { return matrix_; }
  // Without the padding of fp32 weights, which is most of a map from a few edge features.
  uint32_t get_used_depth() const {
    return matrix_.type == ElementType::kFloat32 ? input_count_ : matrix_.depth;
  }

 private:
  uint32_t input_count_;
  uint32_t output_count_;
  PackedMatrix matrix_;
  LargeVector<uint32_t> words_;
};

struct ProductTerm {
  // With the weights' padded input_count. They are converted first unless they have the product type.
  MatrixView rows;
  const PackedWeights* weights = nullptr;
};

struct ProductOptions {
  const float* bias = nullptr;  // [output.column_count], added to every row
  bool accumulate = false;      // whether to add to the values of `output`
  bool adds_input = false;      // whether to add the first term's rows instead, which are as wide as `output`
  bool bypasses_cache = false;  // for `output`; see TileScheduler::should_bypass_cache
};

// output = the sum of rows * weights over `terms`. `output` is fp32.
void multiply_rows(std::span<const ProductTerm> terms, const MatrixView& output,
                   const ProductOptions& options = {});

inline void multiply_rows(const MatrixView& rows, const PackedWeights& weights, const MatrixView& output,
                          const ProductOptions& options = {}) {
  const ProductTerm term{rows, &weights};
  multiply_rows({&term, 1}, output, options);
}

// sums += transpose(left) * right, where both come from pack_rows with equal row counts. `sums` is fp32,
// with left.column_count rows and right.column_count columns.
void add_transposed_product(const PackedMatrix& left, const PackedMatrix& right, const MatrixView& sums);

}  // namespace halograph
