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
// Of the right operand of a transposed kInt16 product.
constexpr int32_t kMaxInt16GradientCode = 4095;
// Unsigned kInt8 codes have this added.
constexpr int32_t kInt8Offset = kMaxInt8Code + 1;

// Contiguous fp32 rows that become some consecutive columns of strips.
struct StripSource {
  const float* values = nullptr;
  uint32_t column_count = 0;
  uint32_t first_column = 0;  // within the strips
};

// Writes kInt16 strips in row order. A code is value * factors[column of the strips], rounded to nearest.
void encode_strips(const StripSource& source, const float* factors, uint32_t row_count, uint32_t column_count,
                   uint32_t* strips);

// Where the functions below write their results, unless a pointer is null.
struct StripOutputs {
  uint32_t* left_columns = nullptr;   // the left operand of a transposed product
  uint32_t* right_columns = nullptr;  // its right operand
  uint32_t* rows = nullptr;           // the left operand of a plain product
  bool bypasses_cache = false;        // for left_columns; the thread then has to call flush_stores
};

// Converts `word_count` words of kInt16 strips in row order. kInt8 codes are the kInt16 ones divided by
// 2^kInt8Shift, and rounded up or down at random. Over uniform values of `key`, the errors have the mean 0
// and are pairwise independent.
void convert_strips(const uint32_t* strips, size_t word_count, StripFormat output_format, uint64_t key,
                    const StripOutputs& outputs);

// Makes the thread's non-temporal stores visible to other threads.
void flush_stores();

}  // namespace halograph
