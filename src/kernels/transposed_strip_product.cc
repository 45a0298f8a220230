// The transposed product of strips, which gives the gradient of weights.
#include "kernels/strip_product.h"

#include "common/large_vector.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/transposed_strip_product.cc"
#include <hwy/foreach_target.h>

#include "kernels/strip_product-inl.h"

HWY_BEFORE_NAMESPACE();
#ifdef HALOGRAPH_X86
namespace halograph::HWY_NAMESPACE {
namespace {

static_assert(int64_t{get_max_transposed_row_count(StripFormat::kInt16)} * kMaxInt16Code * kMaxInt16Code <=
              INT32_MAX);
static_assert(kStripRowCount / 2 * kMaxInt8Code <= kMaxHalfNorm, "every segment has at least one strip");

// Strips in column order. Each has the lines of kPanelWidth columns side by side.
struct Operand {
  static constexpr size_t kPanelWidth = 2 * kColumnAlignment;

  // The first word of `column` in the first strip.
  HWY_INLINE const uint32_t* find_column(StripFormat format, size_t column) const {
    return words + column / kPanelWidth * panel_stride +
           column / kColumnAlignment % 2 * count_strip_words(format, kStripRowCount, kColumnAlignment) +
           column % kColumnAlignment;
  }

  const uint32_t* words;
  size_t column_count;
  size_t strip_stride;
  size_t panel_stride;
};

struct Operands {
  Operand left;
  Operand right;
  size_t row_count;
  const uint32_t* left_excess = nullptr;  // by column; only for PairedProducts
};

// The strips of a wide operand would conflict in the cache's sets. Those of each panel are then copied next
// to each other, into `buffer`.
Operand prepare_operand(const TransposedProduct& product, const uint32_t* words, size_t column_count,
                        LargeVector<uint32_t>& buffer) {
  constexpr size_t kMaxSpanBytes = 16 << 10;
  const size_t strip_stride = count_strip_words(product.format, kStripRowCount, column_count);
  const size_t panel_word_count = count_strip_words(product.format, kStripRowCount, Operand::kPanelWidth);
  const size_t strip_count = product.row_count / kStripRowCount;
  if (product.format != StripFormat::kInt8 ||
      strip_count * strip_stride * sizeof(uint32_t) <= kMaxSpanBytes) {
    return {words, column_count, strip_stride, panel_word_count};
  }
  constexpr size_t kLineStride = count_strip_words(StripFormat::kInt8, kStripRowCount, kColumnAlignment);
  const size_t panel_stride = strip_count * panel_word_count;
  buffer.resize(
      std::max(buffer.size(), divide_rounding_up(column_count, Operand::kPanelWidth) * panel_stride));
  for (size_t strip = 0; strip < strip_count; ++strip) {
    for (size_t line = 0; line < column_count / kColumnAlignment; ++line, words += kLineStride) {
      uint32_t* copy = &buffer[line / 2 * panel_stride + strip * panel_word_count + line % 2 * kLineStride];
      visit_block<kLineStride / kLaneCount, 1>([&](size_t index, size_t /*part*/) HALOGRAPH_INLINE {
        hn::StoreU(load_words(words + index * kLaneCount), kWords, copy + index * kLaneCount);
      });
    }
  }
  return {buffer.data(), column_count, panel_word_count, panel_stride};
}

// The strips whose products one register adds up, for some columns of the right operand.
template <typename Products, size_t kPartCount>
class Segment {
 public:
  // Takes as many of the rows from `first_row` on as the sums allow.
  HWY_INLINE Segment(const Operands& operands, size_t first_row, size_t column)
      : left_(operands.left),
        right_(operands.right.find_column(kFormat, column) +
               first_row / kStripRowCount * operands.right.strip_stride),
        right_stride_(operands.right.strip_stride),
        strip_count_(count_strips((operands.row_count - first_row) / kStripRowCount)) {
    left_.words += first_row / kStripRowCount * left_.strip_stride;
  }

  HWY_INLINE size_t get_row_count() const { return strip_count_ * kStripRowCount; }

