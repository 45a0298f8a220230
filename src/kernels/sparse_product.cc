// SparseMatrix::multiply_tile, the neighbor aggregation kernel.
#include <bit>

#include "common/error.h"
#include "kernels/prefetch.h"
#include "kernels/sparse_matrix.h"

#ifndef HALOGRAPH_KERNELS_TILE_PRODUCT
#define HALOGRAPH_KERNELS_TILE_PRODUCT
namespace halograph {

struct TileProduct {
  SparseMatrix::TileEntries tile;
  MatrixView source;
  const float* row_scales = nullptr;
  uint64_t rounding_key = 0;
  MatrixView output;
};

}  // namespace halograph
#endif

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/sparse_product.cc"
#include <hwy/foreach_target.h>

#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

using Slice = SparseMatrix::Slice;

constexpr uint32_t kSlotCount = SparseMatrix::kSlotCount;
// The number of registers that hold sums.
constexpr uint32_t kSumCount = kHas32Registers ? 16 : 8;
// The pairs of vectors per row and pass. With AVX2, two pairs cover a cache line of bf16 values.
constexpr uint32_t kMaxPairCount = kLaneCount == 8 ? 2 : 1;
// The portable kernels have only RowShape::kAny, which shortens the compile time.
constexpr bool kSpecializesShapes = kLaneCount >= 8;
// Covers the latency of the level 2 cache, which has the entries that the preceding tile queued.
constexpr size_t kEntryPrefetchDistance = 256;

// Sums kCount * kLaneCount consecutive columns of source rows in fp32.
template <typename Format, bool kIsWeighted, uint32_t kCount>
struct FloatSums {
  using Element = typename Format::Element;
  static constexpr uint32_t kRegisterCount = 2;
  // Whether one load covers both vectors, which then hold the even and the odd columns.
  static constexpr bool kIsInterleaved = sizeof(Element) == 2 && kCount == 2;

  static HWY_INLINE Vectors<kCount> load_row(const char* address) {
    if constexpr (kIsInterleaved) {
      const WordVector pairs = load_words(address);
      return {{get_even_values(pairs), get_odd_values(pairs)}};
    } else {
      return load_vectors<Format, kCount>(reinterpret_cast<const Element*>(address));
    }
  }

  HWY_INLINE void start_sum(size_t /*row_count*/) {
    sums.parts[0] = sums.parts[kCount - 1] = hn::Zero(kFloats);
  }

  HWY_INLINE void add_row(const char* address, const float* weight) {
    if constexpr (kIsInterleaved && kIsNativeBfloat16<Format> && !kIsWeighted) {
      constexpr uint32_t kOne = 0x3f80;  // in bf16
      const WordVector pairs = load_words(address);
      sums.parts[0] = Format::add_products(pairs, hn::Set(kWords, kOne), sums.parts[0]);
      sums.parts[1] = Format::add_products(pairs, hn::Set(kWords, kOne << 16), sums.parts[1]);
    } else {
      const Vectors<kCount> values = load_row(address);
      HALOGRAPH_UNROLL
      for (uint32_t part = 0; part < kCount; ++part) {
        sums.parts[part] = kIsWeighted
                               ? hn::MulAdd(values.parts[part], hn::Set(kFloats, *weight), sums.parts[part])
                               : hn::Add(values.parts[part], sums.parts[part]);
      }
    }
  }

  HWY_INLINE Vectors<kCount> get_values() const {
    Vectors<kCount> values = sums;
    if constexpr (kIsInterleaved) {
      interleave_lanes(values.parts[0], values.parts[1]);
    }
    return values;
  }

  Vectors<kCount> sums;
};

#ifdef HALOGRAPH_X86
// The same for at most kMaxSharedLength unweighted rows of codes, in 16 bits.
template <typename Format, uint32_t kCount>
struct CodeSums {
  static constexpr uint32_t kRegisterCount = 1;
  static constexpr hn::CappedTag<int16_t, size_t{kCount} * kLaneCount> kSums{};

  HWY_INLINE void start_sum(size_t row_count) {
    sums = hn::Set(kSums, static_cast<int16_t>(-row_count * static_cast<size_t>(Format::kZeroCode)));
  }

  HWY_INLINE void add_row(const char* address, const float* /*weight*/) {
    const auto codes =
        hn::LoadU(hn::Rebind<uint8_t, decltype(kSums)>(), reinterpret_cast<const uint8_t*>(address));
    // With hn::Add, GCC copies every sum to another register in each iteration.
    asm("vpaddw %1, %0, %0" : "+v"(sums.raw) : "v"(hn::PromoteTo(kSums, codes).raw));
  }

