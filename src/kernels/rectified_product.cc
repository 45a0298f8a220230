#include "kernels/rectified_product.h"

#include <array>
#include <vector>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/rectified_product.cc"
#include <hwy/foreach_target.h>

#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

constexpr size_t kPanelWidth = PackedMatrix::kPanelWidth;
constexpr size_t kPanelVectorCount = kPanelWidth / kLaneCount;
// One nonzero value multiplies a group of this many panels. Their 8 vectors hide the latency of a
// multiply-add.
constexpr size_t kGroupPanelCount = std::max<size_t>(8 / kPanelVectorCount, 1);
constexpr size_t kGroupWidth = kGroupPanelCount * kPanelWidth;
// A bit mask covers this many rows of a group, which stay in the level 1 cache.
constexpr uint32_t kBlockDepth = 64;
constexpr uint32_t kWordBits = 32;
// With a larger share of nonzero values, the dense product is faster.
constexpr double kMaxDensity = 0.65;

// kPanelWidth columns of the dense operand and of the sums.
struct Panel {
  const float* values;
  size_t value_stride;  // equal within a group
  float* sums;
  size_t sum_stride;
};

Panel get_panel(const PackedMatrix& matrix, const MatrixView& sums, uint32_t column) {
  return {reinterpret_cast<const float*>(matrix.words) + matrix.get_column_offset(column),
          matrix.get_row_step(), sums.get_row(0) + column, sums.stride};
}

// By block of kBlockDepth and then by row of the sums. They are valid until the thread's next call.
std::span<uint64_t> allocate_masks(uint32_t depth, uint32_t sum_row_count) {
  static thread_local std::vector<uint64_t> masks;
  masks.resize(divide_rounding_up(depth, kBlockDepth) * sum_row_count);
  return masks;
}

bool has_enough_zeros(std::span<const uint64_t> masks, size_t value_count) {
  size_t nonzero_count = 0;
  for (const uint64_t mask : masks) {
    nonzero_count += __builtin_popcountll(mask);
  }
  return static_cast<double>(nonzero_count) <= kMaxDensity * static_cast<double>(value_count);
}

HWY_INLINE auto find_zeros(const void* values) { return hn::Eq(load_words(values), hn::Zero(kWords)); }

// For kLaneCount columns of a panel: bit i is set if row i is not zero. There are at most kWordBits rows.
HWY_INLINE void find_nonzero_rows(const uint32_t* words, size_t row_step, size_t row_count, uint32_t* masks) {
  static constexpr auto kRowBits = [] {
    std::array<uint32_t, kWordBits> values{};
    for (uint32_t row = 0; row < kWordBits; ++row) {
      values[row] = 1U << row;
    }
    return values;
  }();
  WordVector bits = hn::Zero(kWords);
#pragma GCC unroll 4
  for (size_t row = 0; row < row_count; ++row) {
    bits =
        hn::Or(bits, hn::IfThenZeroElse(find_zeros(words + row * row_step), hn::Set(kWords, kRowBits[row])));
  }
  hn::StoreU(bits, kWords, masks);
}

std::span<const uint64_t> make_column_masks(const PackedMatrix& matrix) {
  const std::span masks = allocate_masks(matrix.depth, matrix.column_count);
  uint64_t* mask = masks.data();
  const size_t row_step = matrix.get_row_step();
  for (uint32_t row = 0; row < matrix.depth; row += kBlockDepth) {
    const uint32_t lower_count = std::min(matrix.depth - row, kWordBits);
    const uint32_t upper_count = std::min(matrix.depth - row - lower_count, kWordBits);
    for (uint32_t column = 0; column < matrix.column_count; column += kLaneCount) {
      const uint32_t* words = matrix.words + matrix.get_column_offset(column) + row * row_step;
      uint32_t halves[2][kLaneCount];
      find_nonzero_rows(words, row_step, lower_count, halves[0]);
      find_nonzero_rows(words + lower_count * row_step, row_step, upper_count, halves[1]);
      for (size_t lane = 0; lane < kLaneCount; ++lane) {
        *mask++ = halves[0][lane] | uint64_t{halves[1][lane]} << kWordBits;
      }
    }
  }
  return masks;
}

