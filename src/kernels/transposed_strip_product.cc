// The transposed product of strips, which gives the gradient of weights.
#include "kernels/strip_product.h"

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

// The strips whose products one register adds up, for some columns of the right operand.
template <typename Products, size_t kPartCount>
class Segment {
 public:
  // Takes as many of the rows from `first_row` on as the sums allow.
  HWY_INLINE Segment(const TransposedProduct& product, size_t first_row, size_t column)
      : left_(product.left + count_strip_words(kFormat, first_row, product.left_column_count)),
        right_(product.right + count_strip_words(kFormat, first_row, product.right_column_count) +
               count_strip_words(kFormat, kStripRowCount, column)),
        left_stride_(count_strip_words(kFormat, kStripRowCount, product.left_column_count)),
        right_stride_(count_strip_words(kFormat, kStripRowCount, product.right_column_count)),
        strip_count_(count_strips((product.row_count - first_row) / kStripRowCount)) {}

  HWY_INLINE size_t get_row_count() const { return strip_count_ * kStripRowCount; }

  // Adds the sums of the right operand's columns to `sums`. Returns the initial values of the other sums.
  HWY_INLINE void add_column_sums(uint32_t* sums, WordVector (&initial_sums)[kPartCount]) const {
    constexpr uint32_t kOnes = kFormat == StripFormat::kInt16 ? 0x10001 : 0x1010101;
    WordVector totals[kPartCount];
    visit_block<1, kPartCount>([&](size_t /*row*/, size_t part) HALOGRAPH_INLINE {
      initial_sums[part] = totals[part] = hn::Zero(kWords);
    });
    for (size_t strip = 0; strip < strip_count_; ++strip) {
      visit_block<kGroupCount, kPartCount>([&](size_t group, size_t part) HALOGRAPH_INLINE {
        Products::add_products(hn::Set(kWords, kOnes), load_right(strip, group, part), totals[part]);
      });
    }
    HALOGRAPH_UNROLL
    for (size_t part = 0; part < kPartCount; ++part) {
      add_to_memory(totals[part], sums + part * kLaneCount);
      if constexpr (Products::kHasHalfSums) {
        initial_sums[part] = {hn::Mul(get_halves(totals[part]), hn::Set(kHalves, -kInt8Offset)).raw};
      } else if constexpr (kFormat == StripFormat::kInt8) {
        initial_sums[part] = hn::Mul(totals[part], hn::Set(kWords, -kInt8Offset));
      }
    }
  }

  // For the block of the left operand's columns from `column` on.
  HWY_INLINE void add_block(size_t column, const WordVector (&initial_sums)[kPartCount], uint32_t* sums,
                            size_t stride) const {
    WordVector block[kBlockRowCount][kPartCount];
    visit_block<kBlockRowCount, kPartCount>([&](size_t row, size_t part)
                                                HALOGRAPH_INLINE { block[row][part] = initial_sums[part]; });
    const uint32_t* left = left_ + column / kColumnAlignment * kLineStride + column % kColumnAlignment;
    const uint32_t* right = right_;
    repeat_body(strip_count_, [&](size_t /*strip*/) HALOGRAPH_INLINE {
      visit_block<kGroupCount, 1>([&](size_t group, size_t /*part*/) HALOGRAPH_INLINE {
        add_outer_product<Products>([&](size_t row)
                                        HALOGRAPH_INLINE { return left + group * kLineWordCount + row; },
                                    right + group * kLineWordCount, kLineStride, block);
      });
      left += left_stride_;
      right += right_stride_;
    });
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

  const uint32_t* left_;
  const uint32_t* right_;
  size_t left_stride_;
  size_t right_stride_;
  size_t strip_count_;
};

template <typename Products, size_t kLineCount>
HWY_NOINLINE void add_columns(TransposedProduct product, size_t column, uint32_t* sums,
                              Prefetcher& prefetcher) {
  constexpr size_t kPartCount = kLineCount * kLineVectorCount;
  const size_t stride = product.right_column_count;
  for (size_t first_row = 0; first_row < product.row_count;) {
    const Segment<Products, kPartCount> segment(product, first_row, column);
    WordVector initial_sums[kPartCount];
    segment.add_column_sums(sums + product.left_column_count * stride + column, initial_sums);
    for (size_t index = 0; index < product.left_column_count; index += kBlockRowCount) {
      prefetcher.prefetch_share();
      segment.add_block(index, initial_sums, sums + index * stride + column, stride);
    }
    first_row += segment.get_row_count();
  }
}

}  // namespace

void add_tile_product(const TransposedProduct& product, uint32_t* sums, const PrefetchedRows& prefetched) {
  Prefetcher prefetcher(prefetched, count_blocks(product.left_column_count, product.right_column_count));
  visit_products(product.format, [&]<typename Products>(Products /*products*/) HALOGRAPH_INLINE {
    visit_block_columns(product.right_column_count, [&]<size_t kLineCount>(size_t column) HALOGRAPH_INLINE {
      add_columns<Products, kLineCount>(product, column, sums, prefetcher);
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
  check_invariant(product.row_count <= get_max_transposed_row_count(product.format),
                  "a transposed product has at most get_max_transposed_row_count rows");
  HALOGRAPH_DISPATCH_STRIPS(add_tile_product)(product, sums, prefetched);
}

void decode_transposed_sums(const TransposedProduct& product, const uint32_t* sums,
                            const TransposedScales& scales, float* output) {
  HALOGRAPH_DISPATCH_STRIPS(decode_sums)(product, sums, scales, output);
}

}  // namespace halograph
#endif
