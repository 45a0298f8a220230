#include "kernels/quantized_product.h"

#include <algorithm>
#include <limits>

#include "kernels/quantization.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/quantized_product.cc"
#include <hwy/foreach_target.h>

#include "kernels/gemm-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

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

HWY_INLINE FloatVector convert_sums(FloatVector integer_bits) {
  return hn::ConvertTo(kFloats, hn::BitCast(kIntegers, integer_bits));
}

// Hides the origin of an address. GCC would otherwise keep one for each row across blocks, and spill them.
template <typename Element>
HWY_INLINE Element* make_opaque(Element* address) {
  asm("" : "+r"(address));
  return address;
}

// An epilogue receives a block of the product, its position, and the stride of all output rows. With
// kAppliesScales, it receives unscaled sums and the scales of their columns.
struct StoringEpilogue {
  static constexpr bool kAppliesScales = false;

  float* output;
  bool accumulate;

  template <uint32_t kRowCount, uint32_t kCount>
  HWY_INLINE void finish_block(Vectors<kCount> (&block)[kRowCount], size_t row, size_t column,
                               size_t stride) const {
    float* values = make_opaque(output + row * stride + column);
    HALOGRAPH_UNROLL
    for (size_t index = 0; index < size_t{kRowCount} * kCount; ++index) {
      float* address = values + index / kCount * stride + index % kCount * kLaneCount;
      const FloatVector part = block[index / kCount].parts[index % kCount];
      hn::StoreU(accumulate ? hn::Add(part, hn::LoadU(kFloats, address)) : part, kFloats, address);
    }
  }
};

template <Rounding kRounding, uint32_t kRowCount, uint32_t kCount>
HWY_INLINE void store_code_block(const Vectors<kCount> (&block)[kRowCount], uint8_t* codes, size_t stride) {
  constexpr size_t kRowStep = kRowCount > 1 ? 1 : 0;
  codes = make_opaque(codes);
  HALOGRAPH_UNROLL
  for (size_t row = 0; row < kRowCount; row += 2, codes += 2 * stride) {
    store_codes<kRounding>(block[row], block[row + kRowStep], {codes, codes + kRowStep * stride});
  }
}

// Its blocks are in the units of Rounding::kRectified.
struct ReluEpilogue {
  static constexpr bool kAppliesScales = false;

  uint8_t* output;
  float* values;
  float value_factor;

  template <uint32_t kRowCount, uint32_t kCount>
  HWY_INLINE void finish_block(Vectors<kCount> (&block)[kRowCount], size_t row, size_t column,
                               size_t stride) const {
    if (values != nullptr) {
      float* address = make_opaque(values + row * stride + column);
      HALOGRAPH_UNROLL
      for (size_t index = 0; index < size_t{kRowCount} * kCount; ++index) {
        hn::StoreU(hn::Mul(block[index / kCount].parts[index % kCount], hn::Set(kFloats, value_factor)),
                   kFloats, address + index / kCount * stride + index % kCount * kLaneCount);
      }
    }
    store_code_block<Rounding::kRectified>(block, output + row * stride + column, stride);
  }
};

struct GradientEpilogue {
  static constexpr bool kAppliesScales = true;

  uint8_t* output;
  RoundingOffsets* shared_rounding;

  template <uint32_t kRowCount, uint32_t kCount>
  HWY_INLINE void finish_block(Vectors<kCount> (&block)[kRowCount], const Vectors<kCount>& scales, size_t row,
                               size_t column, size_t stride) const {
    RoundingOffsets rounding = *shared_rounding;
    HALOGRAPH_UNROLL
    for (size_t index = 0; index < kRowCount; ++index) {
      block[index] = rounding.add_offsets(block[index], scales);
    }
    *shared_rounding = rounding;
    store_code_block<Rounding::kTowardZero>(block, output + row * stride + column, stride);
  }
};

// The constants of a product by output column, for all terms together.
struct ColumnConstants {
  float* initial_sums;  // as the bits of integers
  float* scales;
  float* biases;
};

