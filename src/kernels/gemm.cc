#include "kernels/gemm.h"

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "common/error.h"
#include "kernels/elementwise.h"
#include "kernels/prefetch.h"
#include "kernels/quantization.h"
#include "kernels/rows.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/gemm.cc"
#include <hwy/foreach_target.h>

#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

constexpr uint32_t kPanelWidth = PackedMatrix::kPanelWidth;

// The product of four unsigned and four signed bytes per word. Its sums are the bits of 32-bit integers.
template <bool kHasVnni>
struct ByteProduct {
  using Element = uint8_t;

  static HWY_INLINE FloatVector add_products(WordVector left, WordVector right, FloatVector sums) {
#ifdef HALOGRAPH_X86
    if constexpr (kHasVnni) {
      asm("vpdpbusd %2, %1, %0" : "+v"(sums.raw) : "v"(left.raw), "v"(right.raw));
    } else {
      // One statement, because GCC otherwise computes every product before the first sum and spills
      // registers.
      WordVector products;
      asm("vpmaddubsw %3, %2, %1\n\tvpmaddwd %4, %1, %1\n\tvpaddd %1, %0, %0"
          : "+v"(sums.raw), "=&v"(products.raw)
          : "v"(left.raw), "v"(right.raw), "v"(hn::Set(kWords, 0x10001).raw));
    }
    return sums;
#else
    WordVector total = get_bits(sums);
    for (int shift = 0; shift < 32; shift += 8) {
      const WordVector left_bytes = hn::ShiftRight<24>(hn::ShiftLeftSame(left, shift));
      const auto right_bytes = hn::ShiftRight<24>(hn::BitCast(kIntegers, hn::ShiftLeftSame(right, shift)));
      total = hn::Add(total, hn::Mul(left_bytes, hn::BitCast(kWords, right_bytes)));
    }
    return get_floats(total);
#endif
  }
};

template <typename Body>
HWY_INLINE void visit_byte_product(const Body& body) {
  if (get_instruction_set() >= InstructionSet::kAvx512Vnni) {
    return body(ByteProduct<kHas32Registers>());
  }
  body(ByteProduct<false>());
}

// A block of the output in registers.
template <typename Format, uint32_t kRowCount, uint32_t kVectorCount>
struct Accumulators {
  FloatVector sums[kRowCount][kVectorCount];

  // Every row becomes `values`, or zero if that is null.
  HWY_INLINE explicit Accumulators(const float* values) {
    HALOGRAPH_UNROLL
    for (uint32_t vector = 0; vector < kVectorCount; ++vector) {
      const FloatVector initial =
          values != nullptr ? hn::LoadU(kFloats, values + vector * kLaneCount) : hn::Zero(kFloats);
      HALOGRAPH_UNROLL
      for (uint32_t row = 0; row < kRowCount; ++row) {
        sums[row][vector] = initial;
      }
    }
  }

  // Word k of row i of the left operand is left[i * row_step + k * depth_step].
  HWY_INLINE void add_product(const uint32_t* left, size_t row_step, size_t depth_step, const uint32_t* panel,
                              size_t depth) {
    // AVX-512 has the fewest blocks per byte of fp32 rows.
    get_prefetch_queue()
        .prefetch_lines<(kHas32Registers && std::is_same_v<Format, Float32Format> ? 32 : 16)>();
    const auto add_word = [&]() HALOGRAPH_INLINE {
      WordVector right[kVectorCount];
      HALOGRAPH_UNROLL
      for (uint32_t vector = 0; vector < kVectorCount; ++vector) {
        right[vector] = load_words(panel + vector * kLaneCount);
      }
      HALOGRAPH_UNROLL
      for (uint32_t row = 0; row < kRowCount; ++row) {
        const WordVector word = broadcast_word(left + row * row_step);
        HALOGRAPH_UNROLL
        for (uint32_t vector = 0; vector < kVectorCount; ++vector) {
          sums[row][vector] = Format::add_products(word, right[vector], sums[row][vector]);
        }
      }
      left += depth_step;
      panel += kPanelWidth;
    };
    // A loop that may run zero times makes GCC keep two copies of the sums.
    constexpr size_t kUnrollCount = kIsQuantized<Format> ? PackedMatrix::kQuantizedDepthAlignment : 1;
    const uint32_t* panel_end = panel + depth * kPanelWidth;
    do {
      HALOGRAPH_UNROLL
      for (size_t index = 0; index < kUnrollCount; ++index) {
        add_word();
      }
    } while (panel != panel_end);
  }

