#include "kernels/int16_product.h"

#include <array>
#include <cmath>

#ifndef HALOGRAPH_KERNELS_INT16_PANEL_PRODUCT
#define HALOGRAPH_KERNELS_INT16_PANEL_PRODUCT
namespace halograph {
namespace {

constexpr size_t kPanelWidth = PackedMatrix::kPanelWidth;
// The depth of every product is a multiple of this many words.
constexpr size_t kDepthAlignment = kColumnAlignment / 2;
constexpr size_t kMaxRowCount = 256;
// Leaves a margin below 2^31 for the rounding of 256 codes.
constexpr float kMaxDotProduct = 2.13e9F;
constexpr std::array<float, kPanelWidth> kZeros = {};
constexpr std::array<float, kPanelWidth> kOnes = [] {
  std::array<float, kPanelWidth> ones = {};
  ones.fill(1);
  return ones;
}();

// output = addend + diag(row_scales) * left * right * diag(column_scales), for at most kPanelWidth columns.
struct PanelProduct {
  const uint32_t* left;
  // In words. With 0, `left` is the transpose of a panel.
  size_t left_stride;
  const uint32_t* right;  // a panel
  size_t depth;
  const float* row_scales;
  const float* column_scales;
  const float* addend;
  size_t addend_stride;
  MatrixView output;
};

uint32_t get_pair_count(uint32_t row_count) {
  return divide_rounding_up(row_count, 2 * kDepthAlignment) * kDepthAlignment;
}

MatrixView select_panel(const MatrixView& matrix, uint32_t column) {
  return matrix.get_columns(column, std::min<uint32_t>(kPanelWidth, matrix.column_count - column));
}

}  // namespace
}  // namespace halograph
#endif

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/int16_product.cc"
#include <hwy/foreach_target.h>

#include "kernels/int16-inl.h"

#ifdef HALOGRAPH_X86
HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

// Unlike vpbroadcastd, this instruction is only a load on every processor.
HWY_INLINE WordVector broadcast_codes(const uint32_t* address) {
  WordVector word;
  asm("vbroadcastss %1, %0" : "=v"(word.raw) : "m"(*address));
  return word;
}

// Adds the dot product of each pair of words. Highway 1.0 has no VNNI target, and with intrinsics GCC
// reorders the additions and spills the sums.
template <bool kHasVnni>
HWY_INLINE void add_dot_products(WordVector left, WordVector right, WordVector& sums) {
  if constexpr (kHasVnni) {
    asm("vpdpwssd %2, %1, %0" : "+v"(sums.raw) : "v"(left.raw), "v"(right.raw));
  } else {
    WordVector products;
    asm("vpmaddwd %3, %2, %1; vpaddd %1, %0, %0"
        : "+v"(sums.raw), "=&v"(products.raw)
        : "v"(left.raw), "v"(right.raw));
  }
}

// The strides that a kernel knows at compile time. With unknown ones, address arithmetic takes a tenth of the
// time of a narrow product.
enum class ProductShape : uint8_t {
  kAny,
  kNarrow,  // The left operand and the output have contiguous rows of kPanelWidth columns.
  kTransposed,
};

// A block of the output in registers.
template <bool kHasVnni, ProductShape kShape, size_t kRowCount, size_t kVectorCount>
class BlockProduct {
 public:
  static HWY_INLINE void compute_block(const PanelProduct& product, size_t first_row, size_t column) {
    const size_t row_step = kIsNarrow ? kPanelWidth / 2 : kIsTransposed ? 1 : product.left_stride;
    BlockProduct block(product.left + first_row * row_step, row_step, product.right + column);
    block.add_words</*kIsFirst=*/true>();
    if constexpr (kIsNarrow) {
      block.add_words<false>();
    } else {
      for (size_t depth = kDepthAlignment; depth < product.depth; depth += kDepthAlignment) {
        block.add_words<false>();
      }
    }
    block.store_sums(product, first_row, column);
  }

 private:
  static constexpr bool kIsNarrow = kShape == ProductShape::kNarrow;
  static constexpr bool kIsTransposed = kShape == ProductShape::kTransposed;
  static constexpr size_t kDepthStep = kIsTransposed ? kPanelWidth : 1;
  static constexpr size_t kPointerCount = kShape == ProductShape::kAny ? kRowCount : 1;

