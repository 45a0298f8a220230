#include "kernels/gemm.h"

#include <algorithm>
#include <array>
#include <vector>

#include "common/error.h"
#include "kernels/rows.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/gemm.cc"
#include <hwy/foreach_target.h>

#include "kernels/gemm-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

struct RowProduct {
  std::span<const ProductTerm> terms;
  MatrixView output;
  ProductOptions options;

  template <typename Format, uint32_t kRowCount, uint32_t kVectorCount>
  HWY_INLINE void compute_block(uint32_t row, uint32_t column) const {
    Accumulators<Format, kRowCount, kVectorCount> block(options.bias ? options.bias + column : nullptr);
    block.add_terms(terms, row, column);
    if (options.accumulate) {
      block.template add_rows<Float32Format>(output, row, column);
    } else if (options.adds_input) {
      block.template add_rows<Format>(terms[0].rows, row, column);
    }
    block.store_sums(output, row, column, options.bypasses_cache);
  }
};

// Computes the rows of `output` that belong to one panel of the left operand.
struct TransposedProduct {
  const uint32_t* left_panel;
  size_t left_row_step;
  PackedMatrix right;
  MatrixView output;

  template <typename Format, uint32_t kRowCount, uint32_t kVectorCount>
  HWY_INLINE void compute_block(uint32_t row, uint32_t column) const {
    Accumulators<Format, kRowCount, kVectorCount> block(nullptr);
    block.add_product(left_panel + row, 1, left_row_step, right.words + right.get_column_offset(column),
                      right.get_row_step(), right.depth);
    block.template add_rows<Float32Format>(output, row, column);
    block.store_sums(output, row, column);
  }
};

template <typename Product>
void compute_product(ElementType type, const Product& product) {
  visit_format(type, [&]<typename Format>(Format) {
    if constexpr (std::is_same_v<Format, Bfloat16Format>) {
      check_invariant(false, "packed operands have the product type of the current instruction set");
    } else {
      compute_blocks<Format>(product);
    }
  });
}

// Writes kCount * kLaneCount words, each with one bf16 value of `first` and one of `second`.
template <uint32_t kCount>
HWY_INLINE void store_row_pair(const uint16_t* first, const uint16_t* second, uint32_t* words) {
  HALOGRAPH_UNROLL
  for (uint32_t column = 0; column < kCount * kLaneCount; column += kLaneCount) {
#if HWY_TARGET == HWY_AVX3
    if constexpr (kCount == 2) {
      const WordVector lower_indices = hn::Add(get_lane_indices(), hn::Set(kWords, column));
      const WordVector upper_indices = hn::Add(lower_indices, hn::Set(kWords, 2 * kLaneCount));
      const WordVector indices = hn::Or(lower_indices, hn::ShiftLeft<16>(upper_indices));
      _mm512_storeu_si512(words + column, _mm512_permutex2var_epi16(load_words(first).raw, indices.raw,
                                                                    load_words(second).raw));
      continue;
    }
#endif
    const WordVector lower_halves =
        hn::PromoteTo(kWords, hn::LoadU(Bfloat16Format::kHalfWords, first + column));
    hn::StoreU(hn::Or(lower_halves, get_bits(Bfloat16Format::load_values(second + column))), kWords,
               words + column);
  }
}

}  // namespace

void multiply_terms(std::span<const ProductTerm> terms, const MatrixView& output,
                    const ProductOptions& options) {
  compute_product(terms.empty() ? ElementType::kFloat32 : terms[0].rows.type,
                  RowProduct{terms, output, options});
}

void multiply_transposed(const PackedMatrix& left, const PackedMatrix& right, const MatrixView& sums) {
  for (uint32_t row = 0; row < left.column_count; row += kPanelWidth) {
    const RowRange rows{row, std::min(row + kPanelWidth, left.column_count)};
    compute_product(left.type, TransposedProduct{left.words + left.get_column_offset(row),
                                                 left.get_row_step(), right, sums.get_rows(rows)});
  }
}