  // Adds the sums of the right operand's columns to `sums`. Returns the initial values of the other sums.
  HWY_INLINE void add_column_sums(uint32_t* sums, WordVector (&initial_sums)[2][kPartCount]) const {
    constexpr uint32_t kOnes = kFormat == StripFormat::kInt16 ? 0x10001 : 0x1010101;
    WordVector totals[kPartCount];
    visit_block<1, kPartCount>([&](size_t /*row*/, size_t part) HALOGRAPH_INLINE {
      initial_sums[0][part] = initial_sums[1][part] = totals[part] = hn::Zero(kWords);
    });
    for (size_t strip = 0; strip < strip_count_; ++strip) {
      visit_block<kGroupCount, kPartCount>([&](size_t group, size_t part) HALOGRAPH_INLINE {
        Products::add_products(hn::Set(kWords, kOnes), load_right(strip, group, part), totals[part]);
        if constexpr (Products::kHasPairs) {
          if (group % 2 == 1) {
            Products::add_right_excess(load_right(strip, group - 1, part), load_right(strip, group, part),
                                       initial_sums[1][part]);
          }
        }
      });
    }
    HALOGRAPH_UNROLL
    for (size_t part = 0; part < kPartCount; ++part) {
      add_to_memory(totals[part], sums + part * kLaneCount);
      initial_sums[1][part] = hn::Sub(hn::Zero(kWords), initial_sums[1][part]);
      if constexpr (Products::kHasHalfSums) {
        initial_sums[0][part] = {hn::Mul(get_halves(totals[part]), hn::Set(kHalves, -kInt8Offset)).raw};
      } else if constexpr (kFormat == StripFormat::kInt8) {
        initial_sums[0][part] = hn::Mul(totals[part], hn::Set(kWords, -kInt8Offset));
      }
    }
  }

  // For the block of the left operand's columns from `column` on.
  HWY_INLINE void add_block(size_t column, const WordVector (&initial_sums)[2][kPartCount],
                            const uint32_t* left_excess, uint32_t* sums, size_t stride) const {
    WordVector block[kBlockRowCount][kPartCount];
    start_sums<Products>(initial_sums, left_excess + column, block);
    const uint32_t* left = left_.find_column(kFormat, column);
    const uint32_t* right = right_;
    const uint32_t* right_end = right + strip_count_ * right_stride_;
    do {
      visit_block<kGroupCount / 2, 1>([&](size_t pair, size_t /*part*/) HALOGRAPH_INLINE {
        const size_t offset = 2 * pair * kLineWordCount;
        add_outer_products<Products>([&](size_t row) HALOGRAPH_INLINE { return left + offset + row; },
                                     kLineWordCount, right + offset, kLineWordCount, kLineStride, block);
      });
      left += left_.strip_stride;
      right += right_stride_;
    } while (right != right_end);
    visit_block<kBlockRowCount, kPartCount>([&](size_t row, size_t part) HALOGRAPH_INLINE {
      add_to_memory(block[row][part], sums + row * stride + part * kLaneCount);
    });
  }

 private:
  static constexpr StripFormat kFormat = Products::kFormat;
  static constexpr size_t kLineStride = count_strip_words(kFormat, kStripRowCount, kColumnAlignment);
  static constexpr size_t kGroupCount = kLineStride / kLineWordCount;

  HWY_INLINE WordVector load_right(size_t strip, size_t group, size_t part) const {
    return load_part(right_ + strip * right_stride_ + group * kLineWordCount, kLineStride, part);
  }

  HWY_INLINE size_t count_strips(size_t max_count) const {
    if constexpr (Products::kHasHalfSums) {
      HalfVector norms[kPartCount];
      visit_block<1, kPartCount>([&](size_t /*row*/, size_t part)
                                     HALOGRAPH_INLINE { norms[part] = hn::Zero(kHalves); });
      for (size_t strip = 0; strip < max_count; ++strip) {
        visit_block<kGroupCount, kPartCount>([&](size_t group, size_t part) HALOGRAPH_INLINE {
          const WordVector magnitudes = {HALOGRAPH_X86(abs_epi8)(load_right(strip, group, part).raw)};
          norms[part] = hn::Add(norms[part], add_byte_pairs(magnitudes));
        });
        if (!hn::AllFalse(kHalves,
                          hn::Gt(hn::Max(norms[0], norms[kPartCount - 1]), hn::Set(kHalves, kMaxHalfNorm)))) {
          // Only the codes of non-finite values can exceed the norm within one strip.
          return std::max<size_t>(strip, 1);
        }
      }
      static_assert(kPartCount <= 2);
    }
    return max_count;
  }

  static HWY_INLINE void add_to_memory(WordVector sums, uint32_t* totals) {
    if constexpr (kFormat == StripFormat::kInt8) {
      return hn::StoreU(hn::Add(load_words(totals), Products::kHasHalfSums ? add_halves(sums) : sums), kWords,
                        totals);
    }
    const FloatVector values = hn::ConvertTo(kFloats, hn::BitCast(kIntegers, sums));
    hn::StoreU(get_bits(hn::Add(get_floats(load_words(totals)), values)), kWords, totals);
  }

