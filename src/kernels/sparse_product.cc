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
// Covers the latency of the level 2 cache, which has the entries that an earlier tile queued.
constexpr size_t kEntryPrefetchDistance = 256;

// Computes kVectorCount * kLaneCount columns of one tile, from `column` on.
template <bool kIsWeighted, uint32_t kVectorCount>
class ColumnProduct {
 public:
  static HWY_NOINLINE void multiply_columns(const TileProduct& operands, size_t column) {
    ColumnProduct product(operands, column);
    for (const Slice& slice : operands.tile.slices) {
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
  static constexpr uint32_t kActiveSlotCount = std::min(kSlotCount, kSumCount / kVectorCount);
  static constexpr uint32_t kActiveSumCount = kActiveSlotCount * kVectorCount;
  using SlotSums = FloatVector[kActiveSumCount];

  HWY_INLINE ColumnProduct(const TileProduct& operands, size_t column)
      : first_row_(reinterpret_cast<const char*>(operands.source.get_row(0) + column)),
        stride_bytes_(operands.source.get_stride_bytes()),
        entries_(operands.tile.columns),
        weights_(operands.tile.weights),
        prefetched_end_(std::to_address(operands.tile.prefetched_columns.end())),
        output_(operands.output.get_row(0) + column),
        output_stride_(operands.output.stride),
        row_scales_(operands.row_scales) {}

  HWY_INLINE const float* get_source_row(uint32_t row) const {
    return reinterpret_cast<const float*>(first_row_ + row * stride_bytes_);
  }

  HWY_INLINE void prefetch_sources(const uint32_t* entries) const {
    entries += SparseMatrix::kPrefetchDistanceBytes / (sizeof(float) * kVectorCount * kLaneCount);
    if (entries < prefetched_end_) [[unlikely]] {
      HALOGRAPH_UNROLL
      for (uint32_t slot = 0; slot < kActiveSlotCount; ++slot) {
        HALOGRAPH_UNROLL
        for (uint32_t column = 0; column < kVectorCount * kLaneCount;
             column += kCacheLineBytes / sizeof(float)) {
          __builtin_prefetch(get_source_row(entries[slot]) + column);
        }
      }
    }
  }

  HWY_INLINE FloatVector add_entry(size_t entry, size_t column, FloatVector sum) const {
    const FloatVector values = hn::LoadU(kFloats, get_source_row(entries_[entry]) + column);
    return kIsWeighted ? hn::MulAdd(values, hn::Set(kFloats, weights_[entry]), sum) : hn::Add(values, sum);
  }

  // Sums the entries from `begin` to `end` of the current slice's kActiveSlotCount slots from `first_slot`
  // on.
  HWY_INLINE void sum_entries(uint32_t first_slot, size_t begin, size_t end, SlotSums& sums) const {
    HALOGRAPH_UNROLL
    for (FloatVector& sum : sums) {
      sum = hn::Zero(kFloats);
    }
    for (size_t entry = begin * kSlotCount + first_slot; entry < end * kSlotCount; entry += kSlotCount) {
      __builtin_prefetch(entries_ + entry + kEntryPrefetchDistance);
      prefetch_sources(entries_ + entry);
      HALOGRAPH_UNROLL
      for (uint32_t index = 0; index < kActiveSumCount; ++index) {
        sums[index] = add_entry(entry + index / kVectorCount, index % kVectorCount * kLaneCount, sums[index]);
      }
    }
  }

  static HWY_INLINE void prefetch_queued_lines(size_t slice_length) {
    get_prefetch_queue().prefetch_lines((slice_length + 2) * kSlotCount * kVectorCount);
  }

  HWY_INLINE void store_sums(const FloatVector* sums, size_t row) const {
    const FloatVector factor = hn::Set(kFloats, row_scales_ != nullptr ? row_scales_[row] : 1);
    HALOGRAPH_UNROLL
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      hn::StoreU(hn::Mul(sums[vector], factor), kFloats,
                 output_ + row * output_stride_ + vector * kLaneCount);
    }
  }

  HWY_INLINE void multiply_shared_slice(const Slice& slice) const {
    prefetch_queued_lines(slice.length);
    for (uint32_t first_slot = 0; first_slot < kSlotCount; first_slot += kActiveSlotCount) {
      SlotSums sums;
      sum_entries(first_slot, 0, slice.length, sums);
      HALOGRAPH_UNROLL
      for (size_t slot = 0; slot < kActiveSlotCount; ++slot) {
        store_sums(sums + slot * kVectorCount, slice.rows[first_slot + slot]);
      }
    }
  }

  HWY_INLINE void multiply_single_row(const Slice& slice) const {
    FloatVector totals[kVectorCount];
    HALOGRAPH_UNROLL
    for (FloatVector& total : totals) {
      total = hn::Zero(kFloats);
    }
    for (size_t begin = 0; begin < slice.length; begin += SparseMatrix::kMaxSharedLength) {
      const size_t end = std::min<size_t>(begin + SparseMatrix::kMaxSharedLength, slice.length);
      prefetch_queued_lines(end - begin);
      for (uint32_t first_slot = 0; first_slot < kSlotCount; first_slot += kActiveSlotCount) {
        SlotSums sums;
        sum_entries(first_slot, begin, end, sums);
        HALOGRAPH_UNROLL
        for (uint32_t index = 0; index < kActiveSumCount; ++index) {
          totals[index % kVectorCount] = hn::Add(totals[index % kVectorCount], sums[index]);
        }
      }
    }
    store_sums(totals, slice.rows[0]);
  }

  const char* first_row_;
  size_t stride_bytes_;
  const uint32_t* entries_;  // of the current slice
  const float* weights_;
  const uint32_t* prefetched_end_;
  float* output_;
  size_t output_stride_;
  const float* row_scales_;
};

// Covers the columns from `column` on. Wide groups read whole rows, which avoids conflicts in the cache's
// sets.
template <bool kIsWeighted, uint32_t kVectorCount = kSumCount>
void multiply_column_groups(const TileProduct& operands, size_t column) {
  constexpr size_t kWidth = size_t{kVectorCount} * kLaneCount;
  for (; column + kWidth <= operands.output.column_count; column += kWidth) {
    ColumnProduct<kIsWeighted, kVectorCount>::multiply_columns(operands, column);
  }
  if constexpr (kWidth > kColumnAlignment) {
    multiply_column_groups<kIsWeighted, kVectorCount / 2>(operands, column);
  }
}

}  // namespace

void multiply_entries(const TileProduct& operands) {
  operands.tile.weights != nullptr ? multiply_column_groups<true>(operands, 0)
                                   : multiply_column_groups<false>(operands, 0);
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(multiply_entries);

void SparseMatrix::multiply_tile(RowRange tile_rows, const Matrix& source, const float* row_scales,
                                 const MatrixView& output) const {
  const MatrixView& rows = source.get_view();
  check_invariant(output.row_count == tile_rows.get_row_count() && rows.row_count == column_count_ &&
                      rows.type == ElementType::kFloat32 && output.type == ElementType::kFloat32 &&
                      rows.column_count == output.column_count,
                  "the operands of multiply_tile match a tile of the sparse matrix");
  HALOGRAPH_DISPATCH(multiply_entries)(
      {get_tile_entries(tile_rows, rows.get_stride_bytes()), rows, row_scales, output});
}

}  // namespace halograph
#endif
