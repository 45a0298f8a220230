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
// The pairs of vectors per row and pass.
constexpr uint32_t kMaxPairCount = kLaneCount == 8 ? 2 : 1;
// The portable kernels have only RowShape::kAny, which shortens the compile time.
constexpr bool kSpecializesShapes = kLaneCount >= 8;
// Covers the latency of the level 2 cache, which has the entries that the preceding tile queued.
constexpr size_t kEntryPrefetchDistance = 256;

// Sums kCount * kLaneCount consecutive columns of source rows.
template <bool kIsWeighted, uint32_t kCount>
struct ColumnSums {
  HWY_INLINE void start_sum() { sums.parts[0] = sums.parts[kCount - 1] = hn::Zero(kFloats); }

  HWY_INLINE void add_row(const char* address, const float* weight) {
    const Vectors<kCount> values =
        load_vectors<Float32Format, kCount>(reinterpret_cast<const float*>(address));
    HALOGRAPH_UNROLL
    for (uint32_t part = 0; part < kCount; ++part) {
      sums.parts[part] = kIsWeighted
                             ? hn::MulAdd(values.parts[part], hn::Set(kFloats, *weight), sums.parts[part])
                             : hn::Add(values.parts[part], sums.parts[part]);
    }
  }

  Vectors<kCount> sums;
};

// Spreads a tile's prefetch_rows over its slices, or over its entries if there is one row for each.
template <size_t kRowBytes, uint32_t kActiveSlotCount>
class SourcePrefetcher {
 public:
  HWY_INLINE SourcePrefetcher(const SparseMatrix::TileEntries& tile, const char* first_row,
                              size_t stride_bytes, bool is_enabled)
      : first_row_(first_row),
        stride_bytes_(stride_bytes),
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
    const char* address = first_row_ + *next_++ * stride_bytes_;
    HALOGRAPH_UNROLL
    for (size_t offset = 0; offset < kRowBytes; offset += kCacheLineBytes) {
      __builtin_prefetch(address + offset);
    }
  }

  const char* first_row_;
  size_t stride_bytes_;
  const uint32_t* next_;
  const uint32_t* end_;
  const uint32_t* entries_end_;
  size_t burst_size_;
};

// What a kernel knows about the rows of its source and output.
enum class RowShape : uint8_t {
  kAny,
  kContinued,  // Another cache line follows its columns, which it prefetches into level 1.
};

// Computes kGroupCount groups of kCount * kLaneCount columns of one tile, from `column` on.
template <bool kIsWeighted, uint32_t kCount, uint32_t kGroupCount, RowShape kShape>
class ColumnProduct {
 public:
  static HWY_NOINLINE void multiply_columns(const TileProduct& operands, size_t column) {
    ColumnProduct product(operands, column);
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
  }

 private:
  using Sums = ColumnSums<kIsWeighted, kCount>;
  static constexpr uint32_t kActiveSlotCount = std::min(kSlotCount, kSumCount / (2 * kGroupCount));
  static constexpr size_t kGroupWidth = size_t{kCount} * kLaneCount;
  static constexpr size_t kGroupBytes = kGroupWidth * sizeof(float);
  static constexpr size_t kRowBytes = kGroupCount * kGroupBytes;
  using SlotSums = Sums[kActiveSlotCount * kGroupCount];

  HWY_INLINE ColumnProduct(const TileProduct& operands, size_t column)
      : first_row_(reinterpret_cast<const char*>(operands.source.get_row(0) + column)),
        stride_bytes_(operands.source.get_stride_bytes()),
        entries_(operands.tile.columns),
        weights_(operands.tile.weights),
        output_(operands.output.get_row(0) + column),
        output_stride_(operands.output.stride),
        row_scales_(operands.row_scales),
        // Columns that begin inside a cache line were prefetched with the preceding ones.
        prefetcher_(operands.tile, first_row_, stride_bytes_, column * sizeof(float) % kCacheLineBytes == 0) {
  }