// Bit i is set if values[i] is zero. There are at most kBlockDepth values.
HWY_INLINE uint64_t find_zero_columns(const float* values, size_t count) {
  uint64_t zero_bits = 0;
#pragma GCC unroll 8
  for (size_t column = 0; column < count; column += kLaneCount) {
    uint8_t bytes[sizeof(uint64_t)];
    hn::StoreMaskBits(kWords, find_zeros(values + column), bytes);
    std::conditional_t<(kLaneCount > 8), uint16_t, uint8_t> bits = 0;
    std::memcpy(&bits, bytes, sizeof(bits));
    zero_bits |= uint64_t{bits} << column;
  }
  return zero_bits;
}

std::span<const uint64_t> make_row_masks(const MatrixView rows) {
  const std::span masks = allocate_masks(rows.column_count, rows.row_count);
  for (size_t row = 0; row < rows.row_count; ++row) {
    for (size_t block = 0; block < rows.column_count; block += kBlockDepth) {
      const size_t column_count = std::min<size_t>(rows.column_count - block, kBlockDepth);
      const float* values = rows.get_row(row) + block;
      const uint64_t zero_bits = column_count == kBlockDepth ? find_zero_columns(values, kBlockDepth)
                                                             : find_zero_columns(values, column_count);
      masks[block / kBlockDepth * rows.row_count + row] =
          ~zero_bits & UINT64_MAX >> (kBlockDepth - column_count);
    }
  }
  return masks;
}

// Adds to row i of the sums of `group` its rows k in `masks`, times get_factors(i)[k * factor_step].
template <typename GetFactors>
HWY_NOINLINE void add_selected_rows(const Panel* group, std::span<const uint64_t> masks,
                                    uint32_t sum_row_count, size_t factor_step,
                                    const GetFactors get_factors) {
  constexpr size_t kVectorCount = kGroupPanelCount * kPanelVectorCount;
  const size_t value_stride = group->value_stride;
  for (size_t depth = 0; !masks.empty(); depth += kBlockDepth, masks = masks.subspan(sum_row_count)) {
    const float* blocks[kGroupPanelCount];
    HALOGRAPH_UNROLL
    for (size_t panel = 0; panel < kGroupPanelCount; ++panel) {
      blocks[panel] = group[panel].values + depth * value_stride;
    }
    for (uint32_t sum_row = 0; sum_row < sum_row_count; ++sum_row) {
      if (sum_row % 4 == 0) {
        get_prefetch_queue().prefetch_lines(kBlockDepth * kVectorCount);
      }
      uint64_t mask = masks[sum_row];
      if (mask == 0) {
        continue;
      }
      const float* factors = get_factors(sum_row) + depth * factor_step;
      FloatVector sums[kVectorCount];
      HALOGRAPH_UNROLL
      for (FloatVector& sum : sums) {
        sum = hn::Zero(kFloats);
      }
      do {
        const size_t row = hwy::Num0BitsBelowLS1Bit_Nonzero64(mask);
        const FloatVector factor = hn::Set(kFloats, factors[row * factor_step]);
        HALOGRAPH_UNROLL
        for (size_t vector = 0; vector < kVectorCount; ++vector) {
          const float* values = blocks[vector / kPanelVectorCount] + row * value_stride;
          sums[vector] = hn::MulAdd(
              factor, hn::LoadU(kFloats, values + vector % kPanelVectorCount * kLaneCount), sums[vector]);
        }
        mask &= mask - 1;
      } while (mask != 0);
      HALOGRAPH_UNROLL
      for (size_t panel = 0; panel < kGroupPanelCount; ++panel) {
        float* output = group[panel].sums + sum_row * group[panel].sum_stride;
        HALOGRAPH_UNROLL
        for (size_t part = 0; part < kPanelVectorCount; ++part, output += kLaneCount) {
          hn::StoreU(hn::Add(sums[panel * kPanelVectorCount + part], hn::LoadU(kFloats, output)), kFloats,
                     output);
        }
      }
    }
  }
}

}  // namespace

