// The edges of subgraphs in the layout of their aggregation kernel: sliced ELLPACK. Nearby rows are sorted by
// degree and summed four at a time, which gives the kernel independent sums and fewer unpredictable branches.
// Results are bit-identical with AVX2 and AVX-512.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "common/large_vector.h"
#include "common/parallel.h"
#include "kernels/row_output.h"
#include "kernels/sparse_matrix.h"
#include "kernels/strips.h"

namespace halograph {

// Some rows of a sparse matrix, whose entries are all within `columns`. Both count from their `begin`.
struct EdgeBlock {
  RowRange rows;
  RowRange columns;
};

class SlicedEdges {
 public:
  static constexpr uint32_t kSlotCount = 4;
  // Rows are sorted within windows of this size, so that the sources of a slice are close together.
  static constexpr uint32_t kWindowRowCount = 64;
  static constexpr uint32_t kMaxRowCount = UINT16_MAX;
  // The slots of a longer slice are parts of one row, whose partial sums have this many terms.
  static constexpr uint32_t kMaxSharedLength = 128;

  // Short columns are stored times this, if that fits. An address can then scale them to rows of 64 bytes.
  static constexpr uint32_t kColumnFactor = 8;

  // The codes of this many entries add up in 16 bits. Wider sums have kMaxSharedLength terms, and so 20 bits.
  static constexpr uint32_t kShortSumLength = INT16_MAX / kMaxInt16Code;
  // A mean is at most its largest source, so it has room for steps that are this many times finer.
  static constexpr float kMeanFactor = kShortSumLength;

  // Has `length` entries for each slot, interleaved. Shorter slots are padded with the row of zeros.
  struct Slice {
    // Short columns are padded further, for multiply_codes.
    size_t count_entries(bool has_short_columns) const {
      return (has_short_columns ? divide_rounding_up(length, kShortSumLength) * kShortSumLength : length) *
             kSlotCount;
    }

    uint32_t length : 30;
    uint32_t is_single_row : 1;  // whether the slots are parts of rows[0]
    uint32_t has_weights : 1;    // otherwise all are 1, and take no memory
    std::array<uint16_t, kSlotCount> rows;
    uint32_t new_column_count;  // of Entries::new_columns
  };

  // What the kernel reads. `Index` is uint16_t if all blocks have few columns, and otherwise uint32_t.
  template <typename Index>
  struct Entries {
    std::span<const Slice> slices;
    const Index* columns;
    const float* weights;
    // The columns that the preceding slices have not read lately, or none if the sources are in the cache.
    std::span<const uint32_t> new_columns;
    // Whether most columns are new. They are then not listed, and each entry prefetches a later one.
    bool is_scattered;
    const Index* columns_end;  // of all blocks
    bool has_column_factor;
  };

  SlicedEdges() = default;
  // With `has_cached_sources`, blocks have at most kMaxRowCount columns, and the kernel does not prefetch
  // them.
  SlicedEdges(const CsrMatrix& matrix, std::span<const EdgeBlock> blocks, bool has_cached_sources,
              ThreadPool& pool);

  // Passes the product of the block and `sources` to `output`. The sources have output.column_count columns,
  // and one row per column of the block. A row of zeros follows them.
  void multiply_block(size_t block_index, const float* sources, const RowOutput& output) const;

  // The sources that multiply_block will prefetch, in that order. It is empty after the last block.
  std::span<const uint32_t> list_new_sources(size_t block_index) const {
    return block_index + 1 < offsets_.size() && !has_cached_sources_
               ? get_entries(block_index, long_columns_).new_columns
               : std::span<const uint32_t>();
  }

  bool accepts_codes(size_t block_index, uint32_t column_count) const {
    return has_cached_sources_ && offsets_[block_index].weight == offsets_[block_index + 1].weight &&
           column_count % kCodeBlockWidth == 0;
  }
  // multiply_block for the sources codes * diag(steps). It needs accepts_codes, and codes of at most
  // kMaxInt16Code.
  void multiply_codes(size_t block_index, const int16_t* codes, const float* steps,
                      const RowOutput& output) const;
  // The same for sources without a negative code, where the sums times kMeanFactor are the output's codes. Of
  // the output's optional steps, it has only row_scales.
  void average_codes(size_t block_index, const int16_t* codes, const CodeOutput& output) const;
  // The same for sources of at most `max_code`, where the sums are the output's codes. Of the output's
  // optional steps, it has only the addend and the masks.
  void sum_gradient_codes(size_t block_index, const int16_t* codes, uint32_t max_code,
                          const CodeOutput& output) const;

 private:
  struct BlockOffsets {
    size_t slice = 0;
    size_t column = 0;
    size_t weight = 0;
    size_t new_column = 0;
    bool has_column_factor = false;
  };

  template <typename Index>
  Entries<Index> get_entries(size_t block_index, const LargeVector<Index>& columns) const {
    const BlockOffsets& begin = offsets_[block_index];
    const BlockOffsets& end = offsets_[block_index + 1];
    const size_t new_count = end.new_column - begin.new_column;
    const bool is_scattered = !has_cached_sources_ && new_count == 0;
    return {std::span(slices_).subspan(begin.slice, end.slice - begin.slice),
            columns.data() + begin.column,
            weights_.data() + begin.weight,
            std::span(new_columns_).subspan(begin.new_column, new_count),
            is_scattered,
            columns.data() + columns.size(),
            begin.has_column_factor};
  }

  template <typename Index>
  void fill_block(const CsrMatrix& matrix, const EdgeBlock& block, const BlockOffsets& offsets,
                  std::span<Slice> slices, LargeVector<Index>& columns);

  bool has_cached_sources_ = false;
  std::vector<BlockOffsets> offsets_;  // [block count + 1]
  uint32_t max_source_count_ = 0;      // of any block
  LargeVector<Slice> slices_;
  // One of the two is empty.
  LargeVector<uint16_t> short_columns_;
  LargeVector<uint32_t> long_columns_;
  LargeVector<float> weights_;
  LargeVector<uint32_t> new_columns_;  // A block has none here if most of its columns are new.
};

}  // namespace halograph