  Operand left_;
  const uint32_t* right_;
  size_t right_stride_;
  size_t strip_count_;
};

// Writes that of each column of the left operand. PairedProducts take all rows in one Segment.
template <typename Products>
HWY_INLINE void compute_left_excess(const Operands& operands, uint32_t* excess) {
  constexpr size_t kPairCount = kStripRowCount / static_cast<size_t>(Products::kFormat) / 2;
  for (size_t column = 0; column < operands.left.column_count; column += kColumnAlignment) {
    WordVector sums = hn::Zero(kWords);
    const uint32_t* words = operands.left.find_column(Products::kFormat, column);
    for (size_t row = 0; row < operands.row_count;
         row += kStripRowCount, words += operands.left.strip_stride) {
      visit_block<kPairCount, 1>([&](size_t pair, size_t /*part*/) HALOGRAPH_INLINE {
        const uint32_t* lines = words + 2 * pair * kLineWordCount;
        Products::add_left_excess(load_words(lines), load_words(lines + kLineWordCount), sums);
      });
    }
    hn::StoreU(sums, kWords, excess + column);
  }
}

template <typename Products, size_t kLineCount>
HWY_NOINLINE void add_columns(Operands operands, size_t column, uint32_t* sums, Prefetcher& prefetcher) {
  constexpr size_t kPartCount = kLineCount * kLineVectorCount;
  constexpr size_t kMaxCachedSumCount = 4096;
  const size_t stride = operands.right.column_count;
  const size_t input_count = operands.left.column_count;
  for (size_t first_row = 0; first_row < operands.row_count;) {
    const Segment<Products, kPartCount> segment(operands, first_row, column);
    WordVector initial_sums[2][kPartCount];
    segment.add_column_sums(sums + input_count * stride + column, initial_sums);
    for (size_t index = 0; index < input_count; index += kBlockRowCount) {
      prefetcher.prefetch_share();
      uint32_t* block_sums = sums + index * stride + column;
      if (input_count * stride > kMaxCachedSumCount) {
        visit_block<kBlockRowCount, kLineCount>([&](size_t row, size_t line) HALOGRAPH_INLINE {
          prefetch_line(block_sums + row * stride + line * kLineWordCount);
        });
      }
      segment.add_block(index, initial_sums, operands.left_excess, block_sums, stride);
    }
    first_row += segment.get_row_count();
  }
}

}  // namespace

void add_tile_product(const TransposedProduct& product, uint32_t* sums, const PrefetchedRows& prefetched) {
  static thread_local std::array<LargeVector<uint32_t>, 2> buffers;
  uint32_t left_excess[kMaxInt16Depth];
  const Operands operands = {prepare_operand(product, product.left, product.left_column_count, buffers[0]),
                             prepare_operand(product, product.right, product.right_column_count, buffers[1]),
                             product.row_count, left_excess};
  Prefetcher prefetcher(prefetched, count_blocks(product.left_column_count, product.right_column_count));
  // One panel of the right operand has too few products to repay the excess.
  const bool allows_pairs = product.right_column_count > Operand::kPanelWidth;
  visit_products(product.format, allows_pairs,
                 [&]<typename Products>(Products /*products*/) HALOGRAPH_INLINE {
                   if constexpr (Products::kHasPairs) {
                     compute_left_excess<Products>(operands, left_excess);
                   }
                   visit_block_columns(
                       product.right_column_count, [&]<size_t kLineCount>(size_t column) HALOGRAPH_INLINE {
                         add_columns<Products, kLineCount>(operands, column, sums, prefetcher);
                       });
                 });
}

void decode_sums(TransposedProduct product, const uint32_t* sums, TransposedScales scales, float* output) {
  const size_t stride = product.right_column_count;
  for (size_t row = 0; row <= product.left_column_count; ++row) {
    const auto select_value = [&](const float* values, float default_value) HALOGRAPH_INLINE {
      return hn::Set(kFloats,
                     values != nullptr && row < product.left_column_count ? values[row] : default_value);
    };
    const FloatVector left_scale = select_value(scales.left_scales, 1);
    const FloatVector center = select_value(scales.left_centers, 0);
    for (size_t column = 0; column < stride; column += kLaneCount) {
      const auto load_sums = [&](size_t index) HALOGRAPH_INLINE {
        const WordVector words = load_words(sums + index * stride + column);
        return product.format == StripFormat::kInt8 ? hn::ConvertTo(kFloats, hn::BitCast(kIntegers, words))
                                                    : get_floats(words);
      };
      const FloatVector values =
          hn::MulAdd(load_sums(product.left_column_count), center, hn::Mul(load_sums(row), left_scale));
      hn::StoreU(hn::Mul(values, hn::LoadU(kFloats, scales.right_scales + column)), kFloats,
                 output + row * stride + column);
    }
  }
}

}  // namespace halograph::HWY_NAMESPACE
#endif
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

void add_transposed_strips(const TransposedProduct& product, uint32_t* sums,
                           const PrefetchedRows& prefetched) {
  check_invariant(
      product.row_count <= get_max_transposed_row_count(product.format) &&
          product.left_column_count <= kMaxInt16Depth,
      "a transposed product has at most get_max_transposed_row_count rows and kMaxInt16Depth inputs");
  HALOGRAPH_DISPATCH_STRIPS(add_tile_product)(product, sums, prefetched);
}

void decode_transposed_sums(const TransposedProduct& product, const uint32_t* sums,
                            const TransposedScales& scales, float* output) {
  HALOGRAPH_DISPATCH_STRIPS(decode_sums)(product, sums, scales, output);
}

}  // namespace halograph
#endif
