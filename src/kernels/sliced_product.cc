// The aggregation kernels of SlicedEdges.
#include "kernels/sliced_edges.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/sliced_product.cc"
#include <hwy/foreach_target.h>

#include "kernels/code_rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

using Slice = SlicedEdges::Slice;
constexpr size_t kSlotCount = SlicedEdges::kSlotCount;
constexpr size_t kMaxSumCount = kHas32Registers ? 16 : 8;

// The entries of one slice, and the fp32 sources.
template <typename Index>
struct FloatOperands {
  static constexpr size_t kMinLineCount = 1;
  static constexpr size_t kMaxLineCount = kLaneCount > 1 ? 4 : 1;
  static constexpr bool kHasShortSums = false;

  // Sums the entries from `begin` to `end` of kCount slots, from `column` on.
  template <size_t kCount, size_t kPartCount>
  HWY_INLINE void sum_entries(size_t first_slot, RowRange range, size_t column,
                              FloatVector (&sums)[kCount][kPartCount]) const {
    const auto visit_entries = [&](const auto& add_source) HALOGRAPH_INLINE {
      const auto add_entries = [&]<bool kPrefetches>() HALOGRAPH_INLINE {
        for (size_t entry = range.begin * kSlotCount + first_slot; entry < range.end * kSlotCount;
             entry += kSlotCount) {
          visit_block<kCount, kPartCount>([&](size_t slot, size_t part) HALOGRAPH_INLINE {
            const size_t offset = column + part * kLaneCount;
            if (kPrefetches && part % kLineVectorCount == 0) {
              prefetch_line(sources + offset + upcoming_columns[entry + slot] * stride);
            }
            add_source(hn::LoadU(kFloats, sources + offset + columns[entry + slot] * stride), entry + slot,
                       sums[slot][part]);
          });
        }
      };
      std::is_same_v<Index, uint32_t>&& upcoming_columns != nullptr
          ? add_entries.template operator()<true>()
          : add_entries.template operator()<false>();
    };
    visit_block<kCount, kPartCount>([&](size_t slot, size_t part)
                                        HALOGRAPH_INLINE { sums[slot][part] = hn::Zero(kFloats); });
    if (weights == nullptr) {
      visit_entries([](FloatVector source, size_t /*entry*/, FloatVector& sum)
                        HALOGRAPH_INLINE { sum = hn::Add(sum, source); });
    } else {
      visit_entries([&](FloatVector source, size_t entry, FloatVector& sum) HALOGRAPH_INLINE {
        sum = hn::MulAdd(source, hn::Set(kFloats, weights[entry]), sum);
      });
    }
  }

  template <size_t kCount, size_t kPartCount, typename GetRow>
  HWY_INLINE void finish_sums(FloatVector (&sums)[kCount][kPartCount], const GetRow& get_row, size_t column,
                              const RowOutput& output) const {
    finish_block(sums, get_row, column, output);
  }

  const float* sources;
  const Index* columns = nullptr;
  const float* weights = nullptr;  // null if all are 1
  // Unless it is null, each entry prefetches the source of the same entry of these.
  const Index* upcoming_columns = nullptr;
  size_t stride = 0;  // of the sources, per unit of `columns`
};

#ifdef HALOGRAPH_X86

// With intrinsics, GCC copies each sum in every iteration.
HWY_INLINE void add_codes(const int16_t* codes, HalfVector& sums) {
  auto raw = sums.raw;
  asm("vpaddw %1, %0, %0" : "+v"(raw) : "m"(*reinterpret_cast<const int16_t(*)[kHalfCount]>(codes)));
  sums.raw = raw;
}

HWY_INLINE void add_integers(IntegerVector terms, IntegerVector& sums) {
  auto raw = sums.raw;
  asm("vpaddd %1, %0, %0" : "+v"(raw) : "v"(terms.raw));
  sums.raw = raw;
}

// Which sources and which steps of a CodeOutput an aggregation of codes has.
enum class CodeMode : uint8_t { kValues, kMeans, kGradients };

