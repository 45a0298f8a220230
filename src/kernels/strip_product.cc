// The plain product of strips, and its weights.
#include "kernels/strip_product.h"

#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/strip_product.cc"
#include <hwy/foreach_target.h>

#include "kernels/strip_product-inl.h"

HWY_BEFORE_NAMESPACE();
#ifdef HALOGRAPH_X86
namespace halograph::HWY_NAMESPACE {
namespace {

// Of a row's words in one line, each of the first half is paired with one of the second half.
constexpr size_t count_line_pairs(StripFormat format) {
  return kColumnAlignment / static_cast<size_t>(format) / 2;
}

// Adds the products of the inputs from `begin` to `end`. `left` is the first line of the block's rows.
template <typename Products, size_t kPartCount>
HWY_INLINE void add_inputs(const uint32_t* left, const uint32_t* right, size_t depth, size_t begin,
                           size_t end, WordVector (&sums)[kBlockRowCount][kPartCount]) {
  constexpr auto kTermCount = static_cast<size_t>(Products::kFormat);
  constexpr size_t kPairCount = count_line_pairs(Products::kFormat);
  const size_t right_line_stride = count_strip_words(Products::kFormat, depth, kColumnAlignment);
  left += count_strip_words(Products::kFormat, kStripRowCount, begin);
  right += count_strip_words(Products::kFormat, begin, kColumnAlignment);
  repeat_body((end - begin) / kColumnAlignment, [&](size_t /*line*/) HALOGRAPH_INLINE {
    visit_block<kPairCount, 1>([&](size_t word, size_t /*part*/) HALOGRAPH_INLINE {
      const auto get_left = [&](size_t row) HALOGRAPH_INLINE {
        return left + word * kTermCount + row / kTermCount * kLineWordCount + row % kTermCount;
      };
      add_outer_products<Products>(get_left, kLineWordCount / 2, right + word * kLineWordCount,
                                   kPairCount * kLineWordCount, right_line_stride, sums);
    });
    left += count_strip_words(Products::kFormat, kStripRowCount, kColumnAlignment);
    right += count_strip_words(Products::kFormat, kColumnAlignment, kColumnAlignment);
  });
}

// `weights` begin with the block's columns.
template <typename Products, size_t kPartCount>
HWY_INLINE void compute_sums(const uint32_t* left, const uint32_t* left_excess, const StripWeights& weights,
                             WordVector (&sums)[kBlockRowCount][kPartCount]) {
  const auto visit_sums = [](const auto& body)
                              HALOGRAPH_INLINE { visit_block<kBlockRowCount, kPartCount>(body); };
  constexpr bool kHasInitialSums =
      Products::kHasPairs || (Products::kLeftOffset != 0 && !Products::kHasHalfSums);
  WordVector right_sums[2][kPartCount];
  visit_block<2, kPartCount>([&](size_t line, size_t part) HALOGRAPH_INLINE {
    right_sums[line][part] =
        kHasInitialSums ? load_part(weights.initial_sums + line * kLineWordCount, 2 * kLineWordCount, part)
                        : hn::Zero(kWords);
  });
  start_sums<Products>(right_sums, left_excess, sums);
  if constexpr (!Products::kHasHalfSums) {
    add_inputs<Products>(left, weights.words, weights.depth, 0, weights.depth, sums);
  } else {
    const size_t offset_stride = divide_rounding_up(weights.depth, kSegmentDepth) * kLineWordCount;
    repeat_body(divide_rounding_up(weights.depth, kSegmentDepth), [&](size_t segment) HALOGRAPH_INLINE {
      const size_t begin = segment * kSegmentDepth;
      const uint32_t* offsets = weights.offsets + segment * kLineWordCount;
      const size_t end = std::min<size_t>(begin + kSegmentDepth, weights.depth);
      WordVector halves[kBlockRowCount][kPartCount];
      visit_sums([&](size_t row, size_t part)
                     HALOGRAPH_INLINE { halves[row][part] = load_part(offsets, offset_stride, part); });
      add_inputs<Products>(left, weights.words, weights.depth, begin, end, halves);
      visit_sums([&](size_t row, size_t part) HALOGRAPH_INLINE {
        sums[row][part] = hn::Add(sums[row][part], add_halves(halves[row][part]));
      });
    });
  }
}

// `scales` and `bias` begin with the block's columns.
template <size_t kPartCount>
HWY_INLINE void finish_sums(FloatVector (&sums)[kBlockRowCount][kPartCount], const float* scales,
                            const float* bias, size_t first_row, size_t column, const RowOutput& output) {
  HALOGRAPH_UNROLL
  for (size_t part = 0; part < kPartCount; ++part) {
    const FloatVector offset =
        bias != nullptr ? hn::LoadU(kFloats, bias + part * kLaneCount) : hn::Zero(kFloats);
    HALOGRAPH_UNROLL
    for (size_t row = 0; row < kBlockRowCount; ++row) {
      sums[row][part] = hn::MulAdd(sums[row][part], hn::LoadU(kFloats, scales + part * kLaneCount), offset);
    }
  }
  finish_block(sums, [&](size_t row) HALOGRAPH_INLINE { return first_row + row; }, column, output);
}

HWY_INLINE void finish_sums(FloatVector (&sums)[kBlockRowCount][2], const float* scales, const float* bias,
                            size_t first_row, size_t column, const CodeOutput& output) {
  if (const float* row_scales = output.row_scales) {
    visit_block<kBlockRowCount, 2>([&](size_t row, size_t part) HALOGRAPH_INLINE {
      sums[row][part] = hn::Mul(sums[row][part], hn::Set(kFloats, row_scales[first_row + row]));
    });
  }
  HalfVector codes[1][kBlockRowCount];
  const auto round_sums = [&](const auto& get_offset) HALOGRAPH_INLINE {
    visit_block<kBlockRowCount, 1>([&](size_t row, size_t /*part*/) HALOGRAPH_INLINE {
      const auto scale_part = [&](size_t part) HALOGRAPH_INLINE {
        return hn::MulAdd(sums[row][part], hn::LoadU(kFloats, scales + part * kLaneCount),
                          get_offset(row, part));
      };
      codes[0][row] = separate_vectors(pack_codes(scale_part(0), scale_part(1)));
    });
  };
  if (const float* row_offsets = output.row_offsets) {
    round_sums([&](size_t row, size_t /*part*/)
                   HALOGRAPH_INLINE { return hn::Set(kFloats, row_offsets[first_row + row]); });
  } else {
    round_sums([&](size_t /*row*/, size_t part)
                   HALOGRAPH_INLINE { return hn::LoadU(kFloats, bias + part * kLaneCount); });
  }
  finish_codes(codes, [&](size_t row) HALOGRAPH_INLINE { return first_row + row; }, column, output);
}

// The left operand of a product.
struct LeftStrips {
  const uint32_t* strips;
  size_t row_count;
  // Only for PairedProducts: for each strip, that of its paired rows.
  uint32_t excess[kDitherRowCount / kStripRowCount * kPairedRowCount];
};

template <typename Products>
HWY_INLINE void compute_left_excess([[maybe_unused]] size_t depth, [[maybe_unused]] LeftStrips& left) {
#if HWY_TARGET == HWY_AVX3
  if constexpr (Products::kHasPairs) {
    constexpr size_t kLineCount = kPairedRowCount / static_cast<size_t>(Products::kFormat);
    const uint32_t* words = left.strips;
    for (size_t strip = 0; strip < left.row_count / kStripRowCount; ++strip) {
      WordVector sums[2] = {hn::Zero(kWords), hn::Zero(kWords)};
      repeat_body(depth / kColumnAlignment, [&](size_t /*index*/) HALOGRAPH_INLINE {
        visit_block<kLineCount, 1>([&](size_t line, size_t /*part*/) HALOGRAPH_INLINE {
          const WordVector codes = load_words(words + line * kLineWordCount);
          Products::add_left_excess(codes, hn::ConcatLowerUpper(kWords, codes, codes), sums[line]);
        });
        words += count_strip_words(Products::kFormat, kStripRowCount, kColumnAlignment);
      });
      // Only the lower halves are valid. Each 16 bytes of `totals` have one part of each row's sum.
      __m256i totals = hn::LowerHalf(sums[0]).raw;
      if constexpr (kLineCount == 2) {
        const __m256i second = hn::LowerHalf(sums[1]).raw;
        totals =
            _mm256_add_epi32(_mm256_unpacklo_epi64(totals, second), _mm256_unpackhi_epi64(totals, second));
      }
      _mm_storeu_si128(reinterpret_cast<__m128i*>(left.excess + strip * kPairedRowCount),
                       _mm_add_epi32(_mm256_castsi256_si128(totals), _mm256_extracti128_si256(totals, 1)));
    }
  }
#endif
}

// `weights` and `bias` begin with the block's columns. Unless they are 0, kDepth and kColumnCount are the
// depth and the output's width.
template <typename Products, size_t kLineCount, uint32_t kDepth, uint32_t kColumnCount, typename Output>
HWY_NOINLINE void multiply_columns(const LeftStrips& left, const StripWeights& given_weights,
                                   const float* bias, size_t column, const Output& given_output,
                                   Prefetcher& given_prefetcher) {
  constexpr size_t kPartCount = kLineCount * kLineVectorCount;
  // Stores cannot change these copies, so they stay in registers.
  StripWeights weights = given_weights;
  Output output = given_output;
  const uint32_t* strips = left.strips;
  const size_t row_count = left.row_count;
  Prefetcher prefetcher = given_prefetcher;
  weights.depth = kDepth != 0 ? kDepth : weights.depth;
  output.column_count = kColumnCount != 0 ? kColumnCount : output.column_count;
  for (size_t first_row = 0; first_row < row_count; first_row += kBlockRowCount) {
    prefetcher.prefetch_share();
    const size_t strip_row = first_row % kStripRowCount;
    WordVector sums[kBlockRowCount][kPartCount];
    compute_sums<Products>(strips +
                               count_strip_words(Products::kFormat, first_row - strip_row, weights.depth) +
                               count_strip_words(Products::kFormat, strip_row, kColumnAlignment),
                           left.excess + first_row / kStripRowCount * kPairedRowCount, weights, sums);
    FloatVector values[kBlockRowCount][kPartCount];
    visit_block<kBlockRowCount, kPartCount>([&](size_t row, size_t part) HALOGRAPH_INLINE {
      values[row][part] = hn::ConvertTo(kFloats, hn::BitCast(kIntegers, sums[row][part]));
    });
    finish_sums(values, weights.scales, bias, first_row, column, output);
  }
  given_prefetcher = prefetcher;
}

// The narrowest rows of codes have so few products per block that constants save a tenth of the time.
template <typename Products, size_t kLineCount, typename Output>
HWY_INLINE auto select_kernel(const StripWeights& weights) {
  if constexpr (std::is_same_v<Output, CodeOutput>) {
    constexpr uint32_t kDepth =
        Products::kFormat == StripFormat::kInt8 ? kCodeBlockWidth : 2 * kCodeBlockWidth;
    if (weights.column_count == kCodeBlockWidth && weights.depth == kDepth) {
      return multiply_columns<Products, kLineCount, kDepth, kCodeBlockWidth, Output>;
    }
    if (weights.column_count == kCodeBlockWidth && weights.depth == kDepth / 2) {
      return multiply_columns<Products, kLineCount, kDepth / 2, kCodeBlockWidth, Output>;
    }
  }
  return multiply_columns<Products, kLineCount, 0, 0, Output>;
}

template <typename Output>
HWY_INLINE void multiply_tile(const uint32_t* strips, size_t row_count, const StripWeights& weights,
                              const float* bias, const Output& output, const PrefetchedRows& prefetched) {
  Prefetcher prefetcher(prefetched, count_blocks(row_count, weights.column_count));
  check_invariant(row_count <= kDitherRowCount, "a product has at most kDitherRowCount rows");
  LeftStrips left;  // NOLINT(*-member-init)
  left.strips = strips;
  left.row_count = row_count;
  visit_products(
      weights.format, weights.allows_pairs, [&]<typename Products>(Products /*products*/) HALOGRAPH_INLINE {
        compute_left_excess<Products>(weights.depth, left);
        visit_block_columns(weights.column_count, [&]<size_t kLineCount>(size_t column) HALOGRAPH_INLINE {
          // Codes have whole blocks.
          if constexpr (std::is_same_v<Output, RowOutput> || kLineCount == kMaxBlockLineCount) {
            select_kernel<Products, kLineCount, Output>(weights)(
                left, weights.select_outputs(column, kLineCount * kColumnAlignment),
                bias != nullptr ? bias + column : nullptr, column, output, prefetcher);
          }
        });
      });
}

// One vector of the outputs of fp32 weights, with scaled inputs.
struct WeightColumns {
  HWY_INLINE FloatVector load_weights(size_t input) const {
    return hn::Mul(hn::LoadU(kFloats, weights + input * kLineWordCount),
                   hn::Set(kFloats, input_scales[input]));
  }