  template <typename RowFormat>
  HWY_INLINE void add_rows(const MatrixView& rows, uint32_t first_row, uint32_t column) {
    const auto* input = rows.get_row<typename RowFormat::Element>(first_row) + column;
    HALOGRAPH_UNROLL
    for (uint32_t row = 0; row < kRowCount; ++row, input += rows.stride) {
      const Vectors<kVectorCount> values = load_vectors<RowFormat, kVectorCount>(input);
      HALOGRAPH_UNROLL
      for (uint32_t vector = 0; vector < kVectorCount; ++vector) {
        sums[row][vector] = hn::Add(sums[row][vector], values.parts[vector]);
      }
    }
  }

  // Stores the integer sums, multiplied by `scales`, plus the rows from `addends` on.
  HWY_INLINE void store_scaled_sums(const Vectors<kVectorCount>& scales, const float* addends,
                                    size_t addend_stride, float* output, size_t stride) const {
    // GCC would otherwise keep an address for each row across blocks, and spill them.
    asm("" : "+r"(addends), "+r"(output));
    HALOGRAPH_UNROLL
    for (uint32_t row = 0; row < kRowCount; ++row, addends += addend_stride, output += stride) {
      HALOGRAPH_UNROLL
      for (uint32_t vector = 0; vector < kVectorCount; ++vector) {
        const FloatVector values = hn::ConvertTo(kFloats, hn::BitCast(kIntegers, sums[row][vector]));
        hn::StoreU(
            hn::MulAdd(values, scales.parts[vector], hn::LoadU(kFloats, addends + vector * kLaneCount)),
            kFloats, output + vector * kLaneCount);
      }
    }
  }

  HWY_INLINE void store_sums(const MatrixView& rows, uint32_t first_row, uint32_t column) const {
    float* output = rows.get_row(first_row) + column;
    HALOGRAPH_UNROLL
    for (uint32_t row = 0; row < kRowCount; ++row, output += rows.stride) {
      HALOGRAPH_UNROLL
      for (uint32_t vector = 0; vector < kVectorCount; ++vector) {
        hn::StoreU(sums[row][vector], kFloats, output + vector * kLaneCount);
      }
    }
  }
};

struct RowProduct {
  std::span<const ProductTerm> terms;
  MatrixView output;
  ProductOptions options;

  template <typename Format, uint32_t kRowCount, uint32_t kVectorCount>
  HWY_INLINE void compute_block(uint32_t row, uint32_t column) const {
    Accumulators<Format, kRowCount, kVectorCount> block(options.bias ? options.bias + column : nullptr);
    for (const ProductTerm& term : terms) {
      const PackedMatrix& weights = term.weights->get_matrix();
      const size_t row_step = term.rows.stride * sizeof(typename Format::Element) / sizeof(uint32_t);
      block.add_product(static_cast<const uint32_t*>(term.rows.data) + row * row_step, row_step, 1,
                        weights.words + weights.get_column_offset(column), weights.depth);
    }
    if (options.accumulate) {
      block.template add_rows<Float32Format>(output, row, column);
    } else if (options.adds_input) {
      block.template add_rows<Format>(terms[0].rows, row, column);
    }
    block.store_sums(output, row, column);
  }
};

// Computes the rows of `output` that belong to one panel of the left operand.
struct TransposedProduct {
  const uint32_t* left_panel;
  PackedMatrix right;
  MatrixView output;

  template <typename Format, uint32_t kRowCount, uint32_t kVectorCount>
  HWY_INLINE void compute_block(uint32_t row, uint32_t column) const {
    Accumulators<Format, kRowCount, kVectorCount> block(nullptr);
    block.add_product(left_panel + row, 1, kPanelWidth, right.words + right.get_column_offset(column),
                      right.depth);
    block.template add_rows<Float32Format>(output, row, column);
    block.store_sums(output, row, column);
  }
};