  HWY_INLINE BlockProduct(const uint32_t* left, size_t row_step, const uint32_t* right)
      : row_step_(row_step), right_(right) {
    HALOGRAPH_UNROLL
    for (size_t row = 0; row < kPointerCount; ++row) {
      left_[row] = left + row * row_step;
    }
  }

  // Advances by kDepthAlignment words.
  template <bool kIsFirst>
  HWY_INLINE void add_words() {
    // Otherwise GCC hoists an address for every word, or the right operand, and spills them.
    asm volatile("" : "+r"(right_));
    HALOGRAPH_UNROLL
    for (const uint32_t*& left : left_) {
      asm volatile("" : "+r"(left));
    }
    HALOGRAPH_UNROLL
    for (size_t depth = 0; depth < kDepthAlignment; ++depth) {
      WordVector columns[kVectorCount];
      HALOGRAPH_UNROLL
      for (size_t vector = 0; vector < kVectorCount; ++vector) {
        columns[vector] = load_words(right_ + depth * kPanelWidth + vector * kLaneCount);
      }
      HALOGRAPH_UNROLL
      for (size_t row = 0; row < kRowCount; ++row) {
        const WordVector word = broadcast_codes(
            (kPointerCount > 1 ? left_[row] : left_[0] + row * row_step_) + depth * kDepthStep);
        HALOGRAPH_UNROLL
        for (size_t vector = 0; vector < kVectorCount; ++vector) {
          if (kIsFirst && depth == 0) {
            sums_[row][vector] = WordVector{HALOGRAPH_X86(madd_epi16)(word.raw, columns[vector].raw)};
          } else {
            add_dot_products<kHasVnni>(word, columns[vector], sums_[row][vector]);
          }
        }
      }
    }
    right_ += kDepthAlignment * kPanelWidth;
    HALOGRAPH_UNROLL
    for (const uint32_t*& left : left_) {
      left += kDepthAlignment * kDepthStep;
    }
  }

  HWY_INLINE void store_sums(const PanelProduct& product, size_t first_row, size_t column) const {
    const auto column_scales = load_vectors<Float32Format, kVectorCount>(product.column_scales + column);
    const size_t output_stride = kIsNarrow ? kPanelWidth : product.output.stride;
    const float* addend = product.addend + first_row * product.addend_stride + column;
    float* output = product.output.get_row(0) + first_row * output_stride + column;
    HALOGRAPH_UNROLL
    for (size_t row = 0; row < kRowCount; ++row, addend += product.addend_stride, output += output_stride) {
      const FloatVector row_scale = hn::Set(kFloats, product.row_scales[first_row + row]);
      HALOGRAPH_UNROLL
      for (size_t vector = 0; vector < kVectorCount; ++vector) {
        const FloatVector sum = hn::ConvertTo(kFloats, hn::BitCast(kIntegers, sums_[row][vector]));
        hn::StoreU(hn::MulAdd(hn::Mul(sum, row_scale), column_scales.parts[vector],
                              hn::LoadU(kFloats, addend + vector * kLaneCount)),
                   kFloats, output + vector * kLaneCount);
      }
    }
  }

  size_t row_step_;
  const uint32_t* left_[kPointerCount];
  const uint32_t* right_;
  WordVector sums_[kRowCount][kVectorCount];
};

// A call keeps the queue's state out of the registers of a product.
HWY_NOINLINE void prefetch_queued_lines(size_t cycle_count) {
  get_prefetch_queue().prefetch_lines(cycle_count);
}

template <bool kHasVnni, ProductShape kShape>
HWY_NOINLINE void multiply_blocks(const PanelProduct& shared_product) {
  const PanelProduct product = shared_product;  // Stores to the output cannot alias a local copy.
  const size_t row_count = product.output.row_count;
  const size_t column_count = kShape == ProductShape::kNarrow ? kPanelWidth : product.output.column_count;
  visit_column_groups(column_count, [&]<uint32_t kVectorCount>(size_t column) HALOGRAPH_INLINE {
    constexpr size_t kRowCount = kHas32Registers ? 8 : 4;
    constexpr size_t kRowsPerPrefetch = kShape == ProductShape::kNarrow ? 32 : 8;
    size_t row = 0;
    for (; row + kRowCount <= row_count; row += kRowCount) {
      if (row % kRowsPerPrefetch == 0) {
        prefetch_queued_lines((product.depth + 2) * kRowsPerPrefetch * kVectorCount / 2);
      }
      BlockProduct<kHasVnni, kShape, kRowCount, kVectorCount>::compute_block(product, row, column);
    }
    for (; row < row_count; ++row) {
      BlockProduct<kHasVnni, kShape, 1, kVectorCount>::compute_block(product, row, column);
    }
  });
}

