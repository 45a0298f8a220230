#include "kernels/sliced_edges.h"

#include <algorithm>
#include <memory>
#include <numeric>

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

bool has_row_weights(const CsrMatrix& matrix, uint32_t row) {
  bool has_weights = false;
  for (EdgeIndex entry = matrix.offsets[row], end = matrix.offsets[row + 1]; entry < end; ++entry) {
    has_weights |= matrix.weights[entry] != 1;
  }
  return has_weights;
}

// A counting sort, whose last bucket of each kind takes all higher degrees.
std::span<RowKey> sort_window(const CsrMatrix& matrix, RowRange window, uint32_t first_row,
                              std::array<RowKey, kWindowRowCount>& sorted_keys) {
  constexpr uint32_t kBucketsPerKind = 48;
  std::array<RowKey, kWindowRowCount> keys;
  std::array<uint8_t, 2 * kBucketsPerKind + 1> positions{};
  const auto get_bucket = [](const RowKey& key) {
    return std::min(key.degree, kBucketsPerKind - 1) + (key.has_weights ? kBucketsPerKind : 0);
  };
  const std::span used_keys = std::span(keys).first(window.get_row_count());
  for (uint32_t row = window.begin; RowKey & key : used_keys) {
    const EdgeIndex degree = matrix.get_degree(row);
    check_invariant(degree <= UINT32_MAX, "a row has fewer than 2^32 entries");
    key = {!matrix.weights.empty() && has_row_weights(matrix, row), static_cast<uint32_t>(degree),
           static_cast<uint16_t>(row - first_row)};
    ++positions[get_bucket(key) + 1];
    ++row;
  }
  std::partial_sum(positions.begin(), positions.end(), positions.begin());
  for (const RowKey& key : used_keys) {
    sorted_keys[positions[get_bucket(key)]++] = key;
  }
  for (const uint32_t bucket : {kBucketsPerKind - 1, 2 * kBucketsPerKind - 1}) {
    std::sort(sorted_keys.begin() + positions[bucket - 1], sorted_keys.begin() + positions[bucket]);
  }
  return std::span(sorted_keys).first(used_keys.size());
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
  slices.reserve(block.rows.get_row_count() / (kSlotCount - 1));
  std::array<RowKey, kWindowRowCount> keys;
  for (uint32_t begin = block.rows.begin; begin < block.rows.end; begin += kWindowRowCount) {
    append_slices(sort_window(matrix, {begin, std::min(begin + kWindowRowCount, block.rows.end)},
                              block.rows.begin, keys),
                  slices);
  }
  return slices;
}

// Simulates a small direct-mapped cache of the source rows. The list is empty if most entries miss it.
std::vector<uint32_t> list_new_columns(std::span<const uint32_t> columns, std::span<Slice> slices) {
  constexpr size_t kCachedRowCount = 1024;
  std::array<uint32_t, kCachedRowCount> cached_columns;
  cached_columns.fill(UINT32_MAX);
  const auto new_columns = std::make_unique_for_overwrite<uint32_t[]>(columns.size());
  uint32_t* end = new_columns.get();
  size_t first_entry = 0;
  for (Slice& slice : slices) {
    const uint32_t* begin = end;
    const size_t entry_count = slice.count_entries(/*has_short_columns=*/false);
    for (const uint32_t column : columns.subspan(first_entry, entry_count)) {
      *end = column;
      end += std::exchange(cached_columns[column % kCachedRowCount], column) != column ? 1 : 0;
    }
    slice.new_column_count = end - begin;
    first_entry += entry_count;
  }
  const bool is_scattered = 2 * static_cast<size_t>(end - new_columns.get()) > columns.size();
  return {new_columns.get(), is_scattered ? new_columns.get() : end};
}

// Writes the `entry_count` entries of a slice, each of which is a value less `base`, or else `padding`.
template <typename Value, typename Output>
void fill_slice(const CsrMatrix& matrix, const Value* values, uint32_t first_row, const Slice& slice,
                size_t entry_count, Value base, Output padding, Output* output) {
  const EdgeIndex* offsets = matrix.offsets.data() + first_row;
  if (slice.is_single_row) {
    std::fill(std::transform(values + offsets[slice.rows[0]], values + offsets[slice.rows[0] + 1], output,
                             [&](Value value) { return value - base; }),
              output + entry_count, padding);
    return;
  }
  std::array<const Value*, kSlotCount> inputs;
  std::array<size_t, kSlotCount> degrees;
  for (size_t slot = 0; slot < kSlotCount; ++slot) {
    inputs[slot] = values + offsets[slice.rows[slot]];
    degrees[slot] = offsets[slice.rows[slot] + 1] - offsets[slice.rows[slot]];
  }
  // One loop per slice has fewer unpredictable branches than one per slot.
  const Value padding_input = padding + base;
  for (size_t index = 0; index < entry_count / kSlotCount; ++index) {
#pragma GCC unroll 4
    for (size_t slot = 0; slot < kSlotCount; ++slot) {
      *output++ = *(index < degrees[slot] ? inputs[slot] + index : &padding_input) - base;
    }
  }
}

}  // namespace

template <typename Index>
void SlicedEdges::fill_block(const CsrMatrix& matrix, const EdgeBlock& block, const BlockOffsets& offsets,
                             std::span<Slice> slices, LargeVector<Index>& columns) {
  Index* slice_columns = columns.data() + offsets.column;
  float* slice_weights = weights_.data() + offsets.weight;
  for (const Slice& slice : slices) {
    const size_t entry_count = slice.count_entries(has_cached_sources_);
    fill_slice<uint32_t, Index>(matrix, matrix.columns.data(), block.rows.begin, slice, entry_count,
                                block.columns.begin, block.columns.get_row_count(), slice_columns);
    if (slice.has_weights) {
      fill_slice(matrix, matrix.weights.data(), block.rows.begin, slice, entry_count, 0.0F, 0.0F,
                 slice_weights);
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
    max_source_count_ = std::max(max_source_count_, blocks[index].columns.get_row_count());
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
      if (blocks[index].columns.get_row_count() <= UINT16_MAX / kColumnFactor) {
        offsets_[index].has_column_factor = true;
        uint16_t* columns = short_columns_.data();
#pragma omp simd
        for (size_t entry = offsets_[index].column; entry < offsets_[index + 1].column; ++entry) {
          columns[entry] *= kColumnFactor;
        }
      }
    } else {
      fill_block(matrix, blocks[index], offsets_[index], slices[index], long_columns_);
      new_columns[index] = list_new_columns(
          std::span(long_columns_)
              .subspan(offsets_[index].column, offsets_[index + 1].column - offsets_[index].column),
          slices[index]);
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