// The same for codes. It sums whole words, and their high halves alone. Each vector of codes so gives a
// vector of its even columns and then one of its odd columns.
template <CodeMode kMode>
struct CodeOperands {
  static constexpr size_t kMinLineCount = 2;
  static constexpr size_t kMaxLineCount = 2;
  static constexpr size_t kPartCount = 2 * kCodeBlockVectorCount;
  static constexpr bool kHasShortSums = kMode == CodeMode::kGradients;

  template <size_t kCount>
  HWY_INLINE void sum_entries(size_t first_slot, RowRange range, size_t column,
                              FloatVector (&sums)[kCount][kPartCount]) const {
    constexpr size_t kLength = SlicedEdges::kShortSumLength;
    constexpr bool kIsSigned = kMode != CodeMode::kMeans;
    // This keeps the low half of a signed sum positive.
    constexpr int32_t kOffset = kIsSigned ? 0x8000 : 0;
    const auto group_count = static_cast<int32_t>(divide_rounding_up(range.get_row_count(), kLength));
    IntegerVector totals[kCount][kPartCount];
    visit_block<kCount, kPartCount>([&](size_t slot, size_t part) HALOGRAPH_INLINE {
      totals[slot][part] = hn::Set(kIntegers, part % 2 == 0 ? -kOffset * group_count : 0);
    });
    const uint16_t* entries = columns + range.begin * kSlotCount + first_slot;
    const auto add_groups = [&]<size_t kTermCount>() HALOGRAPH_INLINE {
      visit_block<kCount, 1>([&](size_t slot, size_t /*part*/) HALOGRAPH_INLINE {
        HalfVector halves[kCodeBlockVectorCount];
        visit_block<kTermCount, kCodeBlockVectorCount>([&](size_t term, size_t part) HALOGRAPH_INLINE {
          const int16_t* source =
              sources + column + entries[term * kSlotCount + slot] * stride + part * kHalfCount;
          if (term == 0) {
            halves[part] = hn::Add(load_codes(source), get_halves(hn::Set(kWords, kOffset)));
          } else {
            add_codes(source, halves[part]);
          }
        });
        visit_block<1, kCodeBlockVectorCount>([&](size_t /*row*/, size_t part) HALOGRAPH_INLINE {
          const IntegerVector words = hn::BitCast(kIntegers, halves[part]);
          add_integers(words, totals[slot][2 * part]);
          add_integers(kIsSigned ? hn::ShiftRight<16>(words)
                                 : hn::BitCast(kIntegers, hn::ShiftRight<16>(hn::BitCast(kWords, words))),
                       totals[slot][2 * part + 1]);
        });
      });
      entries += kTermCount * kSlotCount;
    };
    // Without a sign, 16 bits hold twice as many terms.
    for (int32_t count = kIsSigned ? 0 : group_count / 2; count > 0; --count) {
      add_groups.template operator()<2 * kLength>();
    }
    for (int32_t count = kIsSigned ? group_count : group_count % 2; count > 0; --count) {
      add_groups.template operator()<kLength>();
    }
    visit_block<kCount, kPartCount>([&](size_t slot, size_t part) HALOGRAPH_INLINE {
      const IntegerVector high = totals[slot][part | 1];
      sums[slot][part] =
          hn::ConvertTo(kFloats, part % 2 == 0 ? hn::Sub(totals[slot][part], hn::ShiftLeft<16>(high)) : high);
    });
  }

  template <size_t kCount, typename GetRow>
  HWY_INLINE void finish_sums(FloatVector (&sums)[kCount][kPartCount], const GetRow& get_row, size_t column,
                              const RowOutput& output) const {
    visit_block<kCount, kCodeBlockVectorCount>([&](size_t slot, size_t part) HALOGRAPH_INLINE {
      const auto get_part = [&](size_t index) HALOGRAPH_INLINE {
        return hn::BitCast(kFloats, interleave_vectors(hn::BitCast(kHalves, sums[slot][2 * part + index])));
      };
      const FloatVector even = get_part(0);
      const FloatVector odd = get_part(1);
      const float* part_steps = steps + column + part * kHalfCount;
      sums[slot][2 * part] = hn::Mul(hn::InterleaveLower(kFloats, even, odd), hn::LoadU(kFloats, part_steps));
      sums[slot][2 * part + 1] =
          hn::Mul(hn::InterleaveUpper(kFloats, even, odd), hn::LoadU(kFloats, part_steps + kLaneCount));
    });
    finish_block(sums, get_row, column, output);
  }