void multiply_panel(const PanelProduct& product) {
  const auto select_shape = [&]<bool kHasVnni>() {
    if (product.left_stride == 0) {
      return multiply_blocks<kHasVnni, ProductShape::kTransposed>;
    }
    const bool is_narrow = 2 * product.left_stride == kPanelWidth && product.depth == product.left_stride &&
                           product.output.stride == kPanelWidth && product.output.is_contiguous();
    return is_narrow ? multiply_blocks<kHasVnni, ProductShape::kNarrow>
                     : multiply_blocks<kHasVnni, ProductShape::kAny>;
  };
  const bool has_vnni = get_instruction_set() >= InstructionSet::kAvx512Vnni;
  (has_vnni ? select_shape.operator()<kHas32Registers>() : select_shape.operator()<false>())(product);
}

// Calls body(pair, first, second) for each of the pair_count pairs of consecutive rows, with load_row(row)
// for those that exist and `zero` for the padding.
template <typename Row, typename LoadRow, typename Body>
HWY_INLINE void visit_row_pairs(size_t row_count, size_t pair_count, const Row& zero, const LoadRow& load_row,
                                const Body& body) {
#pragma GCC unroll 2
  for (size_t pair = 0; pair < row_count / 2; ++pair) {
    body(pair, load_row(2 * pair), load_row(2 * pair + 1));
  }
  for (size_t pair = row_count / 2; pair < pair_count; ++pair) {
    body(pair, 2 * pair < row_count ? load_row(2 * pair) : zero, zero);
  }
}

// Returns Int16Operand::max_column_norm.
float interleave_rows(MatrixView rows, PackedMatrix layout, uint32_t* words) {
  // The squares of 256 codes without their lowest bits add up to less than 2^31.
  constexpr int kDroppedBitCount = 4;
  WordVector max_squares = hn::Zero(kWords);
  visit_code_groups(rows.column_count, [&](auto group) HALOGRAPH_INLINE {
    get_prefetch_queue().prefetch_lines(size_t{3} * layout.depth);
    uint32_t* output = words + layout.get_column_offset(group.get_column(0));
    WordVector squares[] = {hn::Zero(kWords), hn::Zero(kWords)};
    visit_row_pairs(
        rows.row_count, layout.depth, hn::Zero(kWords),
        [&](size_t row) HALOGRAPH_INLINE { return group.load_codes(rows.get_row<uint16_t>(row)); },
        [&](size_t pair, WordVector first, WordVector second) HALOGRAPH_INLINE {
          HALOGRAPH_UNROLL
          for (size_t part = 0; part < group.kPartCount; ++part) {
            const CodeVector codes =
                part == 0 ? join_low_halves(first, second) : join_high_halves(first, second);
            hn::StoreU(hn::BitCast(kWords, codes), kWords,
                       output + pair * kPanelWidth + part * kColumnAlignment);
            const WordVector high_bits = hn::BitCast(kWords, hn::ShiftRight<kDroppedBitCount>(codes));
            add_dot_products<false>(high_bits, high_bits, squares[part]);
          }
        });
    max_squares = hn::Max(max_squares, hn::Max(squares[0], squares[1]));
  });
  const auto max_square = static_cast<float>(hn::GetLane(hn::MaxOfLanes(kWords, max_squares)));
  return (std::sqrt(max_square) + std::sqrt(static_cast<float>(rows.row_count))) * (1 << kDroppedBitCount);
}