// How a QuantizedProduct finds word k of row i of its left operand.
enum class LeftLayout : uint8_t {
  kRows,        // at i * row_step + k
  kNarrowRows,  // the same for contiguous operands and output of kPanelWidth columns, with constant offsets
  kPanel,       // at k * kPanelWidth + i
};

// output = scale * column_scales * (left * right + initial_sums) + addends
template <LeftLayout kLayout>
struct QuantizedProduct {
  const uint32_t* left;
  size_t row_step;
  PackedMatrix right;
  const float* initial_sums;   // what sum_zero_codes wrote, or null
  const float* column_scales;  // unused with kPanel
  float scale;
  MatrixView addends;
  MatrixView output;

  template <typename Format, uint32_t kRowCount, uint32_t kVectorCount>
  HWY_INLINE void compute_block(size_t row, uint32_t column) const {
    constexpr bool kIsNarrow = kLayout == LeftLayout::kNarrowRows;
    constexpr bool kIsPanel = kLayout == LeftLayout::kPanel;
    constexpr size_t kNarrowDepth = kPanelWidth / sizeof(uint32_t);
    const size_t step = kIsPanel ? 1 : kIsNarrow ? kNarrowDepth : row_step;
    const size_t stride = kIsNarrow ? kPanelWidth : output.stride;
    // The sums of a wide weight gradient do not fit in the level 2 cache.
    HALOGRAPH_UNROLL
    for (size_t index = 0; index < (kIsNarrow ? 0 : kRowCount); ++index) {
      HALOGRAPH_UNROLL
      for (size_t offset = 0; offset < size_t{kVectorCount} * kLaneCount; offset += kColumnAlignment) {
        __builtin_prefetch(output.get_row(row + index) + column + offset);
      }
    }
    Accumulators<Format, kRowCount, kVectorCount> block(initial_sums ? initial_sums + column : nullptr);
    block.add_product(left + row * step, step, kIsPanel ? kPanelWidth : 1,
                      right.words + right.get_column_offset(column), kIsNarrow ? kNarrowDepth : right.depth);
    Vectors<kVectorCount> scales;
    HALOGRAPH_UNROLL
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      const FloatVector factor = hn::Set(kFloats, scale);
      scales.parts[vector] =
          kIsPanel ? factor
                   : hn::Mul(factor, hn::LoadU(kFloats, column_scales + column + vector * kLaneCount));
    }
    block.store_scaled_sums(scales, addends.get_row(row) + column, addends.stride,
                            output.get_row(0) + row * stride + column, stride);
  }
};

// Covers the rows from `row` on with blocks of kRowCount rows, then with smaller ones.
template <typename Format, uint32_t kRowCount, uint32_t kVectorCount, typename Product>
HWY_NOINLINE void compute_column_blocks(const Product& shared_product, uint32_t row, uint32_t column) {
  const Product product = shared_product;  // Stores to the output cannot alias a local copy.
  // The last 8 rows are faster as two blocks of 4 than as 6 and 2.
  for (;
       row + kRowCount <= product.output.row_count && (kRowCount != 6 || row + 8 != product.output.row_count);
       row += kRowCount) {
    product.template compute_block<Format, kRowCount, kVectorCount>(row, column);
  }
  if constexpr (kRowCount > 1) {
    if (row < product.output.row_count) {
      compute_column_blocks<Format, std::bit_floor(kRowCount - 1), kVectorCount>(product, row, column);
    }
  }
}

template <typename Format, typename Product>
void compute_blocks(const Product& product) {
  constexpr uint32_t kRowCount = kHas32Registers ? 8 : kIsQuantized<Format> ? 4 : 6;
  visit_column_groups(product.output.column_count, [&]<uint32_t kVectorCount>(size_t column) {
    compute_column_blocks<Format, kRowCount, kVectorCount>(product, 0, column);
  });
}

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

template <LeftLayout kLayout>
void compute_product(const QuantizedProduct<kLayout>& product) {
  visit_byte_product([&]<typename Format>(Format) { compute_blocks<Format>(product); });
}