  // Adds the squares of the codes before their rounding to `squares`.
  HWY_INLINE WordVector round_pair(size_t input, FloatVector factor, FloatVector& squares) const {
    const FloatVector first = hn::Mul(load_weights(input), factor);
    const FloatVector second = hn::Mul(load_weights(input + 1), factor);
    squares = hn::Add(squares, hn::MulAdd(first, first, hn::Mul(second, second)));
    return round_to_halves(first, hn::Set(kFloats, 1), second, hn::Set(kFloats, 1));
  }

  // The value of one kInt16 code, such that none exceeds `max_code` and no sum of the magnitudes `max_norm`.
  // With `has_half_sums`, a sum has every other pair of the inputs of a segment.
  HWY_INLINE FloatVector compute_step(float max_code, float max_norm, bool has_half_sums) const {
    const size_t segment_depth = has_half_sums ? kSegmentDepth : depth;
    IntegerVector max_weight = hn::Zero(kIntegers);
    IntegerVector max_sum = hn::Zero(kIntegers);
    for (size_t begin = 0; begin < depth; begin += segment_depth) {
      FloatVector sums[2] = {hn::Zero(kFloats), hn::Zero(kFloats)};
      for (size_t input = begin; input < std::min(begin + segment_depth, depth); input += 4) {
        HALOGRAPH_UNROLL
        for (size_t term = 0; term < 4; ++term) {
          const FloatVector magnitudes = hn::Abs(load_weights(input + term));
          sums[term / 2] = hn::Add(sums[term / 2], magnitudes);
          max_weight = hn::Max(max_weight, hn::BitCast(kIntegers, magnitudes));
        }
      }
      max_sum = has_half_sums
                    ? hn::Max(max_sum, hn::Max(get_magnitude_bits(sums[0]), get_magnitude_bits(sums[1])))
                    : get_magnitude_bits(hn::Add(sums[0], sums[1]));
    }
    const auto divide_bits = [](IntegerVector bits, float divisor) HALOGRAPH_INLINE {
      return get_magnitude_bits(hn::Mul(hn::BitCast(kFloats, bits), hn::Set(kFloats, 1 / divisor)));
    };
    const IntegerVector min_step = get_magnitude_bits(hn::Set(kFloats, std::numeric_limits<float>::min()));
    return hn::BitCast(kFloats, hn::Max(min_step, hn::Max(divide_bits(max_weight, max_code),
                                                          divide_bits(max_sum, max_norm))));
  }

