// The register blocks of dense products. Highway includes this file once per instruction set.
#if defined(HALOGRAPH_KERNELS_GEMM_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef HALOGRAPH_KERNELS_GEMM_INL_H
#undef HALOGRAPH_KERNELS_GEMM_INL_H
#else
#define HALOGRAPH_KERNELS_GEMM_INL_H
#endif

#include <bit>

#include "kernels/gemm.h"
#include "kernels/prefetch.h"
#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {

constexpr uint32_t kPanelWidth = PackedMatrix::kPanelWidth;

// A block of the output in registers.
template <typename Format, uint32_t kRowCount, uint32_t kVectorCount>
struct Accumulators {
  FloatVector sums[kRowCount][kVectorCount];

  // Every row becomes `values`, or zero if that is null.
  HWY_INLINE explicit Accumulators(const float* values) {
    HALOGRAPH_UNROLL
    for (uint32_t vector = 0; vector < kVectorCount; ++vector) {
      const FloatVector initial =
          values != nullptr ? hn::LoadU(kFloats, values + vector * kLaneCount) : hn::Zero(kFloats);
      HALOGRAPH_UNROLL
      for (uint32_t row = 0; row < kRowCount; ++row) {
        sums[row][vector] = initial;
      }
    }
  }

  // Word k of row i of the left operand is left[i * row_step + k * depth_step]. Row k of the right
  // one starts at panel[k * panel_step].
  HWY_INLINE void add_product(const uint32_t* left, size_t row_step, size_t depth_step, const uint32_t* panel,
                              size_t panel_step, size_t depth) {
    constexpr size_t kSegmentDepth = 32;
    // A loop that may run zero times makes GCC keep two copies of the sums.
    do {
      const size_t segment_depth = std::min(depth, kSegmentDepth);
      get_prefetch_queue().prefetch_lines(segment_depth * kRowCount * kVectorCount / 2);
      add_segment(left, row_step, depth_step, panel, panel_step, segment_depth);
      depth -= segment_depth;
    } while (depth > 0);
  }

  HWY_INLINE void add_segment(const uint32_t*& left, size_t row_step, size_t depth_step,
                              const uint32_t*& panel, size_t panel_step, size_t depth) {
    const uint32_t* panel_end = panel + depth * panel_step;
    do {
      // The operand with fewer vectors stays in registers.
      constexpr bool kKeepsLeft = kRowCount < kVectorCount;
      asm("" : "+r"(panel));
      HALOGRAPH_UNROLL
      for (uint32_t index = 0; index < kRowCount * kVectorCount; ++index) {
        const size_t row = kKeepsLeft ? index % kRowCount : index / kVectorCount;
        const size_t vector = kKeepsLeft ? index / kRowCount : index % kVectorCount;
        sums[row][vector] = Format::add_products(broadcast_word(left + row * row_step),
                                                 load_words(panel + vector * kLaneCount), sums[row][vector]);
      }
      left += depth_step;
      panel += panel_step;
    } while (panel != panel_end);
  }

  HWY_INLINE void add_terms(std::span<const ProductTerm> terms, size_t first_row, uint32_t column) {
    for (const ProductTerm& term : terms) {
      const PackedMatrix& weights = term.weights->get_matrix();
      const size_t row_step = term.rows.stride * sizeof(typename Format::Element) / sizeof(uint32_t);
      add_product(static_cast<const uint32_t*>(term.rows.data) + first_row * row_step, row_step, 1,
                  weights.words + weights.get_column_offset(column), kPanelWidth,
                  term.weights->get_used_depth());
    }
  }

  template <typename RowFormat>
  HWY_INLINE void add_rows(const MatrixView& rows, uint32_t first_row, uint32_t column) {
    const auto* input = rows.get_row<typename RowFormat::Element>(first_row) + column;
    HALOGRAPH_UNROLL
    for (uint32_t row = 0; row < kRowCount; ++row, input += rows.stride) {
      const Vectors<kVectorCount> values = load_vectors<RowFormat, kVectorCount>(input);
      HALOGRAPH_UNROLL
      for (uint32_t vector = 0; vector < kVectorCount; ++vector) {
        sums[row][vector] = hn::Add(sums[row][vector], values.parts[vector]);
      }
    }
  }

  HWY_INLINE void store_sums(const MatrixView& rows, uint32_t first_row, uint32_t column,
                             bool bypasses_cache = false) const {
    float* output = rows.get_row(first_row) + column;
    HALOGRAPH_UNROLL
    for (uint32_t row = 0; row < kRowCount; ++row, output += rows.stride) {
      store_block(sums[row], output, bypasses_cache);
    }
  }
};

// Covers the rows from `row` on with blocks of kRowCount rows, then with smaller ones.
template <typename Format, uint32_t kRowCount, uint32_t kVectorCount, typename Product>
HWY_NOINLINE void compute_column_blocks(const Product& shared_product, uint32_t row, uint32_t column) {
  const Product product = shared_product;  // Stores to the output cannot alias a local copy.
  // The last 8 rows are faster as two blocks of 4 than as 6 and 2.
  for (;
       row + kRowCount <= product.output.row_count && (kRowCount != 6 || row + 8 != product.output.row_count);
       row += kRowCount) {
    product.template compute_block<Format, kRowCount, kVectorCount>(row, column);
  }
  if constexpr (kRowCount > 1) {
    if (row < product.output.row_count) {
      compute_column_blocks<Format, std::bit_floor(kRowCount - 1), kVectorCount>(product, row, column);
    }
  }
}

template <typename Format, typename Product>
void compute_blocks(const Product& product) {
  constexpr uint32_t kRowCount = kHas32Registers ? 8 : 6;
  visit_column_groups(product.output.column_count, [&]<uint32_t kVectorCount>(size_t column) {
    compute_column_blocks<Format, kRowCount, kVectorCount>(product, 0, column);
  });
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