template <LeftLayout kLayout>
void multiply_quantized_term(const ProductTerm& term, const MatrixView& addends, const MatrixView& output) {
  const PackedWeights& weights = *term.weights;
  compute_product<kLayout>({static_cast<const uint32_t*>(term.rows.data), term.rows.stride / sizeof(uint32_t),
                            weights.get_matrix(),
                            term.rows.type == ElementType::kInt8 ? weights.get_zero_code_sums() : nullptr,
                            weights.get_output_scales(), term.rows.scale, addends, output});
}

// The calling thread's scratch row, valid until the next call.
float* allocate_zero_row(size_t column_count) {
  static thread_local LargeVector<float> row;
  row.assign(column_count, 0);
  return row.data();
}

// Each term has its own scales, so the terms are added in the output.
void multiply_quantized_terms(std::span<const ProductTerm> terms, const MatrixView& output,
                              const ProductOptions& options) {
  MatrixView addends = output;
  if (!options.accumulate) {
    addends = repeat_row(
        {options.bias ? options.bias : allocate_zero_row(output.column_count), output.column_count});
  } else if (options.bias != nullptr) {
    compute_product(ElementType::kFloat32, RowProduct{{}, output, options});
  }
  for (const ProductTerm& term : terms) {
    if (term.rows.column_count == kPanelWidth && term.rows.is_contiguous() && output.stride == kPanelWidth) {
      multiply_quantized_term<LeftLayout::kNarrowRows>(term, addends, output);
    } else {
      multiply_quantized_term<LeftLayout::kRows>(term, addends, output);
    }
    addends = output;
  }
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

// Writes kLaneCount words, each with the codes of four `rows` in one column, after an exclusive or with
// `mask`.
HWY_INLINE void store_row_quad(const uint8_t* const (&rows)[4], size_t column, WordVector mask,
                               uint32_t* words) {
  const auto load_codes = [&](size_t row) HALOGRAPH_INLINE {
    return hn::PromoteTo(kWords, hn::LoadU(Uint8Format::kCodes, rows[row] + column));
  };
  const WordVector lower = hn::Or(load_codes(0), hn::ShiftLeft<8>(load_codes(1)));
  const WordVector upper = hn::Or(hn::ShiftLeft<16>(load_codes(2)), hn::ShiftLeft<24>(load_codes(3)));
  hn::StoreU(hn::Xor(hn::Or(lower, upper), mask), kWords, words + column);
}

// The same for kPanelWidth columns.
HWY_INLINE void store_panel_quad(const uint8_t* const (&rows)[4], WordVector mask, uint32_t* words) {
#ifdef HALOGRAPH_X86
  const auto load_row = [&](size_t row) HALOGRAPH_INLINE {
    return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(rows[row]));
  };
  const auto store_words = [&](WordVector values, size_t column) HALOGRAPH_INLINE {
    hn::StoreU(hn::Xor(values, mask), kWords, words + column);
  };
#endif
#if HWY_TARGET == HWY_AVX3
  const __m512i first = _mm512_inserti64x4(_mm512_castsi256_si512(load_row(0)), load_row(1), 1);
  const __m512i second = _mm512_inserti64x4(_mm512_castsi256_si512(load_row(2)), load_row(3), 1);
  const __m512i word_order = _mm512_setr_epi32(0, 8, 16, 24, 1, 9, 17, 25, 2, 10, 18, 26, 3, 11, 19, 27);
  const __m512i byte_order = _mm512_setr4_epi32(0x0c080400, 0x0d090501, 0x0e0a0602, 0x0f0b0703);
  HALOGRAPH_UNROLL
  for (int half = 0; half < 2; ++half) {
    const __m512i indices = _mm512_add_epi32(word_order, _mm512_set1_epi32(4 * half));
    store_words({_mm512_shuffle_epi8(_mm512_permutex2var_epi32(first, indices, second), byte_order)},
                half * size_t{kLaneCount});
  }
#elif HWY_TARGET == HWY_AVX2
  const auto store_pairs = [&](__m256i first, __m256i second, size_t column) HALOGRAPH_INLINE {
    const WordVector lower = {_mm256_unpacklo_epi16(first, second)};
    const WordVector upper = {_mm256_unpackhi_epi16(first, second)};
    store_words(hn::ConcatLowerLower(kWords, upper, lower), column);
    store_words(hn::ConcatUpperUpper(kWords, upper, lower), column + kColumnAlignment);
  };
  const __m256i codes[4] = {load_row(0), load_row(1), load_row(2), load_row(3)};
  store_pairs(_mm256_unpacklo_epi8(codes[0], codes[1]), _mm256_unpacklo_epi8(codes[2], codes[3]), 0);
  store_pairs(_mm256_unpackhi_epi8(codes[0], codes[1]), _mm256_unpackhi_epi8(codes[2], codes[3]), kLaneCount);
#else
  for (size_t column = 0; column < kPanelWidth; column += kLaneCount) {
    store_row_quad(rows, column, mask, words);
  }
#endif
}

}  // namespace