  template <size_t kCount, typename GetRow>
  HWY_INLINE void finish_sums(FloatVector (&sums)[kCount][kPartCount], const GetRow& get_row, size_t column,
                              const CodeOutput& output) const {
    HWY_ALIGN static constexpr uint8_t kOrder[] = {0, 1, 8, 9, 2, 3, 10, 11, 4, 5, 12, 13, 6, 7, 14, 15};
    if constexpr (kMode == CodeMode::kMeans) {
      visit_block<kCount, kPartCount>([&](size_t slot, size_t part) HALOGRAPH_INLINE {
        const FloatVector scale = hn::Set(kFloats, output.row_scales[get_row(slot)]);
        sums[slot][part] =
            hn::Mul(sums[slot][part], hn::Mul(scale, hn::Set(kFloats, SlicedEdges::kMeanFactor)));
      });
    }
    HalfVector codes[kCount][kCodeBlockVectorCount];
    visit_block<kCount, kCodeBlockVectorCount>([&](size_t slot, size_t part) HALOGRAPH_INLINE {
      const HalfVector packed = pack_codes(sums[slot][2 * part], sums[slot][2 * part + 1]);
      codes[slot][part] = get_halves(shuffle_bytes(hn::BitCast(kWords, packed), kOrder));
    });
    store_codes(codes, get_row, column, output);
  }

  // For a slice of at most short_length entries.
  HWY_INLINE void sum_short_slice(const Slice& slice, size_t column, const CodeOutput& output) const {
    HalfVector sums[kSlotCount][kCodeBlockVectorCount];
    visit_block<kSlotCount, kCodeBlockVectorCount>([&](size_t slot, size_t part) HALOGRAPH_INLINE {
      sums[slot][part] = hn::Zero(kHalves);
      if (part == 0) {
        prefetch_line(output.addend + slice.rows[slot] * size_t{output.column_count} + column);
      }
    });
    const uint16_t* end = columns + size_t{slice.length} * kSlotCount;
    for (const uint16_t* entries = columns; entries < end; entries += 2 * kSlotCount) {
      visit_block<2 * kSlotCount, kCodeBlockVectorCount>([&](size_t index, size_t part) HALOGRAPH_INLINE {
        add_codes(sources + column + entries[index] * stride + part * kHalfCount,
                  sums[index % kSlotCount][part]);
      });
    }
    store_codes(sums, [&](size_t slot) HALOGRAPH_INLINE { return size_t{slice.rows[slot]}; }, column, output);
  }

  // Takes one row at a time through the steps of this mode, which leaves few addresses to keep.
  template <size_t kCount, typename GetRow>
  static HWY_INLINE void store_codes(const HalfVector (&codes)[kCount][kCodeBlockVectorCount],
                                     const GetRow& get_row, size_t column, const CodeOutput& output) {
    const size_t row_stride = output.column_count;
    hn::Vec<decltype(kUnsignedHalves)> magnitudes[kCodeBlockVectorCount];
    HalfVector addend_factors[kCodeBlockVectorCount];
    visit_block<1, kCodeBlockVectorCount>([&](size_t /*row*/, size_t part) HALOGRAPH_INLINE {
      magnitudes[part] = hn::LoadU(kUnsignedHalves, output.maxima + column + part * kHalfCount);
      addend_factors[part] = kMode == CodeMode::kGradients
                                 ? load_codes(output.addend_factors + column + part * kHalfCount)
                                 : hn::Zero(kHalves);
    });
    visit_block<kCount, 1>([&](size_t slot, size_t /*part*/) HALOGRAPH_INLINE {
      const size_t row = get_row(slot);
      const size_t addend_row = row < output.addend_row_count ? row : output.addend_row_count;
      int16_t* row_codes = output.codes + row * row_stride + column;
      visit_block<1, kCodeBlockVectorCount>([&](size_t /*row*/, size_t part) HALOGRAPH_INLINE {
        HalfVector result = codes[slot][part];
        if constexpr (kMode == CodeMode::kGradients) {
          const HalfVector addend =
              load_codes(output.addend + addend_row * row_stride + column + part * kHalfCount);
          const auto is_kept =
              load_code_mask(output.masks + row * (row_stride / kMaskColumnsPerByte) +
                             column / kMaskColumnsPerByte + part * kHalfCount / kMaskColumnsPerByte);
          result = hn::IfThenElseZero(
              is_kept, hn::SaturatedAdd(result, hn::MulFixedPoint15(addend, addend_factors[part])));
        }
        hn::StoreU(result, kHalves, row_codes + part * kHalfCount);
        result = kMode == CodeMode::kGradients ? hn::Abs(result) : result;
        magnitudes[part] = hn::Max(magnitudes[part], hn::BitCast(kUnsignedHalves, result));
      });
    });
    visit_block<1, kCodeBlockVectorCount>([&](size_t /*row*/, size_t part) HALOGRAPH_INLINE {
      hn::StoreU(magnitudes[part], kUnsignedHalves, output.maxima + column + part * kHalfCount);
    });
  }