  // Sums the entries from `begin` to `end` of the current slice's kActiveSlotCount slots from `first_slot`
  // on.
  HWY_INLINE void sum_entries(uint32_t first_slot, size_t begin, size_t end, SlotSums& sums) {
    prefetcher_.start_slots();
    HALOGRAPH_UNROLL
    for (Sums& group_sums : sums) {
      group_sums.start_sum();
    }
    for (size_t entry = begin * kSlotCount + first_slot; entry < end * kSlotCount; entry += kSlotCount) {
      __builtin_prefetch(entries_ + entry + kEntryPrefetchDistance);
      prefetcher_.start_entries();
      HALOGRAPH_UNROLL
      for (uint32_t slot = 0; slot < kActiveSlotCount; ++slot) {
        const char* address = first_row_ + entries_[entry + slot] * stride_bytes_;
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

  HWY_INLINE void store_sums(Vectors<kCount> values, size_t row, size_t group) const {
    const FloatVector factor = hn::Set(kFloats, row_scales_ != nullptr ? row_scales_[row] : 1);
    HALOGRAPH_UNROLL
    for (FloatVector& part : values.parts) {
      part = hn::Mul(part, factor);
    }
    store_vectors<Float32Format>(values, output_ + row * output_stride_ + group * kGroupWidth);
  }

  HWY_INLINE void multiply_shared_slice(const Slice& slice) {
    for (uint32_t first_slot = 0; first_slot < kSlotCount; first_slot += kActiveSlotCount) {
      SlotSums sums;
      sum_entries(first_slot, 0, slice.length, sums);
      HALOGRAPH_UNROLL
      for (size_t index = 0; index < size_t{kActiveSlotCount} * kGroupCount; ++index) {
        store_sums(sums[index].sums, slice.rows[first_slot + index / kGroupCount], index % kGroupCount);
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
          part = hn::Add(part, sums[index / kCount].sums.parts[index % kCount]);
        }
      }
    }
    HALOGRAPH_UNROLL
    for (uint32_t group = 0; group < kGroupCount; ++group) {
      store_sums(totals[group], slice.rows[0], group);
    }
  }

  const char* first_row_;
  size_t stride_bytes_;
  const uint32_t* entries_;  // of the current slice
  const float* weights_;
  float* output_;
  size_t output_stride_;
  const float* row_scales_;
  SourcePrefetcher<kRowBytes, kActiveSlotCount> prefetcher_;
};

template <bool kIsWeighted>
void multiply_column_groups(const TileProduct& operands) {
  constexpr size_t kLineWidth = kCacheLineBytes / sizeof(float);
  const size_t column_count = operands.output.column_count;
  size_t column = 0;
  const auto multiply_groups = [&]<uint32_t kCount, uint32_t kGroupCount>() {
    constexpr size_t kWidth = size_t{kGroupCount} * kCount * kLaneCount;
    constexpr RowShape kShape = !kSpecializesShapes || kCount != 2 || kGroupCount != kMaxPairCount
                                    ? RowShape::kAny
                                    : RowShape::kContinued;
    for (; column + kWidth <= column_count; column += kWidth) {
      const bool has_shape = column % kLineWidth == 0 && column + std::max(kLineWidth, kWidth) < column_count;
      const auto multiply =
          has_shape ? ColumnProduct<kIsWeighted, kCount, kGroupCount, kShape>::multiply_columns
                    : ColumnProduct<kIsWeighted, kCount, kGroupCount, RowShape::kAny>::multiply_columns;
      multiply(operands, column);
    }
  };
  multiply_groups.template operator()<2, kMaxPairCount>();
  // Covers the remaining multiple of kColumnAlignment.
  multiply_groups.template operator()<kLaneCount == kColumnAlignment ? 1 : 2, 1>();
}

}  // namespace

void multiply_entries(const TileProduct& operands) {
  operands.tile.weights != nullptr ? multiply_column_groups<true>(operands)
                                   : multiply_column_groups<false>(operands);
  get_prefetch_queue().add_lines(operands.source.data, operands.tile.queued_rows,
                                 operands.source.get_stride_bytes());
  get_prefetch_queue().add_values(operands.tile.next_columns, 0, SIZE_MAX);
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(multiply_entries);

void SparseMatrix::multiply_tile(RowRange tile_rows, const Matrix& source, const float* row_scales,
                                 const MatrixView& output) const {
  const MatrixView& rows = source.get_view();
  HALOGRAPH_DISPATCH(multiply_entries)({get_tile_entries(tile_rows, rows, output), rows, row_scales, output});
}

}  // namespace halograph
#endif
