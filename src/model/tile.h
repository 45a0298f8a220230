// The unit of work of a layer: a few rows that stay in the processor's cache.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "common/error.h"
#include "common/ids.h"
#include "kernels/gemm.h"
#include "kernels/matrix.h"
#include "kernels/prefetch.h"
#include "kernels/rows.h"

namespace halograph {

// Functions take a Tile by value, so the scratch memory that they allocate from it is free again when they
// return.
class Tile {
 public:
  Tile(RowRange rows, RowRange next_rows, uint32_t chunk_index, std::span<std::byte> scratch)
      : rows_(rows), next_rows_(next_rows), chunk_index_(chunk_index), scratch_(scratch) {}

  RowRange get_rows() const { return rows_; }
  // The tile that this thread runs next, which is empty after the last one of a chunk.
  RowRange get_next_rows() const { return next_rows_; }
  uint32_t get_row_count() const { return rows_.get_row_count(); }
  // The tiles of one chunk run in order on one thread, so sums per chunk are deterministic.
  uint32_t get_chunk_index() const { return chunk_index_; }

  // Queues the rows of `matrix` that the following tile will use.
  void prefetch_next_rows(const Matrix& matrix) const {
    if (next_rows_.end <= matrix.get_view().row_count) {
      get_prefetch_queue().add_rows(matrix.get_rows(next_rows_));
    }
  }

  // The same for an array with one value per row.
  template <typename Values>
  void prefetch_next_values(const Values& values) const {
    get_prefetch_queue().add_values(std::span(values), next_rows_.begin, next_rows_.get_row_count());
  }

  // Uninitialized and aligned to a cache line.
  template <typename Value>
  std::span<Value> allocate_values(size_t count) {
    const size_t byte_count = divide_rounding_up(count * sizeof(Value), kCacheLineBytes) * kCacheLineBytes;
    check_invariant(byte_count <= scratch_.size(), "a tile's allocations fit in its scratch memory");
    auto* values = reinterpret_cast<Value*>(scratch_.data());
    scratch_ = scratch_.subspan(byte_count);
    return {values, count};
  }

  // Uninitialized, with one row for each row of the tile. Pads `width`.
  MatrixView allocate_rows(ElementType type, uint32_t width) {
    const uint32_t column_count = pad_column_count(width);
    const size_t byte_count = size_t{get_row_count()} * column_count * get_element_size(type);
    return {allocate_values<std::byte>(byte_count).data(), type, get_row_count(), column_count, column_count};
  }

  // pack_rows into scratch memory.
  PackedMatrix pack_operand(const MatrixView& rows) {
    return pack_rows(
        rows, allocate_values<uint32_t>(get_packed_word_count(rows.type, rows.row_count, rows.column_count)));
  }

 private:
  RowRange rows_;
  RowRange next_rows_;
  uint32_t chunk_index_;
  std::span<std::byte> scratch_;
};

}  // namespace halograph