  const int16_t* sources;
  const float* steps = nullptr;  // only for kValues
  uint32_t short_length =
      0;  // Up to this length, sums of kGradients have 16 bits and are the output's codes.
  const uint16_t* columns = nullptr;
  const float* weights = nullptr;  // unused
  size_t stride = 0;
};

#endif

template <size_t kLineCount, typename Operands, typename Output>
HWY_INLINE void sum_four_rows(const Slice& slice, const Operands& operands, size_t column,
                              const Output& output) {
  constexpr size_t kPartCount = kLineCount * kLineVectorCount;
  constexpr size_t kCount = std::clamp<size_t>(kMaxSumCount / kPartCount, 1, kSlotCount);
  if constexpr (Operands::kHasShortSums) {
    if (slice.length <= operands.short_length) {
      return operands.sum_short_slice(slice, column, output);
    }
  }
#pragma GCC unroll 1
  for (size_t first_slot = 0; first_slot < kSlotCount; first_slot += kCount) {
    FloatVector sums[kCount][kPartCount];
    operands.sum_entries(first_slot, {0, slice.length}, column, sums);
    size_t rows[kCount];
    visit_block<kCount, 1>([&](size_t slot, size_t /*part*/)
                               HALOGRAPH_INLINE { rows[slot] = slice.rows[first_slot + slot]; });
    operands.finish_sums(sums, [&](size_t slot) HALOGRAPH_INLINE { return rows[slot]; }, column, output);
  }
}

template <size_t kLineCount, typename Operands, typename Output>
HWY_NOINLINE void sum_single_row(const Slice& slice, Operands operands, size_t column, Output output) {
  constexpr size_t kPartCount = kLineCount * kLineVectorCount;
  FloatVector totals[1][kPartCount];
  visit_block<1, kPartCount>([&](size_t /*row*/, size_t part)
                                 HALOGRAPH_INLINE { totals[0][part] = hn::Zero(kFloats); });
  constexpr size_t kCount = std::clamp<size_t>(kMaxSumCount / kPartCount, 1, kSlotCount);
  for (size_t index = 0; index * SlicedEdges::kMaxSharedLength < slice.length; ++index) {
    for (size_t first_slot = 0; first_slot < kSlotCount; first_slot += kCount) {
      FloatVector sums[kCount][kPartCount];
      operands.sum_entries(first_slot, get_tile_rows({0, slice.length}, SlicedEdges::kMaxSharedLength, index),
                           column, sums);
      visit_block<kCount, kPartCount>([&](size_t slot, size_t part) HALOGRAPH_INLINE {
        totals[0][part] = hn::Add(totals[0][part], sums[slot][part]);
      });
    }
  }
  operands.finish_sums(
      totals, [&](size_t /*index*/) HALOGRAPH_INLINE { return size_t{slice.rows[0]}; }, column, output);
}

// Covers the columns from `column` on. Wide groups read more of each row at once, which avoids conflicts in
// the cache's sets.
template <size_t kLineCount, typename Operands, typename Output>
HWY_INLINE void sum_column_groups(const Slice& slice, const Operands& operands, size_t column,
                                  const Output& output) {
  for (; column + kLineCount * kColumnAlignment <= output.column_count;
       column += kLineCount * kColumnAlignment) {
    slice.is_single_row ? sum_single_row<kLineCount>(slice, operands, column, output)
                        : sum_four_rows<kLineCount>(slice, operands, column, output);
  }
  if constexpr (kLineCount > Operands::kMinLineCount) {
    sum_column_groups<kLineCount / 2>(slice, operands, column, output);
  }
}