// Writes the bits of the product of a row of kInt8 codes 0 and each column of `right`. Sums that start there
// can treat the codes of a kInt8 left operand as unsigned values.
void sum_zero_codes(const PackedMatrix& right, float* sums) {
  visit_byte_product([&]<typename Format>(Format) {
    visit_column_groups(right.column_count, [&]<uint32_t kCount>(size_t column) {
      static constexpr uint32_t kZeroCodes = get_zero_code(ElementType::kInt8) * 0x01010101U;
      Accumulators<Format, 1, kCount> block(nullptr);
      block.add_product(&kZeroCodes, 0, 0, right.words + right.get_column_offset(column), right.depth);
      HALOGRAPH_UNROLL
      for (FloatVector& part : block.sums[0]) {
        part = get_floats(hn::Sub(hn::Zero(kWords), get_bits(part)));
      }
      block.store_sums(view_matrix(sums, 1, right.column_count), 0, column);
    });
  });
}

// Writes the scale of each column of the fp32 `source`.
void find_column_scales(const PackedMatrix& source, float* scales) {
  for (uint32_t column = 0; column < source.column_count; column += kLaneCount) {
    const uint32_t* words = source.words + source.get_column_offset(column);
    // Compares bits, where NaN is the largest magnitude.
    WordVector maxima = hn::Zero(kWords);
    for (size_t row = 0; row < source.depth; ++row) {
      maxima = hn::Max(maxima, get_bits(hn::Abs(get_floats(load_words(words + row * kPanelWidth)))));
    }
    hn::StoreU(get_floats(maxima), kFloats, scales + column);
  }
  for (float& scale : std::span(scales, source.column_count)) {
    scale = compute_scale(scale, get_max_right_operand());
  }
}

// Writes the panels of the fp32 `source` as signed multiples of `scales`. Each is rounded down after adding a
// 16-bit fraction: the sum of `offset` and a hash of its position, modulo 1.
void round_columns(const PackedMatrix& source, const float* scales, uint32_t offset, uint32_t* output) {
  constexpr uint32_t kGoldenRatioFraction = 0x9e3779b9;
  const WordVector zero_code = get_bits(hn::Set(kFloats, Int8Format::kZeroCode));
  for (uint32_t column = 0; column < source.column_count; column += kLaneCount) {
    const FloatVector inverse_scales = hn::Div(hn::Set(kFloats, 1), hn::LoadU(kFloats, scales + column));
    const uint32_t* values = source.words + source.get_column_offset(column);
    uint32_t* words = output + PackedMatrix{.depth = source.depth / 4}.get_column_offset(column);
    const WordVector columns = hn::Add(get_lane_indices(), hn::Set(kWords, column));
    WordVector fractions =
        hn::Add(hn::Mul(columns, hn::Set(kWords, 0x6a09e667)), hn::Set(kWords, offset << 16));
    for (size_t row = 0; row < source.depth; row += 4, words += kPanelWidth) {
      WordVector quad = hn::Zero(kWords);
      HALOGRAPH_UNROLL
      for (int index = 0; index < 4; ++index, values += kPanelWidth) {
        fractions = hn::Add(fractions, hn::Set(kWords, kGoldenRatioFraction));
        const FloatVector codes = hn::MulAdd(get_floats(load_words(values)), inverse_scales,
                                             get_floats(hn::Or(zero_code, hn::ShiftRight<16>(fractions))));
        const auto integers = hn::ConvertTo(kIntegers, hn::Min(codes, hn::Set(kFloats, UINT8_MAX)));
        quad = hn::Or(hn::ShiftRight<8>(quad), hn::ShiftLeft<24>(hn::BitCast(kWords, integers)));
      }
      hn::StoreU(hn::Xor(quad, hn::Set(kWords, 0x80808080)), kWords, words);
    }
  }
}