// The result is valid until the thread's next call.
float* reserve_column_values(size_t count) {
  static thread_local LargeVector<float> values;
  if (values.size() < count) [[unlikely]] {
    values.resize(count);
  }
  return values.data();
}

ColumnConstants compute_constants(std::span<const ProductTerm> terms, const float* bias, float factor) {
  const size_t column_count = terms[0].weights->get_matrix().column_count;
  float* values = reserve_column_values(3 * column_count);
  const ColumnConstants constants{values, values + column_count, values + 2 * column_count};
  for (size_t column = 0; column < column_count; column += kLaneCount) {
    WordVector sums = hn::Zero(kWords);
    for (const ProductTerm& term : terms) {
      if (term.rows.type == ElementType::kInt8) {
        sums = hn::Add(sums, load_words(term.weights->get_zero_code_sums() + column));
      }
    }
    hn::StoreU(get_floats(sums), kFloats, &constants.initial_sums[column]);
    hn::StoreU(hn::Mul(hn::LoadU(kFloats, terms[0].weights->get_output_scales() + column),
                       hn::Set(kFloats, terms[0].rows.scale * factor)),
               kFloats, &constants.scales[column]);
    hn::StoreU(
        bias ? hn::Mul(hn::LoadU(kFloats, bias + column), hn::Set(kFloats, factor)) : hn::Zero(kFloats),
        kFloats, &constants.biases[column]);
  }
  return constants;
}

// With kIsNarrow, all rows are contiguous and have kPanelWidth columns, which makes their offsets constants.
template <bool kIsNarrow, typename Epilogue>
struct RowProduct {
  struct Term {
    explicit Term(const ProductTerm& term)
        : words(static_cast<const uint32_t*>(term.rows.data)),
          row_step(term.rows.stride / sizeof(uint32_t)),
          weights(term.weights->get_matrix()) {}

    const uint32_t* words;
    size_t row_step;
    PackedMatrix weights;
  };

  HWY_INLINE RowProduct(std::span<const ProductTerm> terms, const ColumnConstants& constants,
                        const MatrixView& rows, const Epilogue& last_step)
      : first(terms.front()),
        second(terms.back()),
        has_second_term(terms.size() > 1),
        initial_sums(constants.initial_sums),
        scales(constants.scales),
        biases(constants.biases),
        output(rows),
        epilogue(last_step) {}

  template <typename Format, uint32_t kRowCount, uint32_t kCount>
  HWY_INLINE void compute_block(size_t row, uint32_t column) const {
    Accumulators<Format, kRowCount, kCount> sums(initial_sums + column);
    const auto add_term = [&](const Term& term) HALOGRAPH_INLINE {
      constexpr size_t kNarrowDepth = kPanelWidth / sizeof(uint32_t);
      const size_t step = kIsNarrow ? kNarrowDepth : term.row_step;
      sums.add_product(make_opaque(term.words + row * step), step, 1,
                       term.weights.words + (kIsNarrow ? column : term.weights.get_column_offset(column)),
                       kIsNarrow ? kNarrowDepth : term.weights.depth);
    };
    get_prefetch_queue().prefetch_lines<kHas32Registers ? 12 : 4>();
    add_term(first);
    if (has_second_term) {
      add_term(second);
    }
    const Vectors<kCount> block_scales = load_vectors<Float32Format, kCount>(scales + column);
    const Vectors<kCount> block_biases = load_vectors<Float32Format, kCount>(biases + column);
    Vectors<kCount> block[kRowCount];
    HALOGRAPH_UNROLL
    for (size_t index = 0; index < size_t{kRowCount} * kCount; ++index) {
      const size_t part = index % kCount;
      const FloatVector values = convert_sums(sums.sums[index / kCount][part]);
      block[index / kCount].parts[part] =
          Epilogue::kAppliesScales ? values
                                   : hn::MulAdd(values, block_scales.parts[part], block_biases.parts[part]);
    }
    const size_t stride = kIsNarrow ? kPanelWidth : output.stride;
    if constexpr (Epilogue::kAppliesScales) {
      epilogue.finish_block(block, block_scales, row, column, stride);
    } else {
      epilogue.finish_block(block, row, column, stride);
    }
  }

