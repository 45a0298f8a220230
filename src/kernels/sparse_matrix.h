// Sparse matrices in the layout of the aggregation kernel.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "common/ids.h"
#include "common/large_vector.h"
#include "common/parallel.h"
#include "kernels/matrix.h"

namespace halograph {

// Compressed sparse rows. Duplicate entries add up.
struct CsrMatrix {
  LargeVector<EdgeIndex> offsets = {0};  // [row_count + 1]
  LargeVector<uint32_t> columns;
  LargeVector<float> weights;  // as long as `columns`, or empty if every weight is 1

  uint32_t get_row_count() const { return offsets.size() - 1; }
  EdgeIndex get_degree(uint32_t row) const { return offsets[row + 1] - offsets[row]; }
};

// The entries of each row of the result are in ascending order.
CsrMatrix transpose_matrix(const CsrMatrix& matrix, uint32_t column_count, ThreadPool& pool);

CsrMatrix select_rows(const CsrMatrix& matrix, std::span<const uint32_t> rows);

// Sliced ELLPACK. The rows of each tile are sorted by degree and processed kSlotCount at a time, which gives
// the kernel independent sums and one unpredictable branch per slice instead of one per row.
class SparseMatrix {
 public:
  static constexpr uint32_t kSlotCount = 8;
  // Only a slice with is_single_row can be longer. Its partial sums have this many terms.
  static constexpr uint32_t kMaxSharedLength = 128;
  static constexpr uint32_t kMaxTileRowCount = 256;
  // A kernel prefetches the rows of TileEntries::prefetched_columns this many bytes of rows ahead.
  static constexpr size_t kPrefetchDistanceBytes = size_t{48} << 10;

  // Has `length` entries for each slot, interleaved. Shorter slots are padded with the zero row.
  struct Slice {
    uint32_t length = 0;
    // Whether the slots are parts of rows[0], because its degree is far from that of other rows.
    bool is_single_row = false;
    std::array<uint8_t, kSlotCount> rows = {};  // within the tile
  };

  struct TileEntries {
    std::span<const Slice> slices;
    const uint32_t* columns;
    const float* weights;  // null if every weight is 1
    // The entries whose source rows the kernel should prefetch itself because
    // prefetch_tile queues too few of them. It is usually empty.
    std::span<const uint32_t> prefetched_columns;
  };

  SparseMatrix() = default;
  // Holds `rows` of `matrix` as tiles of `tile_row_count` rows, at most 256. `column_count` is the row count
  // of every Matrix that it will multiply.
  SparseMatrix(const CsrMatrix& matrix, RowRange rows, uint32_t column_count, uint32_t tile_row_count,
               ThreadPool& pool);

  // Writes the product of one tile and `source` to `output`, both fp32. Row i is multiplied by row_scales[i]
  // unless that is null.
  void multiply_tile(RowRange tile_rows, const Matrix& source, const float* row_scales,
                     const MatrixView& output) const;

  // Queues what a product of that tile will read. It does nothing for rows outside the matrix.
  void prefetch_tile(RowRange tile_rows, const MatrixView& source) const;

  // For a kernel whose source rows have `row_bytes` bytes.
  TileEntries get_tile_entries(RowRange tile_rows, size_t row_bytes) const;

 private:
  struct TileOffsets {
    size_t slice = 0;
    EdgeIndex entry = 0;
    size_t uncached_column = 0;
    bool has_locality = false;
  };

  size_t get_tile_index(RowRange tile_rows) const {
    return (tile_rows.begin - rows_.begin) / tile_row_count_;
  }
  std::span<const uint32_t> get_uncached_columns(size_t tile_index) const;
  // Stores the count of each tile in the next entry of tile_offsets_.
  std::vector<uint32_t> find_uncached_columns(const CsrMatrix& matrix, size_t first_tile, size_t end_tile);
  void fill_tile(const CsrMatrix& matrix, size_t tile_index);

  RowRange rows_;
  uint32_t column_count_ = 0;
  uint32_t tile_row_count_ = 1;
  std::vector<TileOffsets> tile_offsets_;  // [tile_count + 1]
  LargeVector<Slice> slices_;
  LargeVector<uint32_t> columns_;
  LargeVector<float> weights_;
  // For each tile with has_locality, the columns that the preceding tiles did not read.
  LargeVector<uint32_t> uncached_columns_;
};

}  // namespace halograph
