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
// The number of slots whose sums fit in the registers.
constexpr uint32_t kActiveSlotCount = kHas32Registers ? 8 : 4;

// The sums of kVectorCount * kLaneCount consecutive columns of source rows.
template <typename Format, uint32_t kVectorCount>
struct ColumnSums {
  using Element = typename Format::Element;
  // Whether one load covers both vectors, which then hold the even and the odd columns.
  static constexpr bool kIsInterleaved = sizeof(Element) == 2 && kVectorCount == 2;

  FloatVector first;
  FloatVector second;

  // An implicit constructor would not be compiled for the target's instruction set.
  HWY_INLINE ColumnSums() : first(hn::Zero(kFloats)), second(hn::Zero(kFloats)) {}

  template <bool kIsWeighted>
  HWY_INLINE void add_row(const Element* address, const float* weight) {
    const auto add_values = [&](FloatVector values, FloatVector sum) {
      return kIsWeighted ? hn::MulAdd(values, hn::Set(kFloats, *weight), sum) : hn::Add(values, sum);
    };
    if constexpr (kIsInterleaved) {
      const WordVector pairs = load_words(address);
      first = add_values(get_even_values(pairs), first);
      second = add_values(get_odd_values(pairs), second);
    } else {
      first = add_values(Format::load_values(address), first);
      if constexpr (kVectorCount == 2) {
        second = add_values(Format::load_values(address + kLaneCount), second);
      }
    }
  }

  template <typename Output>
  HWY_INLINE void store_sums(float scale, typename Output::Element* address) const {
    FloatVector lower = hn::Mul(first, hn::Set(kFloats, scale));
    FloatVector upper = hn::Mul(second, hn::Set(kFloats, scale));
    if constexpr (kIsInterleaved) {
      interleave_lanes(lower, upper);
    }
    Output::store_values(lower, address);
    if constexpr (kVectorCount == 2) {
      Output::store_values(upper, address + kLaneCount);
    }
  }
};

template <typename Source, typename Output, bool kIsWeighted>
struct TileProduct {
  MatrixView source;
  const float* row_scales;
  MatrixView output;

  template <typename Sums>
  HWY_INLINE void store_row(const Sums& sums, uint32_t row, uint32_t column) const {
    sums.template store_sums<Output>(row_scales != nullptr ? row_scales[row] : 1.0F,
                                     output.get_row<typename Output::Element>(row) + column);
  }

  template <uint32_t kVectorCount>
  HWY_INLINE void multiply_slice(const Slice& slice, const SparseMatrix::TileEntries& tile,
                                 uint32_t column) const {
    const uint32_t* entries = tile.columns;
    const float* weights = tile.weights;
    const uint32_t* prefetch_row = tile.prefetch_rows.data();
    const uint32_t* prefetch_end = prefetch_row + tile.prefetch_rows.size();
    using Sums = ColumnSums<Source, kVectorCount>;
    const auto* first_row =
        reinterpret_cast<const char*>(source.get_row<typename Source::Element>(0) + column);
    const size_t stride_bytes = source.stride * sizeof(typename Source::Element);
    const size_t entry_count = size_t{slice.length} * kSlotCount;
    get_prefetch_queue().prefetch_lines<8>();
    Sums total;
    for (uint32_t first_slot = 0; first_slot < kSlotCount; first_slot += kActiveSlotCount) {
      Sums sums[kActiveSlotCount];
      for (size_t entry = first_slot; entry < entry_count; entry += kSlotCount) {
        __builtin_prefetch(entries + entry + 1024);
        if (prefetch_row < prefetch_end) {
          const uint32_t* end = std::min(prefetch_row + tile.prefetch_rate, prefetch_end);
          do {
            const char* address = first_row + *prefetch_row * stride_bytes;
            __builtin_prefetch(address);
            if constexpr (kVectorCount * kLaneCount * sizeof(typename Source::Element) > 64) {
              __builtin_prefetch(address + 64);
            }
          } while (++prefetch_row < end);
        }
        HALOGRAPH_UNROLL
        for (uint32_t slot = 0; slot < kActiveSlotCount; ++slot) {
          const char* address = first_row + entries[entry + slot] * stride_bytes;
          sums[slot].template add_row<kIsWeighted>(reinterpret_cast<const typename Source::Element*>(address),
                                                   kIsWeighted ? weights + entry + slot : nullptr);
        }
      }
      if (slice.is_single_row) [[unlikely]] {
        HALOGRAPH_UNROLL
        for (uint32_t slot = 0; slot < kActiveSlotCount; ++slot) {
          total.first = hn::Add(total.first, sums[slot].first);
          total.second = hn::Add(total.second, sums[slot].second);
        }
        store_row(total, slice.rows[0], column);
      } else {
        HALOGRAPH_UNROLL
        for (uint32_t slot = 0; slot < kActiveSlotCount; ++slot) {
          store_row(sums[slot], slice.rows[first_slot + slot], column);
        }
      }
    }
  }
};

template <typename Product>
HWY_NOINLINE void multiply_slices(Product product, SparseMatrix::TileEntries tile) {
  const uint32_t column_count = product.output.column_count;
  for (const Slice& slice : tile.slices) {
    uint32_t column = 0;
    for (; column + 2 * kLaneCount <= column_count; column += 2 * kLaneCount) {
      product.template multiply_slice<2>(slice, tile, column);
    }
    if (kLaneCount == kColumnAlignment && column < column_count) {
      product.template multiply_slice<1>(slice, tile, column);
    }
    const size_t entry_count = size_t{slice.length} * kSlotCount;
    tile.columns += entry_count;
    tile.prefetch_rows = tile.prefetch_rows.subspan(
        std::min<size_t>(size_t{slice.length} * tile.prefetch_rate, tile.prefetch_rows.size()));
    tile.weights += tile.weights != nullptr ? entry_count : 0;
  }
}

}  // namespace

void multiply_entries(const SparseMatrix::TileEntries& tile, const MatrixView& source,
                      const float* row_scales, const MatrixView& output) {
  visit_format(source.type, [&]<typename Source>(Source) {
    visit_format(output.type, [&]<typename Output>(Output) {
      if (tile.weights != nullptr) {
        multiply_slices(TileProduct<Source, Output, true>{source, row_scales, output}, tile);
      } else {
        multiply_slices(TileProduct<Source, Output, false>{source, row_scales, output}, tile);
      }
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
  HALOGRAPH_DISPATCH(multiply_entries)(get_tile_entries(tile_index, source_rows.get_stride_bytes()),
                                       source_rows, row_scales, output);
}

}  // namespace halograph
#endif