  HWY_INLINE Vectors<kCount> get_values() const {
    const auto widen_sums = [&](auto half) HALOGRAPH_INLINE {
      return hn::ConvertTo(kFloats, hn::PromoteTo(kIntegers, half));
    };
    if constexpr (kCount == 1) {
      return {{widen_sums(sums)}};
    } else {
      constexpr hn::Half<decltype(kSums)> kHalf;
      return {{widen_sums(hn::LowerHalf(kHalf, sums)), widen_sums(hn::UpperHalf(kHalf, sums))}};
    }
  }

  hn::Vec<decltype(kSums)> sums;
};
#else
template <typename Format, uint32_t kCount>
using CodeSums = FloatSums<Format, false, kCount>;
#endif

template <typename Format, bool kIsWeighted, uint32_t kCount>
using ColumnSums = std::conditional_t<kIsQuantized<Format> && !kIsWeighted, CodeSums<Format, kCount>,
                                      FloatSums<Format, kIsWeighted, kCount>>;

// Spreads a tile's prefetch_rows over its slices, or over its entries if there is one row for each.
template <size_t kRowBytes, uint32_t kActiveSlotCount>
class SourcePrefetcher {
 public:
  HWY_INLINE SourcePrefetcher(const SparseMatrix::TileEntries& tile, const char* first_row,
                              size_t entry_bytes, bool is_enabled)
      : first_row_(first_row),
        entry_bytes_(entry_bytes),
        next_(tile.prefetch_rows.data()),
        end_(next_ + (is_enabled ? tile.prefetch_rows.size() : 0)),
        entries_end_(tile.prefetches_every_entry ? end_ : next_),
        burst_size_(tile.prefetches_every_entry
                        ? 0
                        : divide_rounding_up(tile.prefetch_rows.size() * kActiveSlotCount,
                                             tile.slices.size() * kSlotCount)) {}

  // Precedes each kActiveSlotCount slots of a slice.
  HWY_INLINE void start_slots() {
    for (size_t count = std::min<size_t>(burst_size_, end_ - next_); count > 0; --count) {
      prefetch_next_row();
    }
  }

  // Precedes each kActiveSlotCount entries.
  HWY_INLINE void start_entries() {
    if (next_ < entries_end_) {
      HALOGRAPH_UNROLL
      for (uint32_t slot = 0; slot < kActiveSlotCount; ++slot) {
        prefetch_next_row();
      }
    }
  }

 private:
  HWY_INLINE void prefetch_next_row() {
    const char* address = first_row_ + *next_++ * entry_bytes_;
    HALOGRAPH_UNROLL
    for (size_t offset = 0; offset < kRowBytes; offset += kCacheLineBytes) {
      __builtin_prefetch(address + offset);
    }
  }

  const char* first_row_;
  size_t entry_bytes_;
  const uint32_t* next_;
  const uint32_t* end_;
  const uint32_t* entries_end_;
  size_t burst_size_;
};

// What a kernel knows about the rows of its source and output.
enum class RowShape : uint8_t {
  kAny,
  kContinued,  // Another cache line follows its columns, which it prefetches into level 1.
  kWhole,      // Its columns are the stride.
};

// Computes kGroupCount groups of kCount * kLaneCount columns of one tile, from `column` on.
template <typename Source, typename Output, bool kIsWeighted, uint32_t kCount, uint32_t kGroupCount,
          RowShape kShape>
class ColumnProduct {
 public:
  static HWY_NOINLINE void multiply_columns(const TileProduct& operands, size_t column) {
    RowFactors factors;
    ColumnProduct product(operands, column, factors);
    for (const Slice& slice : operands.tile.slices) {
      get_prefetch_queue().prefetch_lines<kIsQuantized<Source> ? 4 : 8>();
      if (slice.is_single_row) [[unlikely]] {
        product.multiply_single_row(slice);
      } else {
        product.multiply_shared_slice(slice);
      }
      product.entries_ += size_t{slice.length} * kSlotCount;
      product.weights_ += kIsWeighted ? size_t{slice.length} * kSlotCount : 0;
    }
  }

