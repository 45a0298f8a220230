// Contiguous rows of 16-bit codes, which pass between the integer kernels without a conversion to fp32.
//
// Column counts are multiples of kCodeBlockWidth. All functions need has_integer_strips, and their results
// are bit-identical with AVX2 and AVX-512.
#pragma once

#include <algorithm>
#include <cstdint>

#include "kernels/matrix.h"

namespace halograph {

constexpr uint32_t kCodeBlockWidth = 2 * kColumnAlignment;

// The counterpart of RowOutput for sums in units of codes. The steps apply in the order of the members.
struct CodeOutput {
  // The same output from row `first_row` on. It has no row_offsets and no addend.
  CodeOutput skip_rows(uint32_t first_row) const {
    CodeOutput rest = *this;
    rest.codes += size_t{first_row} * column_count;
    rest.row_scales = row_scales != nullptr ? row_scales + first_row : nullptr;
    rest.masks = masks != nullptr ? masks + size_t{first_row} * column_count / kMaskColumnsPerByte : nullptr;
    return rest;
  }

  int16_t* codes = nullptr;  // the result
  uint32_t column_count = 0;

  const float* row_scales = nullptr;
  // Only for a product, which has either these or a bias. The sums are then rounded to nearest, and saturate.
  const float* row_offsets = nullptr;
  // An aggregation adds addend * addend_factors[column] / 2^15 to the first addend_row_count rows. A row
  // of zeros follows those of the addend.
  const int16_t* addend = nullptr;
  const int16_t* addend_factors = nullptr;
  uint32_t addend_row_count = 0;
  bool rectifies = false;  // as in RowOutput; needs `masks`
  uint8_t* masks = nullptr;
  uint16_t* maxima = nullptr;  // by column, raised to the largest magnitude; never null
};

// Maps a code to code * multipliers[column] * fractions[column] / 2^15, rounded to nearest. The first product
// must fit in 16 bits.
struct CodeScales {
  int16_t* multipliers = nullptr;
  int16_t* fractions = nullptr;
};

// Fills `scales` so that `maxima`, which are below 2^15, map to at most kMaxInt16Code, and multiplies `steps`
// by their inverse. A column of zeros gets the step 0.
void compute_code_scales(const uint16_t* maxima, uint32_t column_count, const CodeScales& scales,
                         float* steps);

void rescale_codes(int16_t* codes, uint32_t row_count, uint32_t column_count, const CodeScales& scales);

// Writes values * diag(factors), rounded to nearest.
void encode_rows(const float* values, const float* factors, uint32_t row_count, uint32_t column_count,
                 int16_t* codes);

// Writes codes * diag(steps).
void decode_rows(const int16_t* codes, const float* steps, uint32_t row_count, uint32_t column_count,
                 float* values);

// kDitherRowCount values for CodeOutput::row_offsets. Over uniform values of `key`, each is uniform between
// -1/2 and 1/2, which makes the rounding unbiased.
constexpr uint32_t kDitherRowCount = 128;
const float* select_row_dither(uint64_t key);

}  // namespace halograph