  Term first;
  Term second;
  bool has_second_term;
  const float* initial_sums;
  const float* scales;
  const float* biases;
  MatrixView output;
  Epilogue epilogue;
};

// Whether one integer sum can hold all terms.
bool have_equal_scales(std::span<const ProductTerm> terms) {
  return terms.size() == 1 ||
         (terms.size() == 2 && terms[0].rows.scale == terms[1].rows.scale &&
          terms[0].weights->get_output_scales() == terms[1].weights->get_output_scales());
}

// Passes the product of `terms`, which have equal scales, to `epilogue` after multiplying it by `factor`.
template <typename Epilogue>
HWY_NOINLINE void multiply_terms(std::span<const ProductTerm> terms, const float* bias, float factor,
                                 const MatrixView& output, const Epilogue& epilogue) {
  bool is_narrow = output.stride == kPanelWidth;
  for (const ProductTerm& term : terms) {
    const PackedMatrix& weights = term.weights->get_matrix();
    check_invariant(is_quantized(term.rows.type) && is_quantized(weights.type) &&
                        term.rows.column_count == weights.depth * sizeof(uint32_t) &&
                        term.rows.row_count == output.row_count &&
                        weights.column_count == output.column_count,
                    "the operands of a quantized product have matching types and shapes");
    is_narrow &= term.rows.column_count == kPanelWidth && term.rows.is_contiguous();
  }
  const ColumnConstants constants = compute_constants(terms, bias, factor);
  visit_byte_product([&]<typename Format>(Format) {
    if (is_narrow) {
      compute_blocks<Format>(RowProduct<true, Epilogue>(terms, constants, output, epilogue));
    } else {
      compute_blocks<Format>(RowProduct<false, Epilogue>(terms, constants, output, epilogue));
    }
  });
}

// Adds to the rows of `output` that belong to one panel of the left operand.
struct TransposedProduct {
  const uint32_t* left_panel;
  PackedMatrix right;
  const float* initial_sums;  // what sum_zero_codes wrote, or null
  float scale;
  MatrixView output;

  template <typename Format, uint32_t kRowCount, uint32_t kCount>
  HWY_INLINE void compute_block(size_t row, uint32_t column) const {
    const auto visit_sums = [&](const auto& body) HALOGRAPH_INLINE {
      float* sums = make_opaque(output.get_row(row) + column);
      HALOGRAPH_UNROLL
      for (size_t index = 0; index < size_t{kRowCount} * kCount; ++index) {
        body(sums + index / kCount * output.stride + index % kCount * kLaneCount, index / kCount,
             index % kCount);
      }
    };
    // The sums of wide layers do not fit in the level 2 cache.
    if (output.stride > kPanelWidth) {
      visit_sums([](const float* address, size_t /*index*/, size_t /*part*/)
                     HALOGRAPH_INLINE { __builtin_prefetch(address); });
    }
    Accumulators<Format, kRowCount, kCount> block(initial_sums ? initial_sums + column : nullptr);
    constexpr size_t kDepthPerPrefetch = 32;
    size_t depth = 0;
    do {
      get_prefetch_queue().prefetch_lines<kHas32Registers ? 16 : 8>();
      block.add_product(left_panel + depth * kPanelWidth + row, 1, kPanelWidth,
                        right.words + right.get_column_offset(column) + depth * kPanelWidth,
                        std::min(kDepthPerPrefetch, right.depth - depth));
      depth += kDepthPerPrefetch;
    } while (depth < right.depth);
    visit_sums([&](float* address, size_t index, size_t part) HALOGRAPH_INLINE {
      hn::StoreU(hn::MulAdd(convert_sums(block.sums[index][part]), hn::Set(kFloats, scale),
                            hn::LoadU(kFloats, address)),
                 kFloats, address);
    });
  }
};