 private:
  using Sums = ColumnSums<Source, kIsWeighted, kCount>;
  static constexpr uint32_t kActiveSlotCount =
      std::min(kSlotCount, kSumCount / (Sums::kRegisterCount * kGroupCount));
  static constexpr size_t kGroupWidth = size_t{kCount} * kLaneCount;
  static constexpr size_t kGroupBytes = kGroupWidth * sizeof(typename Source::Element);
  static constexpr size_t kRowBytes = kGroupCount * kGroupBytes;
  static constexpr bool kIsStochastic = std::is_same_v<Output, Int8Format>;
  // Whether the sums of shared slices become codes without a conversion to fp32.
  static constexpr bool kStaysInteger = Sums::kRegisterCount == 1 && kIsQuantized<Output> && kCount == 2;
  using SlotSums = Sums[kActiveSlotCount * kGroupCount];

  // By row, from sums to the output. With kStaysInteger, both halves of a word have it in 15 fractional bits.
  using RowFactors = uint32_t[SparseMatrix::kMaxTileRowCount];

  // Of one group of one row.
  struct Target {
    const uint32_t* factor;
    typename Output::Element* output;
  };

  HWY_INLINE ColumnProduct(const TileProduct& operands, size_t column, RowFactors& factors)
      : first_row_(
            reinterpret_cast<const char*>(operands.source.get_row<typename Source::Element>(0) + column)),
        entry_bytes_((kShape == RowShape::kWhole ? kRowBytes : operands.source.get_stride_bytes()) /
                     SparseMatrix::kEntriesPerColumn),
        entries_(operands.tile.columns),
        weights_(operands.tile.weights),
        factors_(factors),
        output_(operands.output.get_row<typename Output::Element>(0) + column),
        output_stride_(kShape == RowShape::kWhole ? kGroupCount * kGroupWidth : operands.output.stride),
        scale_(operands.source.scale / operands.output.scale),
        row_scales_(operands.row_scales),
        scale_ratio_(kIsStochastic ? static_cast<uint16_t>(operands.output.scale / operands.source.scale)
                                   : 0),
        scale_shift_(std::countr_zero(scale_ratio_)),
        // Columns that begin inside a cache line were prefetched with the preceding ones.
        prefetcher_(operands.tile, first_row_, entry_bytes_,
                    column * sizeof(typename Source::Element) % kCacheLineBytes == 0),
        rounding_(operands.rounding_key + column * RoundingOffsets::kGoldenRatioFraction) {
    // Gradients have one factor for all rows.
    const size_t row_count = kIsStochastic ? 1 : operands.output.row_count;
    for (size_t row = 0; row < row_count; row += kLaneCount) {
      FloatVector values = hn::Set(kFloats, scale_);
      if (row_scales_ != nullptr) {
        values = hn::Mul(values, load_first_values(row_scales_ + row, row_count - row));
      }
      WordVector words = get_bits(values);
      if constexpr (kStaysInteger) {
        // The sum has the fraction in its lowest bits.
        words = hn::ShiftLeft<16>(
            get_bits(hn::Add(hn::Min(values, hn::Set(kFloats, 1 - 0x1p-15F)), hn::Set(kFloats, 0x1p8F))));
        words = hn::Or(words, hn::ShiftRight<16>(words));
      }
      hn::StoreU(words, kWords, factors + row);
    }
  }

  // Lanes from `count` on are zero.
  static HWY_INLINE FloatVector load_first_values(const float* values, size_t count) {
    if (count >= kLaneCount) [[likely]] {
      return hn::LoadU(kFloats, values);
    }
    float padded[kLaneCount] = {};
    std::copy_n(values, count, padded);
    return hn::LoadU(kFloats, padded);
  }

  // Sums the entries from `begin` to `end` of the current slice's kActiveSlotCount slots from `first_slot`
  // on. Integer sums also include `kept_zero_count` times the source's zero code.
  HWY_INLINE void sum_entries(uint32_t first_slot, size_t begin, size_t end, size_t kept_zero_count,
                              SlotSums& sums) {
    prefetcher_.start_slots();
    HALOGRAPH_UNROLL
    for (Sums& group_sums : sums) {
      group_sums.start_sum(end - begin - kept_zero_count);
    }
    for (size_t entry = begin * kSlotCount + first_slot; entry < end * kSlotCount; entry += kSlotCount) {
      __builtin_prefetch(entries_ + entry + kEntryPrefetchDistance);
      prefetcher_.start_entries();
      HALOGRAPH_UNROLL
      for (uint32_t slot = 0; slot < kActiveSlotCount; ++slot) {
        const char* address = first_row_ + entries_[entry + slot] * entry_bytes_;
        HALOGRAPH_UNROLL
        for (size_t offset = 0; offset < (kShape == RowShape::kContinued ? kRowBytes : 0);
             offset += kCacheLineBytes) {
          __builtin_prefetch(address + std::max(kRowBytes, kCacheLineBytes) + offset);
        }
        HALOGRAPH_UNROLL
        for (uint32_t group = 0; group < kGroupCount; ++group) {
          sums[slot * kGroupCount + group].add_row(address + group * kGroupBytes,
                                                   kIsWeighted ? weights_ + entry + slot : nullptr);
        }
      }
    }
  }