  const float* weights;
  const float* input_scales;
  size_t depth;
};

// Rounding raises each magnitude by less than 1, which the norms leave room for. That of kInt16 codes is at
// most 1/2, and the rest of their margin covers the rounding of the fp32 norm.
HWY_INLINE void pack_int16_columns(const WeightColumns& columns, const StripWeights& line, size_t offset) {
  const auto max_norm = static_cast<float>(INT32_MAX / kMaxInt16Code - columns.depth);
  const FloatVector step = columns.compute_step(INT16_MAX - 1, max_norm, /*has_half_sums=*/false);
  const FloatVector factor = hn::Div(hn::Set(kFloats, 1), step);
  FloatVector squares = hn::Zero(kFloats);
  for (size_t input = 0; input < columns.depth; input += 2) {
    hn::StoreU(columns.round_pair(input, factor, squares), kWords,
               line.words + input / 2 * kLineWordCount + offset);
  }
  hn::StoreU(step, kFloats, line.scales + offset);
  hn::StoreU(hn::Mul(hn::Sqrt(squares), step), kFloats, line.norms + offset);
}

HWY_INLINE void pack_int8_columns(const WeightColumns& columns, CodeDither& dither, const StripWeights& line,
                                  size_t offset) {
  HWY_ALIGN static constexpr uint8_t kOrder[] = {0, 1, 8, 9, 2, 3, 10, 11, 4, 5, 12, 13, 6, 7, 14, 15};
  constexpr int32_t kMaxNorm = (kMaxHalfNorm - kSegmentDepth / 2 - 1) << kInt8Shift;
  const FloatVector step = columns.compute_step(kMaxInt16Code, kMaxNorm, /*has_half_sums=*/true);
  const FloatVector factor = hn::Div(hn::Set(kFloats, 1), step);
  FloatVector squares = hn::Zero(kFloats);
  uint32_t* offsets = line.offsets + offset;
  for (size_t begin = 0; begin < columns.depth; begin += kSegmentDepth, offsets += kLineWordCount) {
    HalfVector sums = hn::Zero(kHalves);
    for (size_t input = begin; input < std::min(begin + kSegmentDepth, columns.depth); input += 4) {
      const WordVector first = columns.round_pair(input, factor, squares);
      const WordVector second = columns.round_pair(input + 2, factor, squares);
      const WordVector bytes =
          shuffle_bytes(dither.round_to_bytes(first, second, offset / kLaneCount), kOrder);
      hn::StoreU(bytes, kWords, line.words + input / 4 * kLineWordCount + offset);
      sums = hn::Add(sums, add_byte_pairs(bytes));
    }
    hn::StoreU(hn::BitCast(kWords, hn::Mul(sums, hn::Set(kHalves, -kInt8Offset))), kWords, offsets);
  }
  hn::StoreU(hn::Mul(step, hn::Set(kFloats, 1 << kInt8Shift)), kFloats, line.scales + offset);
  const FloatVector max_error =
      hn::Set(kFloats, std::sqrt(static_cast<float>(columns.depth)) * (1 << kInt8Shift));
  hn::StoreU(hn::Mul(hn::Add(hn::Sqrt(squares), max_error), step), kFloats, line.norms + offset);
}

// Returns whether the codes allow pairs.
template <typename Products>
HWY_INLINE bool write_initial_sums(const StripWeights& packed) {
  constexpr size_t kPairCount = count_line_pairs(Products::kFormat);
  HalfVector magnitudes = hn::Zero(kHalves);
  const uint32_t* words = packed.words;
  for (size_t column = 0; column < packed.column_count; column += kColumnAlignment) {
    WordVector sums[2] = {hn::Zero(kWords), hn::Zero(kWords)};
    for (size_t input = 0; input < packed.depth; input += kColumnAlignment) {
      for (size_t pair = 0; pair < kPairCount; ++pair) {
        const WordVector codes[2] = {load_words(words + pair * kLineWordCount),
                                     load_words(words + (pair + kPairCount) * kLineWordCount)};
        Products::add_right_excess(codes[0], codes[1], sums[1]);
        for (const WordVector& word : codes) {
          if constexpr (Products::kFormat == StripFormat::kInt8) {
            Products::add_products(hn::Set(kWords, Products::kLeftOffset), word, sums[0]);
          } else {
            magnitudes = hn::Max(magnitudes, hn::Abs(get_halves(word)));
          }
        }
      }
      words += 2 * kPairCount * kLineWordCount;
    }
    for (size_t line = 0; line < 2; ++line) {
      hn::StoreU(hn::Sub(hn::Zero(kWords), sums[line]), kWords,
                 packed.initial_sums + 2 * column + line * kLineWordCount);
    }
  }
  return hn::AllFalse(kHalves, hn::Gt(magnitudes, hn::Set(kHalves, INT16_MAX - kMaxInt16Code)));
}

}  // namespace

void multiply_to_values(const uint32_t* strips, size_t row_count, const StripWeights& weights,
                        const float* bias, const RowOutput& output, const PrefetchedRows& prefetched) {
  multiply_tile(strips, row_count, weights, bias, output, prefetched);
}

void multiply_to_codes(const uint32_t* strips, size_t row_count, const StripWeights& weights,
                       const float* bias, const CodeOutput& output, const PrefetchedRows& prefetched) {
  multiply_tile(strips, row_count, weights, bias, output, prefetched);
}

void pack_columns(const float* weights, const float* input_scales, uint64_t key, StripWeights& packed) {
  CodeDither dither(key);
  for (size_t column = 0; column < packed.column_count; column += kColumnAlignment) {
    const StripWeights line = packed.select_outputs(column, kColumnAlignment);
    HALOGRAPH_UNROLL
    for (size_t part = 0; part < kLineVectorCount; ++part) {
      const size_t offset = part * kLaneCount;
      const WeightColumns columns{weights + column * packed.depth + offset, input_scales, packed.depth};
      if (packed.format == StripFormat::kInt16) {
        pack_int16_columns(columns, line, offset);
      } else {
        pack_int8_columns(columns, dither, line, offset);
      }
    }
  }
  // With fewer inputs or one line of outputs, the excess of the left operand costs as much as the pairs save.
  constexpr size_t kMinPairedDepth = 64;
  packed.allows_pairs = false;
  visit_products(
      packed.format, /*allows_pairs=*/true, [&]<typename Products>(Products /*products*/) HALOGRAPH_INLINE {
        if constexpr (Products::kHasPairs) {
          packed.allows_pairs = write_initial_sums<Products>(packed) && packed.depth >= kMinPairedDepth &&
                                packed.column_count > kColumnAlignment;
        }
      });
}

}  // namespace halograph::HWY_NAMESPACE
#endif
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

void multiply_strips(const uint32_t* strips, uint32_t row_count, const StripWeights& weights,
                     const float* bias, const RowOutput& output, const PrefetchedRows& prefetched) {
  HALOGRAPH_DISPATCH_STRIPS(multiply_to_values)(strips, row_count, weights, bias, output, prefetched);
}

void multiply_strips(const uint32_t* strips, uint32_t row_count, const StripWeights& weights,
                     const float* bias, const CodeOutput& output, const PrefetchedRows& prefetched) {
  HALOGRAPH_DISPATCH_STRIPS(multiply_to_codes)(strips, row_count, weights, bias, output, prefetched);
}

void pack_weights(const float* weights, const float* input_scales, uint64_t key, StripWeights& packed) {
  check_invariant(packed.depth <= kMaxInt16Depth, "the depth of integer weights is at most kMaxInt16Depth");
  HALOGRAPH_DISPATCH_STRIPS(pack_columns)(weights, input_scales, key, packed);
}

}  // namespace halograph
#endif
