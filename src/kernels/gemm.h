// Dense matrix products over row tiles. Sums are fp32, or exact integers for quantized operands. Results may
// differ in rounding between instruction sets.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>

#include "common/large_vector.h"
#include "kernels/matrix.h"

namespace halograph {

// The type in which values of `type` are multiplied: bf16 becomes fp32 unless the processor has bf16
// instructions.
ElementType get_product_type(ElementType type);

// The largest magnitude, in multiples of the scale, of a quantized product's right operand. It is 127 with
// VNNI. Other instruction sets add pairs of products in 16 bits, which halves it.
float get_max_right_operand();

// A view of a matrix as panels of kPanelWidth columns, one after the other. A panel has `depth` rows of
// 32-bit words. A word is one fp32 value, or the values of two consecutive bf16 rows or four quantized ones.
struct PackedMatrix {
  static constexpr uint32_t kPanelWidth = 32;
  static constexpr uint32_t kQuantizedDepthAlignment = 4;

  const uint32_t* words = nullptr;
  ElementType type = ElementType::kFloat32;
  uint32_t depth = 0;
  uint32_t column_count = 0;
  float scale = 1;  // as in MatrixView

  size_t get_column_offset(uint32_t column) const {
    return size_t{column / kPanelWidth} * kPanelWidth * depth + column % kPanelWidth;
  }
};

// The size of the buffer that pack_rows needs.
size_t get_packed_word_count(ElementType type, uint32_t row_count, uint32_t column_count);

// Quantized products multiply unsigned bytes on the left by signed bytes on the right.
enum class OperandSide : uint8_t { kLeft, kRight };

// The result has the product type. It refers to `buffer`, or to `rows` if they already have the packed
// layout. A quantized right operand is kInt8, within get_max_right_operand().
PackedMatrix pack_rows(const MatrixView& rows, std::span<uint32_t> buffer,
                       OperandSide side = OperandSide::kLeft);

// Every `index_step`-th member of a set of `count` complementary roundings, whose mean has 1 / count of the
// error of rounding to nearest.
struct RoundingRange {
  uint32_t first_index = 0;
  uint32_t index_step = 1;
  uint32_t count = 1;
};

struct WeightCopies;

// The right operand of multiply_rows: a linear map from input_count to output_count columns.
class PackedWeights {
 public:
  PackedWeights(ElementType type, uint32_t input_count, uint32_t output_count);
  PackedWeights(PackedWeights&&) = default;
  PackedWeights& operator=(PackedWeights&&) = default;

  // The weight from input i to output j is values[i * input_stride + j * output_stride].
  void assign_values(const float* values, size_t input_stride, size_t output_stride);

  // Assigns each term's source to its copies, each with the next of `roundings`. The terms share their
  // scales, so that their products can share integer sums.
  static void quantize_weights(std::span<const WeightCopies> terms, RoundingRange roundings);

  const PackedMatrix& get_matrix() const { return matrix_; }
  // For kInt8 weights, by output: the scale, and the bits of the integer sum of a row of kInt8 codes 0.
  const float* get_output_scales() const { return output_scales_->data(); }
  const float* get_zero_code_sums() const { return zero_code_sums_.data(); }

 private:
  uint32_t input_count_;
  uint32_t output_count_;
  LargeVector<uint32_t> words_;
  PackedMatrix matrix_;
  std::shared_ptr<const LargeVector<float>> output_scales_;
  LargeVector<float> zero_code_sums_;
};

struct WeightCopies {
  PackedWeights source;             // fp32
  std::span<PackedWeights> copies;  // kInt8, of the same shape
};

struct ProductTerm {
  // With the weights' padded input_count. Quantized weights need quantized rows; for other weights the rows
  // are converted first unless they have the product type.
  MatrixView rows;
  const PackedWeights* weights = nullptr;
};

struct ProductOptions {
  const float* bias = nullptr;  // [output.column_count], added to every row
  bool accumulate = false;      // whether to add to the values of `output`
  bool adds_input = false;      // whether to add the first term's rows instead, which are as wide as `output`
};

// output = the sum of rows * weights over `terms`. `output` is fp32.
void multiply_rows(std::span<const ProductTerm> terms, const MatrixView& output,
                   const ProductOptions& options = {});

inline void multiply_rows(const MatrixView& rows, const PackedWeights& weights, const MatrixView& output,
                          const ProductOptions& options = {}) {
  const ProductTerm term{rows, &weights};
  multiply_rows({&term, 1}, output, options);
}

// A call of multiply_rows that a caller may fuse with what follows it (quantized_product.h).
struct DeferredProduct {
  std::span<const ProductTerm> get_terms() const { return std::span(terms).first(terms[1].weights ? 2 : 1); }
  void compute_values(const MatrixView& output) const { multiply_rows(get_terms(), output, {.bias = bias}); }

  std::array<ProductTerm, 2> terms;  // The second is optional.
  const float* bias = nullptr;
};

// sums += transpose(left) * right, where both come from pack_rows with equal row counts. `sums` is fp32,
// with left.column_count rows and right.column_count columns.
void add_transposed_product(const PackedMatrix& left, const PackedMatrix& right, const MatrixView& sums);

}  // namespace halograph