template <typename Format>
HWY_NOINLINE void multiply_zero_codes(const PackedMatrix& right, float* sums) {
  const WordVector zero_codes = hn::Set(kWords, get_zero_code(ElementType::kInt8) * 0x01010101U);
  for (uint32_t column = 0; column < right.column_count; column += kLaneCount) {
    const uint32_t* words = right.words + right.get_column_offset(column);
    // Independent sums, because one would wait for the latency of each product.
    FloatVector first = hn::Zero(kFloats);
    FloatVector second = first;
    FloatVector third = first;
    FloatVector fourth = first;
    static_assert(PackedMatrix::kQuantizedDepthAlignment == 4);
    for (const uint32_t* end = words + size_t{right.depth} * kPanelWidth; words != end;) {
      const auto add_words = [&](FloatVector& part) HALOGRAPH_INLINE {
        part = Format::add_products(zero_codes, load_words(words), part);
        words += kPanelWidth;
      };
      add_words(first);
      add_words(second);
      add_words(third);
      add_words(fourth);
    }
    const WordVector total =
        hn::Add(hn::Add(get_bits(first), get_bits(second)), hn::Add(get_bits(third), get_bits(fourth)));
    hn::StoreU(get_floats(hn::Sub(hn::Zero(kWords), total)), kFloats, sums + column);
  }
}

}  // namespace

// Writes the bits of the product of a row of kInt8 codes 0 and each column of `right`. Sums that start there
// can treat the codes of a kInt8 left operand as unsigned values.
void sum_zero_codes(const PackedMatrix& right, float* sums) {
  visit_byte_product([&]<typename Format>(Format) { multiply_zero_codes<Format>(right, sums); });
}

