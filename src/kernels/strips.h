// The operands of the products in strip_product.h, in 16 or 8 bits.
//
// A word is 32 bits, and holds T = 2 or 4 consecutive terms of a sum. A strip is 8 rows. For each 16
// columns in turn, it has one cache line for each group of T rows. In *row order*, word T * i + r of a line
// has the columns from T * i on of row r. In *column order*, word i has column i of all T rows. Row counts
// are multiples of kStripRowCount, and column counts of kColumnAlignment.
//
// Results are bit-identical with AVX2 and AVX-512.
#pragma once

#include <cstddef>
#include <cstdint>

#include "kernels/code_rows.h"
#include "kernels/instruction_set.h"
#include "kernels/matrix.h"

namespace halograph {

// The value is T.
enum class StripFormat : uint8_t { kInt16 = 2, kInt8 = 4 };

// The functions on strips need this.
inline bool has_integer_strips() { return get_instruction_set() >= InstructionSet::kAvx2; }

constexpr uint32_t kStripRowCount = 8;

constexpr uint32_t pad_row_count(uint32_t row_count) {
  return divide_rounding_up(row_count, kStripRowCount) * kStripRowCount;
}

constexpr size_t count_strip_words(StripFormat format, size_t row_count, size_t column_count) {
  return row_count * column_count / static_cast<size_t>(format);
}

// The largest magnitudes of codes. strip_product.h derives the bounds of its sums from them.
constexpr int32_t kMaxInt8Code = 63;
constexpr int kInt8Shift = 7;
constexpr int32_t kMaxInt16Code = kMaxInt8Code << kInt8Shift;
// Unsigned kInt8 codes have this added.
constexpr int32_t kInt8Offset = kMaxInt8Code + 1;

// Contiguous rows that become some consecutive columns of strips: fp32 `values` times `factors`, rounded to
// nearest, or else `codes` mapped by `scales`. Either gives kInt16 codes.
struct StripSource {
  StripSource skip_rows(uint32_t first_row) const {
    StripSource rest = *this;
    const size_t offset = size_t{first_row} * column_count;
    codes != nullptr ? void(rest.codes += offset) : void(rest.values += offset);
    return rest;
  }

  const float* values = nullptr;
  const float* factors = nullptr;
  uint32_t column_count = 0;
  uint32_t first_column = 0;  // within the strips
  const int16_t* codes = nullptr;
  CodeScales scales;
};

// Where the functions below write their results, unless a pointer is null. kInt8 codes are the kInt16 ones
// divided by 2^kInt8Shift, and rounded up or down at random. Over uniform values of `key`, their errors have
// the mean 0 and are pairwise independent.
struct StripOutputs {
  StripFormat format = StripFormat::kInt16;
  uint64_t key = 0;
  uint32_t* int16_rows = nullptr;     // the left operand of a plain kInt16 product, whatever `format` is
  uint32_t* int8_rows = nullptr;      // that of a plain kInt8 product; needs that format
  uint32_t* left_columns = nullptr;   // the left operand of a transposed product
  uint32_t* right_columns = nullptr;  // its right operand
  bool bypasses_cache = false;        // for left_columns; the thread then has to call flush_stores
};

// The strips have `column_count` columns.
void encode_strips(const StripSource& source, uint32_t row_count, uint32_t column_count,
                   const StripOutputs& outputs);

// Writes outputs.left_columns from `word_count` words of kInt16 strips in row order.
void convert_strips(const uint32_t* strips, size_t word_count, const StripOutputs& outputs);

// Makes the thread's non-temporal stores visible to other threads.
void flush_stores();

}  // namespace halograph