  HWY_INLINE typename Output::Element* get_output(size_t row, size_t group) const {
    return output_ + row * output_stride_ + group * kGroupWidth;
  }

  HWY_INLINE void store_values(Vectors<kCount> values, FloatVector factor, typename Output::Element* output) {
    if constexpr (kIsStochastic) {
      values = rounding_.add_offsets(values, factor);
      store_codes<Rounding::kTowardZero>(values, values, {output, output});
    } else {
      HALOGRAPH_UNROLL
      for (FloatVector& part : values.parts) {
        part = hn::Mul(part, factor);
      }
      store_vectors<Output>(values, output);
    }
  }

  HWY_INLINE void store_sums(const Sums& first, const Sums& second, Target first_target,
                             Target second_target) {
#ifdef HALOGRAPH_X86
    if constexpr (kStaysInteger) {
      const auto round_sums = [&](ShortVector sums, Target target) HALOGRAPH_INLINE {
        if constexpr (kIsStochastic) {
          constexpr hn::RebindToUnsigned<decltype(kShorts)> kFractions;
          const auto offsets = hn::MulHigh(hn::BitCast(kFractions, rounding_.draw_fractions()),
                                           hn::Set(kFractions, scale_ratio_));
          return hn::ShiftRightSame(hn::Add(sums, hn::BitCast(kShorts, offsets)), scale_shift_);
        } else {
          return hn::MulFixedPoint15(sums, hn::BitCast(kShorts, broadcast_word(target.factor)));
        }
      };
      const ShortVector first_codes = round_sums(first.sums, first_target);
      return store_codes(first_codes, round_sums(second.sums, second_target),
                         {first_target.output, second_target.output});
    }
#endif
    store_values(first.get_values(), get_floats(broadcast_word(first_target.factor)), first_target.output);
    store_values(second.get_values(), get_floats(broadcast_word(second_target.factor)), second_target.output);
  }

  HWY_INLINE void multiply_shared_slice(const Slice& slice) {
    for (uint32_t first_slot = 0; first_slot < kSlotCount; first_slot += kActiveSlotCount) {
      SlotSums sums;
      sum_entries(first_slot, 0, slice.length, kStaysInteger ? scale_ratio_ : 0, sums);
      const auto get_target = [&](size_t index) HALOGRAPH_INLINE {
        const size_t row = slice.rows[first_slot + index / kGroupCount];
        return Target{factors_ + (kIsStochastic ? 0 : row), get_output(row, index % kGroupCount)};
      };
      HALOGRAPH_UNROLL
      for (size_t index = 0; index < size_t{kActiveSlotCount} * kGroupCount; index += 2) {
        store_sums(sums[index], sums[index + 1], get_target(index), get_target(index + 1));
      }
    }
  }

  HWY_INLINE void multiply_single_row(const Slice& slice) {
    Vectors<kCount> totals[kGroupCount];
    HALOGRAPH_UNROLL
    for (Vectors<kCount>& total : totals) {
      total.parts[0] = total.parts[kCount - 1] = hn::Zero(kFloats);
    }
    for (size_t begin = 0; begin < slice.length; begin += SparseMatrix::kMaxSharedLength) {
      const size_t end = std::min<size_t>(begin + SparseMatrix::kMaxSharedLength, slice.length);
      for (uint32_t first_slot = 0; first_slot < kSlotCount; first_slot += kActiveSlotCount) {
        SlotSums sums;
        sum_entries(first_slot, begin, end, 0, sums);
        HALOGRAPH_UNROLL
        for (uint32_t index = 0; index < kActiveSlotCount * kGroupCount * kCount; ++index) {
          FloatVector& part = totals[index / kCount % kGroupCount].parts[index % kCount];
          part = hn::Add(part, sums[index / kCount].get_values().parts[index % kCount]);
        }
      }
    }
    HALOGRAPH_UNROLL
    for (uint32_t group = 0; group < kGroupCount; ++group) {
      store_values(totals[group], hn::Set(kFloats, scale_ * (row_scales_ ? row_scales_[slice.rows[0]] : 1)),
                   get_output(slice.rows[0], group));
    }
  }

