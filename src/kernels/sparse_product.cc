// SparseMatrix::multiply_tile, the neighbor aggregation kernel.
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
constexpr size_t kEntryPrefetchDistance = 1024;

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
  // Returns the largest magnitude of a kInt8 output.
  static HWY_NOINLINE float multiply_columns(const TileProduct& operands, size_t column) {
    RowFactors factors;
    ColumnProduct product(operands, column, factors);
    for (const Slice& slice : operands.tile.slices) {
      get_prefetch_queue().prefetch_lines<8>();
      if (slice.is_single_row) [[unlikely]] {
        product.multiply_single_row(slice);
      } else {
        product.multiply_shared_slice(slice);
      }
      product.entries_ += size_t{slice.length} * kSlotCount;
      product.weights_ += kIsWeighted ? size_t{slice.length} * kSlotCount : 0;
    }
    return kIsStochastic ? product.writer_.get_max_distance(get_zero_code(ElementType::kInt8)) : 0;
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

  // By row, from sums to the output.
  struct RowFactors {
    float values[SparseMatrix::kMaxTileRowCount];
    // With kStaysInteger, in 15 fractional bits, in both halves of a word.
    uint32_t fractions[kStaysInteger ? SparseMatrix::kMaxTileRowCount : 1];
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
        scale_ratio_(kIsStochastic ? static_cast<int16_t>(operands.output.scale / operands.source.scale) : 0),
        // Columns that begin inside a cache line were prefetched with the preceding ones.
        prefetcher_(operands.tile, first_row_, entry_bytes_,
                    column * sizeof(typename Source::Element) % kCacheLineBytes == 0),
        rounding_(operands.rounding_key + column * RoundingOffsets::kGoldenRatioFraction) {
    const float scale = operands.source.scale / operands.output.scale;
    const size_t row_count = operands.output.row_count;
    for (size_t row = 0; row < row_count; row += kLaneCount) {
      FloatVector values = hn::Set(kFloats, scale);
      if (operands.row_scales != nullptr) {
        values = hn::Mul(values, load_first_values(operands.row_scales + row, row_count - row));
      }
      hn::StoreU(values, kFloats, factors.values + row);
      if constexpr (kStaysInteger) {
        const auto fractions = hn::Min(hn::NearestInt(hn::Mul(values, hn::Set(kFloats, 0x1p15F))),
                                       hn::Set(kIntegers, INT16_MAX));
        hn::StoreU(hn::BitCast(kWords, hn::Or(fractions, hn::ShiftLeft<16>(fractions))), kWords,
                   factors.fractions + row);
      }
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
  // on.
  HWY_INLINE void sum_entries(uint32_t first_slot, size_t begin, size_t end, SlotSums& sums) {
    prefetcher_.start_slots();
    HALOGRAPH_UNROLL
    for (Sums& group_sums : sums) {
      group_sums.start_sum(end - begin);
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

  HWY_INLINE void store_values(Vectors<kCount> values, size_t row, size_t group) {
    const FloatVector factor = hn::Set(kFloats, factors_.values[row]);
    if constexpr (kIsStochastic) {
      writer_.store_values<Rounding::kTowardZero>(rounding_.add_offsets(values, factor),
                                                  get_output(row, group));
    } else {
      HALOGRAPH_UNROLL
      for (FloatVector& part : values.parts) {
        part = hn::Mul(part, factor);
      }
      store_vectors<Output>(values, get_output(row, group));
    }
  }

  HWY_INLINE void store_sums(const Sums& sums, size_t row, size_t group) {
#ifdef HALOGRAPH_X86
    if constexpr (kStaysInteger) {
      CodeWriter::Codes values = sums.sums;
      if constexpr (kIsStochastic) {
        // The multiplication below adds half of the ratio before it divides by it.
        constexpr hn::RebindToUnsigned<decltype(CodeWriter::kCodes)> kFractions;
        const auto offsets = hn::MulHigh(hn::BitCast(kFractions, rounding_.draw_fractions()),
                                         hn::Set(kFractions, scale_ratio_));
        const auto zero_code =
            hn::Set(kFractions, get_zero_code(ElementType::kInt8) * scale_ratio_ - scale_ratio_ / 2);
        values = hn::Add(values, hn::BitCast(CodeWriter::kCodes, hn::Add(offsets, zero_code)));
      }
      const auto factor = hn::BitCast(CodeWriter::kCodes, broadcast_word(factors_.fractions + row));
      return writer_.store_codes(hn::MulFixedPoint15(values, factor), get_output(row, group));
    }
#endif
    store_values(sums.get_values(), row, group);
  }

  HWY_INLINE void multiply_shared_slice(const Slice& slice) {
    for (uint32_t first_slot = 0; first_slot < kSlotCount; first_slot += kActiveSlotCount) {
      SlotSums sums;
      sum_entries(first_slot, 0, slice.length, sums);
      HALOGRAPH_UNROLL
      for (uint32_t slot = 0; slot < kActiveSlotCount; ++slot) {
        const size_t row = slice.rows[first_slot + slot];
        HALOGRAPH_UNROLL
        for (uint32_t group = 0; group < kGroupCount; ++group) {
          store_sums(sums[slot * kGroupCount + group], row, group);
        }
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
        sum_entries(first_slot, begin, end, sums);
        HALOGRAPH_UNROLL
        for (uint32_t index = 0; index < kActiveSlotCount * kGroupCount * kCount; ++index) {
          FloatVector& part = totals[index / kCount % kGroupCount].parts[index % kCount];
          part = hn::Add(part, sums[index / kCount].get_values().parts[index % kCount]);
        }
      }
    }
    HALOGRAPH_UNROLL
    for (uint32_t group = 0; group < kGroupCount; ++group) {
      store_values(totals[group], slice.rows[0], group);
    }
  }

  const char* first_row_;
  size_t entry_bytes_;
  const uint32_t* entries_;  // of the current slice
  const float* weights_;
  const RowFactors& factors_;
  typename Output::Element* output_;
  size_t output_stride_;
  int16_t scale_ratio_;
  SourcePrefetcher<kRowBytes, kActiveSlotCount> prefetcher_;
  RoundingOffsets rounding_;
  CodeWriter writer_;
};

template <typename Source, typename Output, bool kIsWeighted>
float multiply_typed_entries(const TileProduct& operands) {
  constexpr bool kHasCodeSums = ColumnSums<Source, kIsWeighted, 2>::kRegisterCount == 1;
  constexpr size_t kLineWidth = kCacheLineBytes / sizeof(typename Source::Element);
  const size_t column_count = operands.output.column_count;
  size_t column = 0;
  float max_magnitude = 0;
  const auto multiply_groups = [&]<uint32_t kCount, uint32_t kGroupCount>() {
    constexpr size_t kWidth = size_t{kGroupCount} * kCount * kLaneCount;
    constexpr RowShape kShape = kCount != 2 || kGroupCount != kMaxPairCount ? RowShape::kAny
                                : kHasCodeSums                              ? RowShape::kWhole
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
      max_magnitude = std::max(max_magnitude, multiply(operands, column));
    }
  };
  if constexpr (kHasCodeSums) {
    multiply_groups.template operator()<2, 8>();
    multiply_groups.template operator()<2, 2 * kMaxPairCount>();
  }
  multiply_groups.template operator()<2, kMaxPairCount>();
  // Covers the remaining multiple of kColumnAlignment.
  multiply_groups.template operator()<kLaneCount == kColumnAlignment ? 1 : 2, 1>();
  return max_magnitude;
}

}  // namespace

float multiply_entries(const TileProduct& operands) {
  float max_magnitude = 0;
  visit_any_format(operands.source.type, [&]<typename Source>(Source) {
    const auto multiply_into = [&]<typename Output>(Output) {
      max_magnitude = operands.tile.weights != nullptr
                          ? multiply_typed_entries<Source, Output, true>(operands)
                          : multiply_typed_entries<Source, Output, false>(operands);
    };
    if (operands.output.type == ElementType::kFloat32) {
      multiply_into(Float32Format());
    } else {
      multiply_into(std::conditional_t<std::is_same_v<Source, Bfloat16Format>, FastBfloat16Format, Source>());
    }
  });
  return max_magnitude;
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

float SparseMatrix::multiply_gradient_tile(RowRange tile_rows, const Matrix& source, uint64_t rounding_key,
                                           const MatrixView& output) const {
  const MatrixView& rows = source.get_view();
  return HALOGRAPH_DISPATCH(multiply_entries)(
      {get_tile_entries(tile_rows, rows, output), rows, nullptr, rounding_key, output});
}

}  // namespace halograph
#endif
