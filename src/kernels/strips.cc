#include "kernels/strips.h"

#include <hwy/cache_control.h>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/strips.cc"
#include <hwy/foreach_target.h>

#include "kernels/code_rows-inl.h"

HWY_BEFORE_NAMESPACE();
#ifdef HALOGRAPH_X86
namespace halograph::HWY_NAMESPACE {
namespace {

constexpr StripFormat kInt16 = StripFormat::kInt16;
constexpr StripFormat kInt8 = StripFormat::kInt8;

// Two kInt16 lines in row order, which have 16 columns of four rows.
using LinePair = WordVector[2][kLineVectorCount];

// Converts kInt16 lines from one order to the other.
HWY_INLINE WordVector swap_order(WordVector words) {
  HWY_ALIGN static constexpr uint8_t kIndices[] = {0, 1, 4, 5, 2, 3, 6, 7, 8, 9, 12, 13, 10, 11, 14, 15};
  return shuffle_bytes(words, kIndices);
}

template <StripFormat kFormat>
class StripWriter {
 public:
  HWY_INLINE explicit StripWriter(const StripOutputs& outputs) : outputs_(outputs), dither_(outputs.key) {}

  // `index` is that of their first word in kInt16 strips.
  HWY_INLINE void write_lines(const LinePair& lines, size_t index) {
    if (outputs_.int16_rows != nullptr) {
      store_lines(lines, outputs_.int16_rows + index, /*bypasses_cache=*/false);
    }
    if constexpr (kFormat == kInt8) {
      write_bytes(lines, index / 2);
    } else {
      LinePair columns;
      visit_block<2, kLineVectorCount>([&](size_t line, size_t part) HALOGRAPH_INLINE {
        columns[line][part] = swap_order(lines[line][part]);
      });
      if (outputs_.left_columns != nullptr) {
        store_lines(columns, outputs_.left_columns + index, outputs_.bypasses_cache);
      }
      if (outputs_.right_columns != nullptr) {
        store_lines(columns, outputs_.right_columns + index, /*bypasses_cache=*/false);
      }
    }
  }

 private:
  template <size_t kLineCount>
  static HWY_INLINE void store_lines(const WordVector (&lines)[kLineCount][kLineVectorCount], uint32_t* words,
                                     bool bypasses_cache) {
    FloatVector block[kLineCount * kLineVectorCount];
    visit_block<kLineCount, kLineVectorCount>([&](size_t line, size_t part) HALOGRAPH_INLINE {
      block[line * kLineVectorCount + part] = get_floats(lines[line][part]);
    });
    store_block(block, reinterpret_cast<float*>(words), bypasses_cache);
  }

  HWY_INLINE void write_bytes(const LinePair& lines, size_t index) {
    HWY_ALIGN static constexpr uint8_t kColumnOrder[] = {0, 2, 8,  10, 1, 3, 9,  11,
                                                         4, 6, 12, 14, 5, 7, 13, 15};
    HWY_ALIGN static constexpr uint8_t kRowOrder[] = {0, 1, 4, 5, 2, 3, 6, 7, 8, 9, 12, 13, 10, 11, 14, 15};
    WordVector bytes[kLineVectorCount];
    visit_block<1, kLineVectorCount>([&](size_t /*line*/, size_t part) HALOGRAPH_INLINE {
      bytes[part] = dither_.round_to_bytes(lines[0][part], lines[1][part], part);
    });
    const auto store_bytes = [&](uint32_t* words, const uint8_t(&order)[16], uint8_t offset,
                                 bool bypasses_cache) HALOGRAPH_INLINE {
      if (words != nullptr) {
        WordVector line[1][kLineVectorCount];
        visit_block<1, kLineVectorCount>([&](size_t /*line*/, size_t part) HALOGRAPH_INLINE {
          line[0][part] = hn::BitCast(kWords, hn::Add(hn::BitCast(kBytes, shuffle_bytes(bytes[part], order)),
                                                      hn::Set(kBytes, offset)));
        });
        store_lines(line, words + index, bypasses_cache);
      }
    };
    store_bytes(outputs_.left_columns, kColumnOrder, kInt8Offset, outputs_.bypasses_cache);
    store_bytes(outputs_.right_columns, kColumnOrder, 0, /*bypasses_cache=*/false);
    store_bytes(outputs_.int8_rows, kRowOrder, kInt8Offset, /*bypasses_cache=*/false);
  }

