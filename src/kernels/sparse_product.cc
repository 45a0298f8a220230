// SparseMatrix::multiply_tile, the neighbor aggregation kernel.
#include "common/error.h"
#include "kernels/prefetch.h"
#include "kernels/sparse_matrix.h"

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

// Sums kCount * kLaneCount consecutive columns of source rows.
template <typename Format, uint32_t kCount>
struct ColumnSums {
  using Element = typename Format::Element;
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

  template <bool kIsWeighted>
  static HWY_INLINE void add_row(const char* address, const float* weight, Vectors<kCount>& sums) {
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

  template <typename Output>
  static HWY_INLINE void store_row(Vectors<kCount> sums, float scale, typename Output::Element* address) {
    HALOGRAPH_UNROLL
    for (uint32_t part = 0; part < kCount; ++part) {
      sums.parts[part] = hn::Mul(sums.parts[part], hn::Set(kFloats, scale));
    }
    if constexpr (kIsInterleaved) {
      interleave_lanes(sums.parts[0], sums.parts[1]);
    }
    store_vectors<Output>(sums, address);
  }
};

template <uint32_t kCount, size_t kArraySize>
HWY_INLINE void set_to_zero(Vectors<kCount> (&sums)[kArraySize]) {
  HALOGRAPH_UNROLL
  for (uint32_t index = 0; index < kArraySize * kCount; ++index) {
    sums[index / kCount].parts[index % kCount] = hn::Zero(kFloats);
  }
}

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
      __builtin_prefetch(address + offset, 0, kLevel2Locality);
    }
  }

  const char* first_row_;
  size_t stride_bytes_;
  const uint32_t* next_;
  const uint32_t* end_;
  const uint32_t* entries_end_;
  size_t burst_size_;
};

// Computes kGroupCount groups of kCount * kLaneCount columns of one tile, from `column` on. With
// kPrefetchNextLine it also loads the level 1 cache for the following columns.
template <typename Source, typename Output, bool kIsWeighted, uint32_t kCount, uint32_t kGroupCount,
          bool kPrefetchNextLine>
HWY_NOINLINE void multiply_columns(const SparseMatrix::TileEntries& tile, MatrixView source,
                                   const float* row_scales, MatrixView output, size_t column) {
  using Sums = ColumnSums<Source, kCount>;
  constexpr uint32_t kActiveSlotCount = kSumCount / (2 * kGroupCount);
  constexpr size_t kGroupWidth = size_t{kCount} * kLaneCount;
  constexpr size_t kGroupBytes = kGroupWidth * sizeof(typename Source::Element);
  constexpr size_t kRowBytes = kGroupCount * kGroupBytes;
  const auto* first_row = reinterpret_cast<const char*>(source.get_row<typename Source::Element>(0) + column);
  const size_t stride_bytes = source.stride * sizeof(typename Source::Element);
  const uint32_t* entries = tile.columns;
  const float* weights = tile.weights;
  // Columns that begin inside a cache line were prefetched with the preceding ones.
  SourcePrefetcher<kRowBytes, kActiveSlotCount> prefetcher(
      tile, first_row, stride_bytes, column * sizeof(typename Source::Element) % kCacheLineBytes == 0);
  const auto store_row = [&](const Vectors<kCount>* sums, size_t row) HALOGRAPH_INLINE {
    const float scale = row_scales != nullptr ? row_scales[row] : 1.0F;
    HALOGRAPH_UNROLL
    for (uint32_t group = 0; group < kGroupCount; ++group) {
      Sums::template store_row<Output>(
          sums[group], scale, output.get_row<typename Output::Element>(row) + column + group * kGroupWidth);
    }
  };
  for (const Slice& slice : tile.slices) {
    get_prefetch_queue().prefetch_lines<8>();
    const size_t entry_count = size_t{slice.length} * kSlotCount;
    Vectors<kCount> total[kGroupCount];
    set_to_zero(total);
    for (uint32_t first_slot = 0; first_slot < kSlotCount; first_slot += kActiveSlotCount) {
      prefetcher.start_slots();
      Vectors<kCount> sums[kActiveSlotCount * kGroupCount];
      set_to_zero(sums);
      for (size_t entry = first_slot; entry < entry_count; entry += kSlotCount) {
        __builtin_prefetch(entries + entry + kEntryPrefetchDistance);
        prefetcher.start_entries();
        HALOGRAPH_UNROLL
        for (uint32_t slot = 0; slot < kActiveSlotCount; ++slot) {
          const char* address = first_row + entries[entry + slot] * stride_bytes;
          if constexpr (kPrefetchNextLine) {
            HALOGRAPH_UNROLL
            for (size_t offset = 0; offset < kRowBytes; offset += kCacheLineBytes) {
              __builtin_prefetch(address + std::max(kRowBytes, kCacheLineBytes) + offset);
            }
          }
          HALOGRAPH_UNROLL
          for (uint32_t group = 0; group < kGroupCount; ++group) {
            Sums::template add_row<kIsWeighted>(address + group * kGroupBytes,
                                                kIsWeighted ? weights + entry + slot : nullptr,
                                                sums[slot * kGroupCount + group]);
          }
        }
      }
      if (slice.is_single_row) [[unlikely]] {
        HALOGRAPH_UNROLL
        for (uint32_t index = 0; index < kActiveSlotCount * kGroupCount * kCount; ++index) {
          FloatVector& part = total[index / kCount % kGroupCount].parts[index % kCount];
          part = hn::Add(part, sums[index / kCount].parts[index % kCount]);
        }
        store_row(total, slice.rows[0]);
      } else {
        HALOGRAPH_UNROLL
        for (uint32_t slot = 0; slot < kActiveSlotCount; ++slot) {
          store_row(&sums[slot * kGroupCount], slice.rows[first_slot + slot]);
        }
      }
    }
    entries += entry_count;
    weights += kIsWeighted ? entry_count : 0;
  }
}

}  // namespace

