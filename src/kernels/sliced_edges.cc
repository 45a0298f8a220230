#include "kernels/sliced_edges.h"

#include <algorithm>

#include "common/error.h"

namespace halograph {
namespace {

using Slice = SlicedEdges::Slice;
constexpr uint32_t kSlotCount = SlicedEdges::kSlotCount;
constexpr uint32_t kWindowRowCount = SlicedEdges::kWindowRowCount;

struct RowKey {
  auto operator<=>(const RowKey&) const = default;

  bool has_weights;
  uint32_t degree;
  uint16_t row;
};

RowKey make_row_key(const CsrMatrix& matrix, const EdgeBlock& block, uint32_t row) {
  const EdgeIndex degree = matrix.get_degree(row);
  check_invariant(degree <= UINT32_MAX, "a row has fewer than 2^32 entries");
  const bool has_weights = !matrix.weights.empty() &&
                           std::ranges::any_of(std::span(matrix.weights).subspan(matrix.offsets[row], degree),
                                               [](float weight) { return weight != 1; });
  return {has_weights, static_cast<uint32_t>(degree), static_cast<uint16_t>(row - block.rows.begin)};
}

// `keys` are sorted. A row is alone if it would pad the others by more than the cost of another slice.
void append_slices(std::span<const RowKey> keys, std::vector<Slice>& slices) {
  constexpr uint64_t kMaxPaddingCount = 32;
  while (!keys.empty()) {
    const std::span candidates = keys.last(std::min<size_t>(keys.size(), kSlotCount));
    Slice slice{};
    uint64_t entry_count = 0;
    uint64_t max_degree = 0;
    for (size_t slot = 0; slot < candidates.size(); ++slot) {
      slice.rows[slot] = candidates[slot].row;
      entry_count += candidates[slot].degree;
      max_degree = std::max<uint64_t>(max_degree, candidates[slot].degree);
    }
    slice.has_weights = keys.back().has_weights;
    slice.is_single_row = candidates.size() < kSlotCount || max_degree > SlicedEdges::kMaxSharedLength ||
                          max_degree * kSlotCount - entry_count > kMaxPaddingCount;
    slice.length = slice.is_single_row ? divide_rounding_up(keys.back().degree, kSlotCount) : max_degree;
    if (slice.is_single_row) {
      slice.rows.fill(keys.back().row);
    }
    slices.push_back(slice);
    keys = keys.first(keys.size() - (slice.is_single_row ? 1 : kSlotCount));
  }
}

std::vector<Slice> list_slices(const CsrMatrix& matrix, const EdgeBlock& block) {
  std::vector<Slice> slices;
  std::vector<RowKey> keys;
  for (uint32_t begin = block.rows.begin; begin < block.rows.end; begin += kWindowRowCount) {
    keys.clear();
    for (uint32_t row = begin; row < std::min(begin + kWindowRowCount, block.rows.end); ++row) {
      keys.push_back(make_row_key(matrix, block, row));
    }
    std::ranges::sort(keys);
    append_slices(keys, slices);
  }
  return slices;
}

// Simulates a small direct-mapped cache of the source rows.
std::vector<uint32_t> list_new_columns(const uint32_t* columns, std::span<Slice> slices) {
  constexpr size_t kCachedRowCount = 1024;
  std::vector<uint32_t> cached_columns(kCachedRowCount, UINT32_MAX);
  std::vector<uint32_t> new_columns;
  for (Slice& slice : slices) {
    for (const uint32_t* end = columns + slice.count_entries(/*has_short_columns=*/false); columns < end;
         ++columns) {
      if (std::exchange(cached_columns[*columns % kCachedRowCount], *columns) != *columns) {
        new_columns.push_back(*columns);
        ++slice.new_column_count;
      }
    }
  }
  return new_columns;
}

}  // namespace

template <typename Index>
void SlicedEdges::fill_block(const CsrMatrix& matrix, const EdgeBlock& block, const BlockOffsets& offsets,
                             std::span<Slice> slices, LargeVector<Index>& columns) {
  Index* slice_columns = columns.data() + offsets.column;
  float* slice_weights = weights_.data() + offsets.weight;
  for (const Slice& slice : slices) {
    const size_t entry_count = slice.count_entries(has_cached_sources_);
    std::fill_n(slice_columns, entry_count, block.columns.get_row_count());
    std::fill_n(slice_weights, slice.has_weights ? entry_count : 0, 0);
    const size_t step = slice.is_single_row ? 1 : kSlotCount;
    for (size_t slot = 0; slot < step; ++slot) {
      const uint32_t row = block.rows.begin + slice.rows[slot];
      const EdgeIndex begin = matrix.offsets[row];
      const EdgeIndex degree = matrix.get_degree(row);
      for (size_t index = 0; index < degree; ++index) {
        slice_columns[slot + index * step] = matrix.columns[begin + index] - block.columns.begin;
      }
      for (size_t index = 0; slice.has_weights && index < degree; ++index) {
        slice_weights[slot + index * step] = matrix.weights[begin + index];
      }
    }
    slice_columns += entry_count;
    slice_weights += slice.has_weights ? entry_count : 0;
  }
}

SlicedEdges::SlicedEdges(const CsrMatrix& matrix, std::span<const EdgeBlock> blocks, bool has_cached_sources,
                         ThreadPool& pool)
    : has_cached_sources_(has_cached_sources), offsets_(blocks.size() + 1) {
  std::vector<std::vector<Slice>> slices(blocks.size());
  pool.run_tasks(blocks.size(), [&](size_t index, int /*thread_index*/) {
    check_invariant(blocks[index].rows.get_row_count() <= kMaxRowCount &&
                        (!has_cached_sources || blocks[index].columns.get_row_count() <= kMaxRowCount),
                    "the indices within a block have 16 bits");
    slices[index] = list_slices(matrix, blocks[index]);
  });
  for (size_t index = 0; index < blocks.size(); ++index) {
    BlockOffsets& end = offsets_[index + 1] = offsets_[index];
    end.slice += slices[index].size();
    for (const Slice& slice : slices[index]) {
      end.column += slice.count_entries(has_cached_sources);
      end.weight += slice.has_weights ? slice.count_entries(has_cached_sources) : 0;
    }
  }
  slices_.resize(offsets_.back().slice);
  has_cached_sources ? short_columns_.resize(offsets_.back().column)
                     : long_columns_.resize(offsets_.back().column);
  weights_.resize(offsets_.back().weight);
  std::vector<std::vector<uint32_t>> new_columns(blocks.size());
  pool.run_tasks(blocks.size(), [&](size_t index, int /*thread_index*/) {
    if (has_cached_sources) {
      fill_block(matrix, blocks[index], offsets_[index], slices[index], short_columns_);
    } else {
      fill_block(matrix, blocks[index], offsets_[index], slices[index], long_columns_);
      new_columns[index] = list_new_columns(long_columns_.data() + offsets_[index].column, slices[index]);
    }
    std::ranges::copy(std::exchange(slices[index], {}), slices_.data() + offsets_[index].slice);
  });
  for (size_t index = 0; index < blocks.size(); ++index) {
    offsets_[index + 1].new_column = offsets_[index].new_column + new_columns[index].size();
  }
  new_columns_.resize(offsets_.back().new_column);
  pool.run_tasks(blocks.size(), [&](size_t index, int /*thread_index*/) {
    std::ranges::copy(new_columns[index], new_columns_.data() + offsets_[index].new_column);
  });
}

}  // namespace halograph