// The lines of an array that the kernel will read after about a microsecond.
template <typename Value>
HWY_INLINE void prefetch_stream(const Value* values, size_t count) {
  constexpr size_t kDistanceBytes = 1536;
  for (size_t offset = 0; offset < count * sizeof(Value); offset += kCacheLineBytes) {
    prefetch_line(reinterpret_cast<const std::byte*>(values) + kDistanceBytes + offset);
  }
}

// Unless it is 0, kColumnCount is output.column_count, and short columns have their factor. For narrow rows,
// that constant saves a third of the instructions.
template <uint32_t kColumnCount, typename Index, typename Operands, typename Output>
HWY_NOINLINE void multiply_entries(SlicedEdges::Entries<Index> entries, Operands operands, Output output) {
  constexpr size_t kPrefetchDistanceBytes = 8192;
  constexpr size_t kLineCount = std::min<size_t>(
      kColumnCount != 0 ? kColumnCount / kColumnAlignment : SIZE_MAX, Operands::kMaxLineCount);
  const size_t stride = output.column_count = kColumnCount != 0 ? kColumnCount : output.column_count;
  const bool has_factor = std::is_same_v<Index, uint16_t> && (kColumnCount != 0 || entries.has_column_factor);
  operands.stride = has_factor ? stride / SlicedEdges::kColumnFactor : stride;
  operands.columns = entries.columns;
  const uint32_t* new_column = entries.new_columns.data();
  const size_t distance = divide_rounding_up(kPrefetchDistanceBytes, stride * sizeof(float));
  // The listed columns are prefetched a slice at a time, which needs more slack.
  size_t due_count = 2 * distance;
  // The slices read the rows of an addend in no order that the processor could follow.
  const size_t addend_count = output.addend != nullptr ? output.addend_row_count * stride : 0;
  size_t due_addend_count = SlicedEdges::kWindowRowCount * stride;
  size_t addend_index = 0;
  for (const Slice& slice : entries.slices) {
    const size_t entry_count = slice.count_entries(std::is_same_v<Index, uint16_t>);
    prefetch_stream(&slice, 1);
    // A constant count avoids an unpredictable branch. Longer slices have the time to wait.
    prefetch_stream(operands.columns,
                    std::is_same_v<Index, uint16_t> ? 3 * kCacheLineBytes / sizeof(Index) : entry_count);
    if constexpr (std::is_same_v<Output, RowOutput>) {
      due_addend_count = std::min(due_addend_count + kSlotCount * stride, addend_count);
      for (; addend_index < due_addend_count; addend_index += kColumnAlignment) {
        prefetch_line(output.addend + addend_index);
      }
    }
    if constexpr (std::is_same_v<Index, uint32_t>) {
      const bool has_upcoming_columns =
          entries.is_scattered &&
          entry_count + distance <= static_cast<size_t>(entries.columns_end - operands.columns);
      operands.upcoming_columns = has_upcoming_columns ? operands.columns + distance : nullptr;
      due_count = std::min<size_t>(due_count + slice.new_column_count,
                                   std::to_address(entries.new_columns.end()) - new_column);
      prefetch_stream(new_column, due_count);
      for (; due_count > 0; --due_count, ++new_column) {
        for (size_t column = 0; column < stride; column += kColumnAlignment) {
          prefetch_line(operands.sources + *new_column * stride + column);
        }
      }
    }
    operands.weights = nullptr;
    if (slice.has_weights) {
      prefetch_stream(entries.weights, entry_count);
      operands.weights = std::exchange(entries.weights, entries.weights + entry_count);
    }
    sum_column_groups<kLineCount>(slice, operands, 0, output);
    operands.columns += entry_count;
  }
}