// `rows` has at most kPanelWidth quantized columns. Missing rows are zero in a right operand.
void interleave_row_quads(MatrixView rows, OperandSide side, uint32_t* panel) {
  const WordVector mask = hn::Set(kWords, side == OperandSide::kRight ? 0x80808080 : 0);
  size_t row = 0;
  for (; row + 4 <= rows.row_count && rows.column_count == kPanelWidth; row += 4, panel += kPanelWidth) {
    store_panel_quad({rows.get_row<uint8_t>(row), rows.get_row<uint8_t>(row + 1),
                      rows.get_row<uint8_t>(row + 2), rows.get_row<uint8_t>(row + 3)},
                     mask, panel);
  }
  std::array<uint8_t, kPanelWidth> zero_row;
  zero_row.fill(get_zero_code(rows.type));
  const auto get_codes = [&](size_t index) {
    return index < rows.row_count ? rows.get_row<uint8_t>(index) : zero_row.data();
  };
  static_assert(4 * PackedMatrix::kQuantizedDepthAlignment == kColumnAlignment);
  for (; row < pad_column_count(rows.row_count); row += 4, panel += kPanelWidth) {
    for (size_t column = 0; column < std::min(rows.column_count, kPanelWidth); column += kLaneCount) {
      store_row_quad({get_codes(row), get_codes(row + 1), get_codes(row + 2), get_codes(row + 3)}, column,
                     mask, panel);
    }
  }
}

void multiply_terms(std::span<const ProductTerm> terms, const MatrixView& output,
                    const ProductOptions& options) {
  const ElementType type = terms.empty() ? ElementType::kFloat32 : terms[0].rows.type;
  if (is_quantized(type)) {
    multiply_quantized_terms(terms, output, options);
  } else {
    compute_product(type, RowProduct{terms, output, options});
  }
}