  StripOutputs outputs_;
  CodeDither dither_;
};

// Calls visit_group(row, column, index) for each four rows and kWidth columns of the source. `index` is that
// of their first word in kInt16 strips.
template <size_t kWidth, typename Visitor>
HWY_INLINE void visit_groups(const StripSource& source, size_t row_count, size_t column_count,
                             const Visitor& visit_group) {
  for (size_t first_row = 0; first_row < row_count; first_row += kStripRowCount) {
    for (size_t column = 0; column < source.column_count; column += kWidth) {
      const size_t index = count_strip_words(kInt16, first_row, column_count) +
                           count_strip_words(kInt16, kStripRowCount, source.first_column + column);
      visit_block<2, 1>([&](size_t group, size_t /*part*/) HALOGRAPH_INLINE {
        visit_group(first_row + 4 * group, column, index + 2 * group * kLineWordCount);
      });
    }
  }
}

template <StripFormat kFormat>
HWY_NOINLINE void encode_values(StripSource source, size_t row_count, size_t column_count,
                                const StripOutputs& outputs) {
  StripWriter<kFormat> writer(outputs);
  const size_t stride = source.column_count;
  visit_groups<kColumnAlignment>(
      source, row_count, column_count, [&](size_t row, size_t column, size_t index) HALOGRAPH_INLINE {
        LinePair lines;
        visit_block<2, kLineVectorCount>([&](size_t line, size_t part) HALOGRAPH_INLINE {
          const FloatVector factor = hn::LoadU(kFloats, source.factors + column + part * kLaneCount);
          const float* values = source.values + (row + 2 * line) * stride + column + part * kLaneCount;
          lines[line][part] = swap_order(round_to_halves(hn::LoadU(kFloats, values), factor,
                                                         hn::LoadU(kFloats, values + stride), factor));
        });
        writer.write_lines(lines, index);
      });
}

template <StripFormat kFormat>
HWY_INLINE void write_code_strips(const StripSource& source, size_t row_count, size_t column_count,
                                  const StripOutputs& outputs) {
  StripWriter<kFormat> writer(outputs);
  const size_t stride = source.column_count;
  visit_groups<kCodeBlockWidth>(
      source, row_count, column_count, [&](size_t row, size_t column, size_t index) HALOGRAPH_INLINE {
        LinePair pairs[2];
        visit_block<kCodeBlockVectorCount, 2>([&](size_t vector, size_t line) HALOGRAPH_INLINE {
          const size_t first_column = column + vector * kHalfCount;
          const auto load_row = [&](size_t offset) HALOGRAPH_INLINE {
            const HalfVector codes = load_codes(source.codes + (row + offset) * stride + first_column);
            return hn::BitCast(kWords, interleave_vectors(scale_codes(codes, source.scales, first_column)));
          };
          const WordVector first = load_row(2 * line);
          const WordVector second = load_row(2 * line + 1);
          pairs[vector][line][0] = hn::InterleaveLower(kWords, first, second);
          pairs[kLineVectorCount == 1 ? 1 : vector][line][kLineVectorCount - 1] =
              hn::InterleaveUpper(kWords, first, second);
        });
        writer.write_lines(pairs[0], index);
        writer.write_lines(pairs[1], index + count_strip_words(kInt16, kStripRowCount, kColumnAlignment));
      });
}

// The outputs of a forward and of a backward pass have their own copies of the loop, without most of its
// tests.
template <StripFormat kFormat>
HWY_NOINLINE void encode_codes(StripSource source, size_t row_count, size_t column_count,
                               const StripOutputs& given_outputs) {
  const StripOutputs outputs = given_outputs;
  if (outputs.int16_rows != nullptr && outputs.left_columns != nullptr && outputs.right_columns == nullptr &&
      outputs.int8_rows == nullptr) {
    return write_code_strips<kFormat>(source, row_count, column_count,
                                      {.key = outputs.key,
                                       .int16_rows = outputs.int16_rows,
                                       .left_columns = outputs.left_columns,
                                       .bypasses_cache = outputs.bypasses_cache});
  }
  if (outputs.int16_rows == nullptr && outputs.left_columns == nullptr && outputs.right_columns != nullptr) {
    return write_code_strips<kFormat>(
        source, row_count, column_count,
        {.key = outputs.key, .int8_rows = outputs.int8_rows, .right_columns = outputs.right_columns});
  }
  write_code_strips<kFormat>(source, row_count, column_count, outputs);
}

template <StripFormat kFormat>
HWY_NOINLINE void convert_lines(const uint32_t* strips, size_t word_count, uint64_t key,
                                uint32_t* left_columns) {
  StripWriter<kFormat> writer({.key = key, .left_columns = left_columns});
#pragma GCC unroll 2
  for (size_t index = 0; index < word_count; index += 2 * kLineWordCount) {
    LinePair lines;
    visit_block<2, kLineVectorCount>([&](size_t line, size_t part) HALOGRAPH_INLINE {
      lines[line][part] = load_words(strips + index + line * kLineWordCount + part * kLaneCount);
    });
    writer.write_lines(lines, index);
  }
}

}  // namespace

void encode_source(const StripSource& source, size_t row_count, size_t column_count,
                   const StripOutputs& outputs) {
  const bool has_bytes = outputs.format == kInt8;
  (source.codes != nullptr ? (has_bytes ? encode_codes<kInt8> : encode_codes<kInt16>)
                           : (has_bytes ? encode_values<kInt8> : encode_values<kInt16>))(
      source, row_count, column_count, outputs);
}

void convert_words(const uint32_t* strips, size_t word_count, const StripOutputs& outputs) {
  (outputs.format == kInt8 ? convert_lines<kInt8> : convert_lines<kInt16>)(strips, word_count, outputs.key,
                                                                           outputs.left_columns);
}

}  // namespace halograph::HWY_NAMESPACE
#endif
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

void encode_strips(const StripSource& source, uint32_t row_count, uint32_t column_count,
                   const StripOutputs& outputs) {
  HALOGRAPH_DISPATCH_STRIPS(encode_source)(source, row_count, column_count, outputs);
}

void convert_strips(const uint32_t* strips, size_t word_count, const StripOutputs& outputs) {
  HALOGRAPH_DISPATCH_STRIPS(convert_words)(strips, word_count, outputs);
}

void flush_stores() { hwy::FlushStream(); }

}  // namespace halograph
#endif