// Raises `magnitudes` to the largest one in each column of the fp32 `source`.
void find_column_maxima(const PackedMatrix& source, float* magnitudes) {
  for (uint32_t column = 0; column < source.column_count; column += kLaneCount) {
    const uint32_t* words = source.words + source.get_column_offset(column);
    // Compares bits, where NaN is the largest magnitude.
    WordVector maxima = load_words(magnitudes + column);
    for (size_t row = 0; row < source.depth; ++row) {
      maxima = hn::Max(maxima, get_bits(hn::Abs(get_floats(load_words(words + row * kPanelWidth)))));
    }
    hn::StoreU(get_floats(maxima), kFloats, magnitudes + column);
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

void multiply_and_store(std::span<const ProductTerm> terms, const MatrixView& output,
                        const ProductOptions& options) {
  const size_t count = have_equal_scales(terms) ? terms.size() : 1;
  for (size_t index = 0; index < terms.size(); index += count) {
    multiply_terms(terms.subspan(index, count), index == 0 ? options.bias : nullptr, 1, output,
                   StoringEpilogue{output.get_row(0), options.accumulate || index > 0});
  }
}

bool activate_product(std::span<const ProductTerm> terms, const float* bias, const ActivationOutput& output) {
  if (!have_equal_scales(terms)) {
    return false;
  }
  const float factor = kRectifiedFactor * output.dropout.get_scale() / output.rows.scale;
  multiply_terms(terms, bias, factor, output.rows,
                 ReluEpilogue{output.rows.get_row<uint8_t>(0), output.values, 1 / factor});
  apply_dropout_to_codes(output.rows, output.dropout, output.nodes, output.active_mask);
  return true;
}

bool quantize_product(std::span<const ProductTerm> terms, const GradientOutput& output) {
  if (!have_equal_scales(terms)) {
    return false;
  }
  RoundingOffsets rounding(output.rounding_key);
  uint8_t* codes = output.rows.get_row<uint8_t>(0);
  multiply_terms(terms, nullptr, output.dropout.get_scale() / output.rows.scale, output.rows,
                 GradientEpilogue{codes, &rounding});
  const uint8_t* activations = output.activations.get_row<uint8_t>(0);
  visit_code_vectors(output.rows, [&](auto tag, size_t offset) HALOGRAPH_INLINE {
    hn::StoreU(
        hn::IfThenElse(hn::Eq(hn::LoadU(tag, activations + offset), hn::Zero(tag)),
                       hn::Set(tag, get_zero_code(ElementType::kInt8)), hn::LoadU(tag, codes + offset)),
        tag, codes + offset);
  });
  return true;
}

void sum_packed_columns(const PackedMatrix& right, float* sums) {
  float* zero_code_sums = reserve_column_values(right.column_count);
  sum_zero_codes(right, zero_code_sums);
  const FloatVector factor = hn::Set(kFloats, right.scale / -Int8Format::kZeroCode);
  for (size_t column = 0; column < right.column_count; column += kLaneCount) {
    const FloatVector values = convert_sums(hn::LoadU(kFloats, zero_code_sums + column));
    hn::StoreU(hn::MulAdd(values, factor, hn::LoadU(kFloats, sums + column)), kFloats, sums + column);
  }
}

void multiply_transposed_codes(const PackedMatrix& left, const PackedMatrix& right, const MatrixView& sums) {
  float* initial_sums = nullptr;
  if (left.type == ElementType::kInt8) {
    initial_sums = reserve_column_values(right.column_count);
    sum_zero_codes(right, initial_sums);
  }
  visit_byte_product([&]<typename Format>(Format) {
    for (uint32_t row = 0; row < left.column_count; row += kPanelWidth) {
      compute_blocks<Format>(TransposedProduct{
          left.words + left.get_column_offset(row), right, initial_sums, left.scale * right.scale,
          sums.get_rows({row, std::min(row + kPanelWidth, left.column_count)})});
    }
  });
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(sum_zero_codes);
HWY_EXPORT(find_column_maxima);
HWY_EXPORT(round_columns);
HWY_EXPORT(multiply_and_store);
HWY_EXPORT(activate_product);
HWY_EXPORT(quantize_product);
HWY_EXPORT(sum_packed_columns);
HWY_EXPORT(multiply_transposed_codes);

float get_max_right_operand() { return get_instruction_set() >= InstructionSet::kAvx512Vnni ? 127 : 63; }

void PackedWeights::quantize_weights(std::span<const WeightCopies> terms, RoundingRange roundings) {
  const auto scales = std::make_shared<LargeVector<float>>(terms[0].source.matrix_.column_count, 0);
  for (const WeightCopies& term : terms) {
    HALOGRAPH_DISPATCH(find_column_maxima)(term.source.matrix_, scales->data());
  }
  for (float& scale : *scales) {
    scale = compute_scale(scale, get_max_right_operand());
  }
  for (const WeightCopies& term : terms) {
    size_t rounding_index = roundings.first_index;
    for (PackedWeights& copy : term.copies) {
      const uint32_t offset = (rounding_index * 0x10000 + 0x8000) / roundings.count;
      HALOGRAPH_DISPATCH(round_columns)(term.source.matrix_, scales->data(), offset, copy.words_.data());
      HALOGRAPH_DISPATCH(sum_zero_codes)(copy.matrix_, copy.zero_code_sums_.data());
      copy.output_scales_ = scales;
      rounding_index += roundings.index_step;
    }
  }
}

bool multiply_and_activate(std::span<const ProductTerm> terms, const float* bias,
                           const ActivationOutput& output) {
  return HALOGRAPH_DISPATCH(activate_product)(terms, bias, output);
}

bool multiply_and_quantize_gradient(std::span<const ProductTerm> terms, const GradientOutput& output) {
  return HALOGRAPH_DISPATCH(quantize_product)(terms, output);
}

void add_column_sums(const PackedMatrix& right, float* sums) {
  HALOGRAPH_DISPATCH(sum_packed_columns)(right, sums);
}

void internal::multiply_quantized_rows(std::span<const ProductTerm> terms, const MatrixView& output,
                                       const ProductOptions& options) {
  check_invariant(!options.adds_input, "a quantized product does not add its input");
  HALOGRAPH_DISPATCH(multiply_and_store)(terms, output, options);
}

void internal::add_quantized_transposed_product(const PackedMatrix& left, const PackedMatrix& right,
                                                const MatrixView& sums) {
  HALOGRAPH_DISPATCH(multiply_transposed_codes)(left, right, sums);
}

}  // namespace halograph
#endif