// `kMinNarrowCount`, 32 and 64 are the frequent narrow widths of these operands.
template <uint32_t kMinNarrowCount, typename Index, typename Operands, typename Output>
void select_width(const SlicedEdges::Entries<Index>& entries, const Operands& operands,
                  const Output& output) {
  if constexpr (kLaneCount > 1) {
    if (std::is_same_v<Index, uint16_t> && !entries.has_column_factor) {
      return multiply_entries<0>(entries, operands, output);
    }
    if (output.column_count == kMinNarrowCount) {
      return multiply_entries<kMinNarrowCount>(entries, operands, output);
    }
    if (output.column_count == 2 * kColumnAlignment) {
      return multiply_entries<2 * kColumnAlignment>(entries, operands, output);
    }
    if (output.column_count == 4 * kColumnAlignment) {
      return multiply_entries<4 * kColumnAlignment>(entries, operands, output);
    }
  }
  multiply_entries<0>(entries, operands, output);
}

}  // namespace

void multiply_short_entries(const SlicedEdges::Entries<uint16_t>& entries, const float* sources,
                            const RowOutput& output) {
  select_width<2 * kColumnAlignment>(entries, FloatOperands<uint16_t>{sources}, output);
}

void multiply_long_entries(const SlicedEdges::Entries<uint32_t>& entries, const float* sources,
                           const RowOutput& output) {
  select_width<kColumnAlignment>(entries, FloatOperands<uint32_t>{sources}, output);
}

#ifdef HALOGRAPH_X86

void aggregate_to_values(const SlicedEdges::Entries<uint16_t>& entries, const int16_t* codes,
                         const float* steps, const RowOutput& output) {
  select_width<kCodeBlockWidth>(entries, CodeOperands<CodeMode::kValues>{codes, steps}, output);
}

void aggregate_to_means(const SlicedEdges::Entries<uint16_t>& entries, const int16_t* codes,
                        const CodeOutput& output) {
  select_width<kCodeBlockWidth>(entries, CodeOperands<CodeMode::kMeans>{codes}, output);
}

void aggregate_to_gradients(const SlicedEdges::Entries<uint16_t>& entries, const int16_t* codes,
                            uint32_t max_code, const CodeOutput& output) {
  select_width<kCodeBlockWidth>(
      entries, CodeOperands<CodeMode::kGradients>{codes, nullptr, INT16_MAX / std::max(max_code, 1U)},
      output);
}

#endif

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(multiply_short_entries);
HWY_EXPORT(multiply_long_entries);

void SlicedEdges::multiply_block(size_t block_index, const float* sources, const RowOutput& output) const {
  if (has_cached_sources_) {
    HALOGRAPH_DISPATCH(multiply_short_entries)(get_entries(block_index, short_columns_), sources, output);
  } else {
    // Few sources that are read many times stay in the cache.
    constexpr size_t kMaxCachedBytes = size_t{2} << 20;
    constexpr size_t kMinReadCount = 16;
    Entries<uint32_t> entries = get_entries(block_index, long_columns_);
    if (sizeof(float) * max_source_count_ * output.column_count <= kMaxCachedBytes &&
        long_columns_.size() >= kMinReadCount * max_source_count_) {
      entries.new_columns = {};
      entries.is_scattered = false;
    }
    HALOGRAPH_DISPATCH(multiply_long_entries)(entries, sources, output);
  }
}

void SlicedEdges::multiply_codes(size_t block_index, const int16_t* codes, const float* steps,
                                 const RowOutput& output) const {
  check_invariant(accepts_codes(block_index, output.column_count), "the edges accept codes of this width");
  HALOGRAPH_DISPATCH_STRIPS(aggregate_to_values)(get_entries(block_index, short_columns_), codes, steps,
                                                 output);
}

void SlicedEdges::average_codes(size_t block_index, const int16_t* codes, const CodeOutput& output) const {
  check_invariant(accepts_codes(block_index, output.column_count), "the edges accept codes of this width");
  HALOGRAPH_DISPATCH_STRIPS(aggregate_to_means)(get_entries(block_index, short_columns_), codes, output);
}

void SlicedEdges::sum_gradient_codes(size_t block_index, const int16_t* codes, uint32_t max_code,
                                     const CodeOutput& output) const {
  check_invariant(accepts_codes(block_index, output.column_count), "the edges accept codes of this width");
  HALOGRAPH_DISPATCH_STRIPS(aggregate_to_gradients)(get_entries(block_index, short_columns_), codes, max_code,
                                                    output);
}

}  // namespace halograph
#endif
