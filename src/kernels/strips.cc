#include "kernels/strips.h"

#include <hwy/cache_control.h>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/strips.cc"
#include <hwy/foreach_target.h>

#include "kernels/strips-inl.h"

HWY_BEFORE_NAMESPACE();
#ifdef HALOGRAPH_X86
namespace halograph::HWY_NAMESPACE {
namespace {

// Stores one vector in each of the outputs. `offset` is added to the left operands.
HWY_INLINE void store_outputs(const StripOutputs& outputs, size_t index, WordVector columns, WordVector rows,
                              WordVector offset) {
  const auto add_offset = [&](WordVector words) HALOGRAPH_INLINE {
    // The codes are signed, so adding 64 to each byte flips bit 6, and clears bit 7.
    return hn::AndNot(hn::Add(offset, offset), hn::Xor(words, offset));
  };
  if (outputs.left_columns != nullptr) {
    store_block({get_floats(add_offset(columns))}, reinterpret_cast<float*>(outputs.left_columns + index),
                outputs.bypasses_cache);
  }
  if (outputs.right_columns != nullptr) {
    hn::StoreU(columns, kWords, outputs.right_columns + index);
  }
  if (outputs.rows != nullptr) {
    hn::StoreU(add_offset(rows), kWords, outputs.rows + index);
  }
}

// Converts kInt16 lines from one order to the other.
HWY_INLINE WordVector swap_order(WordVector words) {
  HWY_ALIGN static constexpr uint8_t kIndices[] = {0, 1, 4, 5, 2, 3, 6, 7, 8, 9, 12, 13, 10, 11, 14, 15};
  return shuffle_bytes(words, kIndices);
}

HWY_INLINE void convert_to_bytes(const uint32_t* strips, size_t word_count, uint64_t key,
                                 const StripOutputs& outputs) {
  HWY_ALIGN static constexpr uint8_t kColumnOrder[] = {0, 2, 8, 10, 1, 3, 9, 11, 4, 6, 12, 14, 5, 7, 13, 15};
  HWY_ALIGN static constexpr uint8_t kRowOrder[] = {0, 1, 4, 5, 2, 3, 6, 7, 8, 9, 12, 13, 10, 11, 14, 15};
  CodeDither dither(key);
  for (size_t line = 0; line < word_count / 2; line += kLineWordCount) {
    HALOGRAPH_UNROLL
    for (size_t part = 0; part < kLineVectorCount; ++part) {
      const uint32_t* words = strips + 2 * line + part * kLaneCount;
      const WordVector bytes =
          dither.round_to_bytes(load_words(words), load_words(words + kLineWordCount), part);
      store_outputs(outputs, line + part * kLaneCount, shuffle_bytes(bytes, kColumnOrder),
                    shuffle_bytes(bytes, kRowOrder), hn::Set(kWords, kInt8Offset * 0x01010101U));
    }
  }
}

}  // namespace

void encode_values(StripSource source, const float* factors, size_t row_count, size_t column_count,
                   uint32_t* strips) {
  constexpr StripFormat kFormat = StripFormat::kInt16;
  const size_t stride = source.column_count;
  for (size_t first_row = 0; first_row < row_count; first_row += kStripRowCount) {
    uint32_t* words = strips + count_strip_words(kFormat, first_row, column_count) +
                      count_strip_words(kFormat, kStripRowCount, source.first_column);
    for (size_t line = 0; line < stride; line += kColumnAlignment) {
      visit_block<kStripRowCount / 2, kLineVectorCount>([&](size_t pair, size_t part) HALOGRAPH_INLINE {
        const size_t column = line + part * kLaneCount;
        const FloatVector factor = hn::LoadU(kFloats, factors + source.first_column + column);
        const float* values = source.values + (first_row + 2 * pair) * stride + column;
        const WordVector codes =
            round_to_halves(hn::LoadU(kFloats, values), factor, hn::LoadU(kFloats, values + stride), factor);
        hn::StoreU(swap_order(codes), kWords, words + pair * kLineWordCount + part * kLaneCount);
      });
      words += count_strip_words(kFormat, kStripRowCount, kColumnAlignment);
    }
  }
}

void convert_words(const uint32_t* strips, size_t word_count, StripFormat output_format, uint64_t key,
                   StripOutputs outputs) {
  if (output_format == StripFormat::kInt8) {
    return convert_to_bytes(strips, word_count, key, outputs);
  }
  for (size_t index = 0; index < word_count; index += kLaneCount) {
    const WordVector rows = load_words(strips + index);
    store_outputs(outputs, index, swap_order(rows), rows, hn::Zero(kWords));
  }
}

}  // namespace halograph::HWY_NAMESPACE
#endif
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

void encode_strips(const StripSource& source, const float* factors, uint32_t row_count, uint32_t column_count,
                   uint32_t* strips) {
  HALOGRAPH_DISPATCH_STRIPS(encode_values)(source, factors, row_count, column_count, strips);
}

void convert_strips(const uint32_t* strips, size_t word_count, StripFormat output_format, uint64_t key,
                    const StripOutputs& outputs) {
  HALOGRAPH_DISPATCH_STRIPS(convert_words)(strips, word_count, output_format, key, outputs);
}

void flush_stores() { hwy::FlushStream(); }

}  // namespace halograph
#endif
