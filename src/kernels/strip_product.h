// Dense products of strips (strips.h). Results are bit-identical with AVX2 and AVX-512.
//
// No integer sum overflows, whatever the values:
//
//   kInt16, plain       |code| <= kMaxInt16Code, and pack_weights limits the L1 norm of each output's weights
//                       to (2^31 - 1) / kMaxInt16Code.
//   kInt16, transposed  32 rows * kMaxInt16Code * kMaxInt16Code < 2^31, and longer sums are fp32.
//   kInt8               A pair of products is at most 2 * 127 * 63 < 2^15, so it does not saturate. Without
//                       VNNI, each half of a word has its own 16-bit sum, which may wrap around as long as
//                       its final value is in range. That holds if the L1 norm of its signed codes is at most
//                       kMaxHalfNorm. pack_weights ensures this for every kSegmentDepth inputs, and the
//                       transposed product measures it and ends a sum early. Their 32-bit totals have room
//                       for kMaxInt8TermCount terms.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "kernels/row_output.h"
#include "kernels/strips.h"

namespace halograph {

constexpr int32_t kMaxHalfNorm = INT16_MAX / kInt8Offset;
constexpr uint32_t kSegmentDepth = 32;
constexpr uint32_t kMaxInt8TermCount = INT32_MAX / (2 * kInt8Offset * kMaxInt8Code);
// Up to this depth, the L1 norm leaves kInt16 weights at least 7 bits on average.
constexpr uint32_t kMaxInt16Depth = 2048;

// The right operand of a plain product: a map from `depth` inputs to `column_count` outputs. For each 16
// outputs in turn, it has one line in column order for each group of T inputs.
struct StripWeights {
  // The same map to `count` of its outputs.
  StripWeights select_outputs(uint32_t first_column, uint32_t count) const {
    const auto advance = [](auto* pointer, size_t offset) {
      return pointer != nullptr ? pointer + offset : nullptr;
    };
    return {format,
            depth,
            count,
            words + count_strip_words(format, depth, first_column),
            advance(scales, first_column),
            advance(offsets, size_t{first_column} * divide_rounding_up(depth, kSegmentDepth)),
            advance(norms, first_column),
            advance(initial_sums, size_t{2} * first_column),
            allows_pairs};
  }

  StripFormat format = StripFormat::kInt16;
  uint32_t depth = 0;
  uint32_t column_count = 0;
  uint32_t* words = nullptr;
  float* scales = nullptr;  // [column_count]
  // [column_count * segment count]; only in kInt8. The halves of sums that cancel kInt8Offset.
  uint32_t* offsets = nullptr;
  // [column_count]. The Euclidean norm of each output's codes times its scale, or in kInt8 a bound of it.
  float* norms = nullptr;
  // [2 * column_count]; only with VNNI. For each 16 outputs, the two lines that start_sums takes.
  uint32_t* initial_sums = nullptr;
  bool allows_pairs = false;  // see visit_products
};

// fp32 weights have the layout of StripWeights with T = 1.
constexpr size_t get_weight_index(size_t input, size_t output, size_t depth) {
  return (output / kColumnAlignment * depth + input) * kColumnAlignment + output % kColumnAlignment;
}

// Fills `packed` with the fp32 `weights`, each multiplied by input_scales[input]. kInt16 rounds
// to nearest, and kInt8 without bias, as convert_strips. An output with a non-finite weight gets such a
// scale.
void pack_weights(const float* weights, const float* input_scales, uint64_t key, StripWeights& packed);

// Rows that a product prefetches at an even rate: those of one or two matrices of the same shape.
struct PrefetchedRows {
  std::array<const void*, 2> matrices = {};
  size_t row_bytes = 0;
  size_t row_count = 0;
  const uint32_t* rows = nullptr;  // null for consecutive ones
};

// Passes strips * weights + bias to `output`. `strips` are in row order. `bias` may be null,
// weights.depth is positive, and row_count is at most kDitherRowCount.
void multiply_strips(const uint32_t* strips, uint32_t row_count, const StripWeights& weights,
                     const float* bias, const RowOutput& output, const PrefetchedRows& prefetched = {});

// The same, where weights.scales and `bias` give units of codes.
void multiply_strips(const uint32_t* strips, uint32_t row_count, const StripWeights& weights,
                     const float* bias, const CodeOutput& output, const PrefetchedRows& prefetched = {});

struct TransposedProduct {
  StripFormat format = StripFormat::kInt16;
  uint32_t row_count = 0;
  // Both are in column order.
  const uint32_t* left = nullptr;
  uint32_t left_column_count = 0;
  const uint32_t* right = nullptr;
  uint32_t right_column_count = 0;
};

constexpr uint32_t get_max_transposed_row_count(StripFormat format) {
  return format == StripFormat::kInt8 ? 128 : 32;
}

// Adds transpose([left, 1]) * right to `sums`, which has left_column_count + 1 rows. Its words are int32 in
// kInt8, and otherwise fp32. row_count is at most get_max_transposed_row_count.
void add_transposed_strips(const TransposedProduct& product, uint32_t* sums,
                           const PrefetchedRows& prefetched = {});

// The values that the codes of a TransposedProduct stand for.
struct TransposedScales {
  const float* left_scales = nullptr;
  const float* left_centers = nullptr;  // null for zeros
  const float* right_scales = nullptr;
};

// Converts the `sums` of add_transposed_strips to the product of those values, in fp32. `output` may be
// `sums`.
void decode_transposed_sums(const TransposedProduct& product, const uint32_t* sums,
                            const TransposedScales& scales, float* output);

}  // namespace halograph