size_t get_group_width() { return kGroupWidth; }

void multiply_nonzero_columns(const PackedMatrix& left, std::span<const TransposedTerm> terms) {
  static thread_local std::vector<Panel> panels;
  panels.clear();
  for (const auto& [right, sums] : terms) {
    for (uint32_t column = 0; column + kPanelWidth <= right.column_count; column += kPanelWidth) {
      panels.push_back(get_panel(right, sums, column));
    }
  }
  size_t panel_count = panels.size() / kGroupPanelCount * kGroupPanelCount;
  const std::span masks = panel_count > 0 ? make_column_masks(left) : std::span<const uint64_t>();
  panel_count = has_enough_zeros(masks, size_t{left.depth} * left.column_count) ? panel_count : 0;
  for (size_t index = 0; index < panel_count; index += kGroupPanelCount) {
    add_selected_rows(&panels[index], masks, left.column_count, left.get_row_step(), [left](uint32_t column) {
      return reinterpret_cast<const float*>(left.words) + left.get_column_offset(column);
    });
  }
  // The remaining columns have a dense product.
  for (auto [right, sums] : terms) {
    const uint32_t column = std::min(panel_count, right.column_count / kPanelWidth) * kPanelWidth;
    panel_count -= column / kPanelWidth;
    if (column < right.column_count) {
      right.words += right.get_column_offset(column);
      right.column_count -= column;
      add_transposed_product(left, right, sums.get_columns(column, right.column_count));
    }
  }
}

void multiply_nonzero_rows(std::span<const ProductTerm> terms, const MatrixView& output,
                           const ProductOptions& options) {
  const MatrixView rows = terms.back().rows;
  const std::span masks = make_row_masks(rows);
  const bool skips_zeros = has_enough_zeros(masks, size_t{rows.row_count} * rows.column_count);
  multiply_rows(terms.first(terms.size() - (skips_zeros ? 1 : 0)), output, options);
  for (uint32_t column = 0; skips_zeros && column < output.column_count; column += kGroupWidth) {
    Panel group[kGroupPanelCount];
    for (size_t panel = 0; panel < kGroupPanelCount; ++panel) {
      group[panel] = get_panel(terms.back().weights->get_matrix(), output, column + panel * kPanelWidth);
    }
    add_selected_rows(group, masks, rows.row_count, 1, [rows](uint32_t row) { return rows.get_row(row); });
  }
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(get_group_width);
HWY_EXPORT(multiply_nonzero_columns);
HWY_EXPORT(multiply_nonzero_rows);

void add_transposed_products(const PackedMatrix& left, std::span<const TransposedTerm> terms) {
  for (const auto& [right, sums] : terms) {
    check_invariant(left.type == ElementType::kFloat32 && right.type == left.type && sums.type == left.type &&
                        left.depth == right.depth && right.get_row_step() == terms[0].right.get_row_step() &&
                        sums.row_count == left.column_count && sums.column_count == right.column_count,
                    "the operands of add_transposed_products are fp32 and have matching shapes");
  }
  HALOGRAPH_DISPATCH(multiply_nonzero_columns)(left, terms);
}

bool can_skip_zeros(uint32_t output_column_count) {
  return output_column_count % HALOGRAPH_DISPATCH(get_group_width)() == 0;
}

void multiply_rectified_rows(std::span<const ProductTerm> terms, const MatrixView& output,
                             const ProductOptions& options) {
  if (!can_skip_zeros(output.column_count)) {
    return multiply_rows(terms, output, options);
  }
  const auto& [rows, weights] = terms.back();
  const PackedMatrix& matrix = weights->get_matrix();
  check_invariant(rows.type == ElementType::kFloat32 && matrix.type == rows.type && !options.adds_input &&
                      rows.column_count == matrix.depth && rows.row_count == output.row_count &&
                      matrix.column_count == output.column_count,
                  "the operands of multiply_rectified_rows are fp32 and have matching shapes");
  HALOGRAPH_DISPATCH(multiply_nonzero_rows)(terms, output, options);
}

}  // namespace halograph
#endif