void multiply_transposed(const PackedMatrix& left, const PackedMatrix& right, const MatrixView& sums) {
  float* initial_sums = nullptr;
  if (left.type == ElementType::kInt8) {
    initial_sums = allocate_zero_row(right.column_count);
    sum_zero_codes(right, initial_sums);
  }
  for (uint32_t row = 0; row < left.column_count; row += kPanelWidth) {
    const uint32_t* panel = left.words + left.get_column_offset(row);
    const MatrixView rows = sums.get_rows({row, std::min(row + kPanelWidth, left.column_count)});
    if (is_quantized(left.type)) {
      compute_product<LeftLayout::kPanel>(
          {panel, 1, right, initial_sums, nullptr, left.scale * right.scale, rows, rows});
    } else {
      compute_product(left.type, TransposedProduct{panel, right, rows});
    }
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
HWY_EXPORT(interleave_row_quads);
HWY_EXPORT(sum_zero_codes);
HWY_EXPORT(find_column_scales);
HWY_EXPORT(round_columns);

namespace {

constexpr uint32_t kPanelWidth = PackedMatrix::kPanelWidth;

uint32_t get_depth(ElementType type, uint32_t row_count) {
  const size_t alignment = is_quantized(type) ? PackedMatrix::kQuantizedDepthAlignment : 1;
  return divide_rounding_up(row_count * get_element_size(type), alignment * sizeof(uint32_t)) * alignment;
}

// Writes the rows of at most kPanelWidth columns to a panel.
void pack_panel(const MatrixView& rows, OperandSide side, uint32_t* panel) {
  if (is_quantized(rows.type)) {
    HALOGRAPH_DISPATCH(interleave_row_quads)(rows, side, panel);
  } else if (get_product_type(rows.type) == ElementType::kBfloat16) {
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
  return is_quantized(type) || get_instruction_set() == InstructionSet::kAvx512Bf16 ? type
                                                                                    : ElementType::kFloat32;
}

float get_max_right_operand() { return get_instruction_set() >= InstructionSet::kAvx512Vnni ? 127 : 63; }

size_t get_packed_word_count(ElementType type, uint32_t row_count, uint32_t column_count) {
  return divide_rounding_up(column_count, kPanelWidth) * kPanelWidth *
         get_depth(get_product_type(type), row_count);
}

PackedMatrix pack_rows(const MatrixView& rows, std::span<uint32_t> buffer, OperandSide side) {
  const ElementType type = get_product_type(rows.type);
  PackedMatrix packed{buffer.data(), type, get_depth(type, rows.row_count), rows.column_count, rows.scale};
  if (rows.type == ElementType::kFloat32 && rows.stride == kPanelWidth) {
    packed.words = static_cast<const uint32_t*>(rows.data);
    return packed;
  }
  check_invariant(buffer.size() >= get_packed_word_count(rows.type, rows.row_count, rows.column_count),
                  "the buffer of pack_rows has get_packed_word_count words");
  for (uint32_t column = 0; column < rows.column_count; column += kPanelWidth) {
    pack_panel(rows.get_columns(column, std::min(kPanelWidth, rows.column_count - column)), side,
               buffer.data() + packed.get_column_offset(column));
  }
  return packed;
}

PackedWeights::PackedWeights(ElementType type, uint32_t input_count, uint32_t output_count)
    : input_count_(input_count),
      output_count_(output_count),
      words_(get_packed_word_count(type, pad_column_count(input_count), output_count), 0),
      matrix_{words_.data(), get_product_type(type),
              get_depth(get_product_type(type), pad_column_count(input_count)),
              pad_column_count(output_count)},
      output_scales_(is_quantized(type) ? matrix_.column_count : 0),
      zero_code_sums_(output_scales_.size()) {}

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
      pack_panel(converted_rows, OperandSide::kRight,
                 &words_[matrix_.get_column_offset(output) + get_depth(matrix_.type, input) * kPanelWidth]);
    }
  }
}

void PackedWeights::quantize_weights(const PackedWeights& source, RoundingRange roundings,
                                     std::span<PackedWeights> copies) {
  HALOGRAPH_DISPATCH(find_column_scales)(source.matrix_, copies[0].output_scales_.data());
  for (size_t index = 0; index < copies.size(); ++index) {
    PackedWeights& copy = copies[index];
    copy.output_scales_ = copies[0].output_scales_;
    const uint32_t offset = ((roundings.first_index + index) * 0x10000 + 0x8000) / roundings.count;
    HALOGRAPH_DISPATCH(round_columns)(source.matrix_, copy.output_scales_.data(), offset, copy.words_.data());
    HALOGRAPH_DISPATCH(sum_zero_codes)(copy.matrix_, copy.zero_code_sums_.data());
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
    check_invariant(!is_quantized(weights.type) || (is_quantized(term.rows.type) && !options.adds_input),
                    "quantized weights multiply quantized rows, without adds_input");
    needs_conversion |= term.rows.type != weights.type && !is_quantized(weights.type);
  }
  HALOGRAPH_DISPATCH(multiply_terms)(needs_conversion ? convert_terms(terms) : terms, output, options);
}

void add_transposed_product(const PackedMatrix& left, const PackedMatrix& right, const MatrixView& sums) {
  check_invariant(right.type == (is_quantized(left.type) ? ElementType::kInt8 : left.type) &&
                      left.depth == right.depth && sums.row_count == left.column_count &&
                      sums.column_count == right.column_count && sums.type == ElementType::kFloat32,
                  "the operands of add_transposed_product have matching types and shapes");
  if (left.depth > 0) {
    HALOGRAPH_DISPATCH(multiply_transposed)(left, right, sums);
  }
}

}  // namespace halograph
#endif