// Writes `values`, which has at most kPanelWidth columns, times the row scales of `left` to a panel.
void quantize_columns(MatrixView values, const Int16Operand& left, uint32_t* panel, float* scales) {
  const float* row_scales = left.row_scales;
  const size_t pair_count = left.codes.depth;
  const float max_norm = std::min(kMaxRowNorm, kMaxDotProduct / left.max_column_norm);
  const auto quantize_vectors = [&]<uint32_t kCount>() HALOGRAPH_INLINE {
    using Row = Vectors<kCount>;
    const auto load_row = [&](size_t row) HALOGRAPH_INLINE {
      Row result;
      HALOGRAPH_UNROLL
      for (size_t part = 0; part < kCount; ++part) {
        result.parts[part] = hn::Mul(hn::LoadU(kFloats, values.get_row(row) + part * kLaneCount),
                                     hn::Set(kFloats, row_scales[row]));
      }
      return result;
    };
    Row zero;
    Row even_squares;
    Row odd_squares;
    HALOGRAPH_UNROLL
    for (size_t part = 0; part < kCount; ++part) {
      zero.parts[part] = hn::Zero(kFloats);
      even_squares.parts[part] = odd_squares.parts[part] = hn::Set(kFloats, kMinSquare);
    }
    get_prefetch_queue().prefetch_lines(2 * pair_count * kCount);
    visit_row_pairs(values.row_count, pair_count, zero, load_row,
                    [&](size_t /*pair*/, const Row& even, const Row& odd) HALOGRAPH_INLINE {
                      HALOGRAPH_UNROLL
                      for (size_t part = 0; part < kCount; ++part) {
                        even_squares.parts[part] =
                            hn::MulAdd(even.parts[part], even.parts[part], even_squares.parts[part]);
                        odd_squares.parts[part] =
                            hn::MulAdd(odd.parts[part], odd.parts[part], odd_squares.parts[part]);
                      }
                    });
    Row factors;
    HALOGRAPH_UNROLL
    for (size_t part = 0; part < kCount; ++part) {
      const FloatVector norms = hn::Sqrt(hn::Add(even_squares.parts[part], odd_squares.parts[part]));
      hn::StoreU(hn::Mul(norms, hn::Set(kFloats, 1 / max_norm)), kFloats, scales + part * kLaneCount);
      factors.parts[part] = hn::Div(hn::Set(kFloats, max_norm), norms);
    }
    get_prefetch_queue().prefetch_lines(2 * pair_count * kCount);
    visit_row_pairs(
        values.row_count, pair_count, zero, load_row,
        [&](size_t pair, const Row& even, const Row& odd) HALOGRAPH_INLINE {
          HALOGRAPH_UNROLL
          for (size_t part = 0; part < kCount; ++part) {
            const CodeVector codes = join_low_halves(round_products(even.parts[part], factors.parts[part]),
                                                     round_products(odd.parts[part], factors.parts[part]));
            hn::StoreU(hn::BitCast(kWords, codes), kWords, panel + pair * kPanelWidth + part * kLaneCount);
          }
        });
  };
  if (values.column_count == kPanelWidth) {
    quantize_vectors.template operator()<kPanelWidth / kLaneCount>();
  } else {
    quantize_vectors.template operator()<kColumnAlignment / kLaneCount>();
  }
}

}  // namespace
}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif

#if HWY_ONCE
namespace halograph {

size_t get_int16_word_count(uint32_t row_count, uint32_t column_count) {
  return divide_rounding_up(column_count, kPanelWidth) * kPanelWidth * get_pair_count(row_count);
}

Int16Operand pack_int16_rows(const MatrixView& rows, std::span<uint32_t> buffer) {
  check_invariant(rows.type == ElementType::kInt16 && rows.row_count > 0 && rows.row_count <= kMaxRowCount &&
                      buffer.size() >= get_int16_word_count(rows.row_count, rows.column_count),
                  "pack_int16_rows receives 1 to 256 kInt16 rows and a buffer of get_int16_word_count words");
  const PackedMatrix codes{buffer.data(), ElementType::kInt16, get_pair_count(rows.row_count),
                           rows.column_count};
  return {codes, rows.row_scales, HALOGRAPH_DISPATCH_INT16(interleave_rows)(rows, codes, buffer.data())};
}

void add_int16_transposed_product(const Int16Operand& left, const MatrixView& right, const MatrixView& sums,
                                  const float* left_column_scales) {
  const PackedMatrix& codes = left.codes;
  check_invariant(right.type == ElementType::kFloat32 && codes.depth == get_pair_count(right.row_count) &&
                      sums.row_count == codes.column_count && sums.column_count == right.column_count,
                  "the operands of add_int16_transposed_product have matching types and shapes");
  for (uint32_t column = 0; column < sums.column_count; column += kPanelWidth) {
    alignas(kCacheLineBytes) std::array<uint32_t, kMaxRowCount / 2 * kPanelWidth> buffer;
    std::array<float, kPanelWidth> scales;
    HALOGRAPH_DISPATCH_INT16(quantize_columns)(select_panel(right, column), left, buffer.data(),
                                               scales.data());
    for (uint32_t row = 0; row < sums.row_count; row += kPanelWidth) {
      const MatrixView output =
          select_panel(sums, column).get_rows({row, std::min<uint32_t>(row + kPanelWidth, sums.row_count)});
      HALOGRAPH_DISPATCH_INT16(multiply_panel)(
          {.left = codes.words + codes.get_column_offset(row),
           .left_stride = 0,
           .right = buffer.data(),
           .depth = codes.depth,
           .row_scales = left_column_scales != nullptr ? left_column_scales + row : kOnes.data(),
           .column_scales = scales.data(),
           .addend = output.get_row(0),
           .addend_stride = output.stride,
           .output = output});
    }
  }
}

void internal::quantize_weights(const StridedWeights& weights, const PackedMatrix& layout, uint32_t* words,
                                float* scales) {
  for (size_t first_output = 0; first_output < weights.output_count; first_output += kColumnAlignment) {
    const size_t output_count = std::min<size_t>(kColumnAlignment, weights.output_count - first_output);
    const auto get_weight = [&](size_t input, size_t index) -> double {
      return weights.values[input * weights.input_stride + (first_output + index) * weights.output_stride];
    };
    std::array<double, kColumnAlignment> sums = {};
    std::array<double, kColumnAlignment> maxima = {};
    for (size_t input = 0; input < weights.input_count; ++input) {
      for (size_t index = 0; index < output_count; ++index) {
        const double square = get_weight(input, index) * get_weight(input, index);
        sums[index] += square;
        maxima[index] = std::max(maxima[index], square);
      }
    }
    // The norm of an output's codes may be twice that of a row, but each code must fit.
    std::array<double, kColumnAlignment> factors = {};
    for (size_t index = 0; index < output_count; ++index) {
      const double scale = std::sqrt(std::max(sums[index] / 4, maxima[index]) + kMinSquare) / kMaxRowNorm;
      scales[first_output + index] = static_cast<float>(scale);
      factors[index] = 1 / scale;
    }
    for (size_t input = 0; input < weights.input_count; ++input) {
      const size_t code_index = get_code_index(input, size_t{2} * layout.depth);
      uint32_t* row = words + layout.get_column_offset(first_output) + code_index / 2 * kPanelWidth;
      for (size_t index = 0; index < output_count; ++index) {
        const uint32_t code = static_cast<uint16_t>(std::lrint(get_weight(input, index) * factors[index]));
        // The low half of a word has the lower input.
        row[index] = code_index % 2 == 0 ? code : row[index] | code << 16;
      }
    }
  }
}

void internal::multiply_int16_rows(std::span<const ProductTerm> terms, const MatrixView& output,
                                   const ProductOptions& options) {
  check_invariant(!options.adds_input, "adds_input needs floating-point weights");
  bool accumulate = options.accumulate;
  if (accumulate && options.bias != nullptr) {
    multiply_rows({}, output, options);
  }
  for (const ProductTerm& term : terms) {
    const PackedMatrix& weights = term.weights->get_matrix();
    for (uint32_t column = 0; column < output.column_count; column += kPanelWidth) {
      const MatrixView panel = select_panel(output, column);
      const float* bias = options.bias != nullptr ? options.bias + column : kZeros.data();
      HALOGRAPH_DISPATCH_INT16(multiply_panel)({.left = static_cast<const uint32_t*>(term.rows.data),
                                                .left_stride = term.rows.stride / 2,
                                                .right = weights.words + weights.get_column_offset(column),
                                                .depth = weights.depth,
                                                .row_scales = term.rows.row_scales,
                                                .column_scales = term.weights->get_output_scales() + column,
                                                .addend = accumulate ? panel.get_row(0) : bias,
                                                .addend_stride = accumulate ? panel.stride : 0,
                                                .output = panel});
    }
    accumulate = true;
  }
}

}  // namespace halograph
#endif