// `rows` has at most kPanelWidth columns of bf16 values.
void interleave_row_pairs(MatrixView rows, uint32_t* panel) {
  static constexpr std::array<uint16_t, kPanelWidth> kZeroRow = {};
  for (uint32_t row = 0; row < rows.row_count; row += 2, panel += kPanelWidth) {
    const uint16_t* first = rows.get_row<uint16_t>(row);
    const uint16_t* second = row + 1 < rows.row_count ? first + rows.stride : kZeroRow.data();
    visit_column_groups(std::min(rows.column_count, kPanelWidth),
                        [&]<uint32_t kCount>(size_t column) HALOGRAPH_INLINE {
                          store_row_pair<kCount>(first + column, second + column, panel + column);
                        });
  }
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(multiply_terms);
HWY_EXPORT(multiply_transposed);
HWY_EXPORT(interleave_row_pairs);

namespace {

constexpr uint32_t kPanelWidth = PackedMatrix::kPanelWidth;

uint32_t get_depth(ElementType type, uint32_t row_count) {
  return divide_rounding_up(row_count * get_element_size(type), sizeof(uint32_t));
}

// Writes the rows of at most kPanelWidth columns to a panel.
void pack_panel(const MatrixView& rows, uint32_t* panel) {
  if (get_product_type(rows.type) == ElementType::kBfloat16) {
    HALOGRAPH_DISPATCH(interleave_row_pairs)(rows, panel);
  } else {
    copy_rows(rows, {panel, ElementType::kFloat32, rows.row_count, rows.column_count, kPanelWidth});
  }
}

// Gives every term's rows the type of its weights. The result is valid until the thread's next call.
std::span<const ProductTerm> convert_terms(std::span<const ProductTerm> terms) {
  static thread_local std::vector<ProductTerm> converted_terms;
  static thread_local std::vector<LargeVector<float>> buffers;
  converted_terms.assign(terms.begin(), terms.end());
  buffers.resize(std::max(buffers.size(), terms.size()));
  for (size_t index = 0; index < terms.size(); ++index) {
    const MatrixView& rows = terms[index].rows;
    const ElementType type = terms[index].weights->get_matrix().type;
    if (rows.type != type) {
      LargeVector<float>& buffer = buffers[index];
      buffer.resize(std::max(buffer.size(), size_t{rows.row_count} * rows.column_count));
      converted_terms[index].rows = {buffer.data(), type, rows.row_count, rows.column_count,
                                     rows.column_count};
      copy_rows(rows, converted_terms[index].rows);
    }
  }
  return converted_terms;
}

}  // namespace

ElementType get_product_type(ElementType type) {
  return type == ElementType::kBfloat16 && get_instruction_set() == InstructionSet::kAvx512Bf16
             ? type
             : ElementType::kFloat32;
}

size_t get_packed_word_count(ElementType type, uint32_t row_count, uint32_t column_count) {
  return divide_rounding_up(column_count, kPanelWidth) * kPanelWidth *
         get_depth(get_product_type(type), row_count);
}

PackedMatrix pack_rows(const MatrixView& rows, std::span<uint32_t> buffer) {
  const ElementType type = get_product_type(rows.type);
  PackedMatrix packed{buffer.data(), type, get_depth(type, rows.row_count), rows.column_count};
  constexpr uint32_t kMaxUnpackedStride = 112;
  if (rows.type == ElementType::kFloat32 && rows.stride > 0 && rows.stride <= kMaxUnpackedStride) {
    packed.unpacked_stride = rows.stride;
    packed.words = static_cast<const uint32_t*>(rows.data);
    return packed;
  }
  check_invariant(buffer.size() >= get_packed_word_count(rows.type, rows.row_count, rows.column_count),
                  "the buffer of pack_rows has get_packed_word_count words");
  for (uint32_t column = 0; column < rows.column_count; column += kPanelWidth) {
    pack_panel(rows.get_columns(column, std::min(kPanelWidth, rows.column_count - column)),
               buffer.data() + packed.get_column_offset(column));
  }
  return packed;
}

PackedWeights::PackedWeights(ElementType type, uint32_t input_count, uint32_t output_count)
    : input_count_(input_count),
      output_count_(output_count),
      matrix_{.type = get_product_type(type), .column_count = pad_column_count(output_count)} {
  matrix_.depth = get_depth(matrix_.type, pad_column_count(input_count));
  words_.assign(divide_rounding_up(output_count, kPanelWidth) * kPanelWidth * matrix_.depth, 0);
  matrix_.words = words_.data();
}

void PackedWeights::assign_values(const float* values, size_t input_stride, size_t output_stride) {
  constexpr uint32_t kBlockRowCount = kColumnAlignment;
  std::array<float, kBlockRowCount * kPanelWidth> block;
  std::array<float, kBlockRowCount * kPanelWidth> converted;
  const MatrixView converted_rows{converted.data(), matrix_.type, kBlockRowCount, kPanelWidth, kPanelWidth};
  for (uint32_t output = 0; output < output_count_; output += kPanelWidth) {
    const uint32_t column_count = std::min(kPanelWidth, output_count_ - output);
    for (uint32_t input = 0; input < input_count_; input += kBlockRowCount) {
      const uint32_t row_count = std::min(kBlockRowCount, input_count_ - input);
      block.fill(0);
      for (uint32_t row = 0; row < row_count; ++row) {
        for (uint32_t column = 0; column < column_count; ++column) {
          block[row * kPanelWidth + column] =
              values[(input + row) * input_stride + (output + column) * output_stride];
        }
      }
      copy_rows(view_matrix(block.data(), kBlockRowCount, kPanelWidth), converted_rows);
      pack_panel(converted_rows,
                 &words_[matrix_.get_column_offset(output) + get_depth(matrix_.type, input) * kPanelWidth]);
    }
  }
}

void multiply_rows(std::span<const ProductTerm> terms, const MatrixView& output,
                   const ProductOptions& options) {
  bool needs_conversion = false;
  for (const ProductTerm& term : terms) {
    const PackedMatrix& weights = term.weights->get_matrix();
    check_invariant(weights.type == terms[0].weights->get_matrix().type &&
                        get_depth(weights.type, term.rows.column_count) == weights.depth &&
                        term.rows.row_count == output.row_count &&
                        weights.column_count == output.column_count && output.type == ElementType::kFloat32,
                    "the operands of multiply_rows have matching types and shapes");
    needs_conversion |= term.rows.type != weights.type;
  }
  terms = needs_conversion ? convert_terms(terms) : terms;
  HALOGRAPH_DISPATCH(multiply_terms)(terms, output, options);
}

void add_transposed_product(const PackedMatrix& left, const PackedMatrix& right, const MatrixView& sums) {
  check_invariant(right.type == left.type && left.depth == right.depth &&
                      sums.row_count == left.column_count && sums.column_count == right.column_count &&
                      sums.type == ElementType::kFloat32,
                  "the operands of add_transposed_product have matching types and shapes");
  if (left.depth > 0) {
    HALOGRAPH_DISPATCH(multiply_transposed)(left, right, sums);
  }
}

}  // namespace halograph
#endif