  const char* first_row_;
  size_t entry_bytes_;
  const uint32_t* entries_;  // of the current slice
  const float* weights_;
  const uint32_t* factors_;
  typename Output::Element* output_;
  size_t output_stride_;
  float scale_;
  const float* row_scales_;
  uint16_t scale_ratio_;
  int scale_shift_;
  SourcePrefetcher<kRowBytes, kActiveSlotCount> prefetcher_;
  RoundingOffsets rounding_;
};

template <typename Source, typename Output, bool kIsWeighted>
void multiply_typed_entries(const TileProduct& operands) {
  constexpr bool kHasCodeSums = ColumnSums<Source, kIsWeighted, 2>::kRegisterCount == 1;
  constexpr size_t kLineWidth = kCacheLineBytes / sizeof(typename Source::Element);
  const size_t column_count = operands.output.column_count;
  size_t column = 0;
  const auto multiply_groups = [&]<uint32_t kCount, uint32_t kGroupCount>() {
    constexpr size_t kWidth = size_t{kGroupCount} * kCount * kLaneCount;
    constexpr RowShape kShape = !kSpecializesShapes || kCount != 2 || kGroupCount != kMaxPairCount
                                    ? RowShape::kAny
                                : kHasCodeSums ? RowShape::kWhole
                                               : RowShape::kContinued;
    for (; column + kWidth <= column_count; column += kWidth) {
      const bool has_shape =
          kHasCodeSums ? operands.source.stride == kWidth && operands.output.stride == kWidth
                       : column % kLineWidth == 0 && column + std::max(kLineWidth, kWidth) < column_count;
      const auto multiply =
          has_shape
              ? ColumnProduct<Source, Output, kIsWeighted, kCount, kGroupCount, kShape>::multiply_columns
              : ColumnProduct<Source, Output, kIsWeighted, kCount, kGroupCount,
                              RowShape::kAny>::multiply_columns;
      multiply(operands, column);
    }
  };
  if constexpr (kHasCodeSums) {
    multiply_groups.template operator()<2, 8>();
    multiply_groups.template operator()<2, 2 * kMaxPairCount>();
  }
  multiply_groups.template operator()<2, kMaxPairCount>();
  // Covers the remaining multiple of kColumnAlignment.
  multiply_groups.template operator()<kLaneCount == kColumnAlignment ? 1 : 2, 1>();
}

}  // namespace

void multiply_entries(const TileProduct& operands) {
  visit_any_format(operands.source.type, [&]<typename Source>(Source) {
    const auto multiply_into = [&]<typename Output>(Output) {
      operands.tile.weights != nullptr ? multiply_typed_entries<Source, Output, true>(operands)
                                       : multiply_typed_entries<Source, Output, false>(operands);
    };
    if (operands.output.type == ElementType::kFloat32) {
      multiply_into(Float32Format());
    } else {
      multiply_into(std::conditional_t<std::is_same_v<Source, Bfloat16Format>, FastBfloat16Format, Source>());
    }
  });
  get_prefetch_queue().add_lines(operands.source.data, operands.tile.queued_rows,
                                 operands.source.get_stride_bytes() / SparseMatrix::kEntriesPerColumn);
  get_prefetch_queue().add_values(operands.tile.next_columns, 0, SIZE_MAX);
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(multiply_entries);

void SparseMatrix::multiply_tile(RowRange tile_rows, const Matrix& source, const float* row_scales,
                                 const MatrixView& output) const {
  check_invariant(output.type != ElementType::kInt8, "only multiply_gradient_tile writes kInt8 rows");
  const MatrixView& rows = source.get_view();
  HALOGRAPH_DISPATCH(multiply_entries)(
      {get_tile_entries(tile_rows, rows, output), rows, row_scales, 0, output});
}

void SparseMatrix::multiply_gradient_tile(RowRange tile_rows, const Matrix& source, uint64_t rounding_key,
                                          const MatrixView& output) const {
  const MatrixView& rows = source.get_view();
  HALOGRAPH_DISPATCH(multiply_entries)(
      {get_tile_entries(tile_rows, rows, output), rows, nullptr, rounding_key, output});
}

}  // namespace halograph
#endif