void multiply_entries(const SparseMatrix::TileEntries& tile, const MatrixView& source,
                      const float* row_scales, const MatrixView& output) {
  visit_format(source.type, [&]<typename Source>(Source) {
    visit_format<FastBfloat16Format>(output.type, [&]<typename Output>(Output) {
      size_t column = 0;
      const auto multiply_groups = [&]<uint32_t kCount, uint32_t kGroupCount>() {
        constexpr size_t kWidth = size_t{kGroupCount} * kCount * kLaneCount;
        constexpr size_t kLineWidth = kCacheLineBytes / sizeof(typename Source::Element);
        constexpr bool kIsWidest = kCount == 2 && kGroupCount == kMaxPairCount;
        for (; column + kWidth <= output.column_count; column += kWidth) {
          const bool has_next_line =
              column % kLineWidth == 0 && column + std::max(kLineWidth, kWidth) < output.column_count;
          const auto multiply =
              tile.weights != nullptr
                  ? (has_next_line ? multiply_columns<Source, Output, true, kCount, kGroupCount, kIsWidest>
                                   : multiply_columns<Source, Output, true, kCount, kGroupCount, false>)
                  : (has_next_line ? multiply_columns<Source, Output, false, kCount, kGroupCount, kIsWidest>
                                   : multiply_columns<Source, Output, false, kCount, kGroupCount, false>);
          multiply(tile, source, row_scales, output, column);
        }
      };
      multiply_groups.template operator()<2, kMaxPairCount>();
      // Covers the remaining multiple of kColumnAlignment.
      multiply_groups.template operator()<kLaneCount == kColumnAlignment ? 1 : 2, 1>();
    });
  });
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(multiply_entries);

void SparseMatrix::multiply_tile(RowRange tile_rows, const Matrix& source, const float* row_scales,
                                 const MatrixView& output) const {
  const size_t tile_index = (tile_rows.begin - rows_.begin) / tile_row_count_;
  const RowRange expected_rows = get_tile_rows(rows_, tile_row_count_, tile_index);
  const MatrixView& source_rows = source.get_view();
  check_invariant(tile_index + 1 < tile_offsets_.size() && tile_rows.begin == expected_rows.begin &&
                      output.row_count == expected_rows.get_row_count() &&
                      source_rows.row_count == column_count_ &&
                      source_rows.column_count == output.column_count,
                  "the operands of multiply_tile match a tile of the sparse matrix");
  HALOGRAPH_DISPATCH(multiply_entries)(get_tile_entries(tile_index), source_rows, row_scales, output);
}

}  // namespace halograph
#endif
