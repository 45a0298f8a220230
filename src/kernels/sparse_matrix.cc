#include "kernels/sparse_matrix.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "common/error.h"
#include "common/numa.h"
#include "kernels/prefetch.h"

namespace halograph {
namespace {

using Slice = SparseMatrix::Slice;

constexpr uint32_t kSlotCount = SparseMatrix::kSlotCount;
constexpr uint32_t kMaxTileRowCount = SparseMatrix::kMaxTileRowCount;
// The fixed cost of a slice, in units of one entry.
constexpr EdgeIndex kSliceCost = 32;
// A source row is assumed to stay in the cache for this many tiles.
constexpr uint32_t kCachedTileCount = 4;
// Tiles with more uncached rows per kSlotCount entries prefetch the row of every entry.
constexpr uint32_t kMaxListedPrefetchRate = 5;
// More source rows than this would evict each other from the level 2 cache before their use.
constexpr size_t kMaxQueuedBytes = size_t{128} << 10;

// The table of recently read columns has this many entries at most. A collision only costs a prefetch.
constexpr uint32_t kMaxTrackedColumnCount = 1 << 20;
// Each thread of a transposition reads all entries, so more threads would only add memory traffic.
constexpr int kMaxTransposingThreadCount = 16;

bool should_queue_rows(size_t row_count, size_t row_bytes) {
  // A tile has too little arithmetic to hide more rows, and the kernel's own prefetches are closer to their
  // use.
  constexpr size_t kMaxQueuedRowCount = 768;
  return row_count <= kMaxQueuedRowCount && row_count * row_bytes <= kMaxQueuedBytes;
}

// Returns ascending keys, each a degree followed by 8 bits of the row's index in `rows`.
std::array<uint64_t, kMaxTileRowCount> sort_by_degree(const CsrMatrix& matrix, RowRange rows) {
  // A counting sort, whose last bucket takes all higher degrees.
  constexpr EdgeIndex kLastBucket = 63;
  std::array<uint32_t, kLastBucket + 2> positions{};
  for (uint32_t row = rows.begin; row < rows.end; ++row) {
    ++positions[std::min(matrix.get_degree(row), kLastBucket) + 1];
  }
  std::partial_sum(positions.begin(), positions.end(), positions.begin());
  std::array<uint64_t, kMaxTileRowCount> keys;
  for (uint32_t row = rows.begin; row < rows.end; ++row) {
    const EdgeIndex degree = matrix.get_degree(row);
    keys[positions[std::min(degree, kLastBucket)]++] = degree << 8 | (row - rows.begin);
  }
  std::sort(keys.begin() + positions[kLastBucket - 1], keys.begin() + positions[kLastBucket]);
  return keys;
}

// Calls add_slice(slice) for slices that cover each of `rows` once.
template <typename AddSlice>
void plan_slices(const CsrMatrix& matrix, RowRange rows, const AddSlice& add_slice) {
  const std::array keys = sort_by_degree(matrix, rows);
  const uint32_t row_count = rows.get_row_count();
  for (uint32_t begin = 0; begin < row_count; begin += kSlotCount) {
    const auto group = std::span(keys).subspan(begin, std::min(kSlotCount, row_count - begin));
    const EdgeIndex max_degree = group.back() >> 8;
    EdgeIndex separate_cost = 0;
    Slice shared_slice{.length = static_cast<uint32_t>(max_degree)};
    for (uint32_t slot = 0; slot < group.size(); ++slot) {
      separate_cost += (group[slot] >> 8) + kSliceCost;
      shared_slice.rows[slot] = static_cast<uint8_t>(group[slot]);
    }
    if (group.size() == kSlotCount && max_degree <= SparseMatrix::kMaxSharedLength &&
        max_degree * kSlotCount + kSliceCost <= separate_cost) {
      add_slice(shared_slice);
      continue;
    }
    for (const uint64_t key : group) {
      add_slice(Slice{static_cast<uint32_t>(divide_rounding_up(key >> 8, kSlotCount)),
                      true,
                      {static_cast<uint8_t>(key)}});
    }
  }
}

template <typename Value>
void fill_slice(const CsrMatrix& matrix, const LargeVector<Value>& values, uint32_t first_row,
                const Slice& slice, Value padding, Value* output) {
  if (slice.is_single_row) {
    const uint32_t row = first_row + slice.rows[0];
    std::fill(std::copy_n(values.data() + matrix.offsets[row], matrix.get_degree(row), output),
              output + size_t{slice.length} * kSlotCount, padding);
    return;
  }
  // The first slot is the shortest, so the loop over its entries needs no padding and has one exit per slice.
  const EdgeIndex min_degree = matrix.get_degree(first_row + slice.rows[0]);
  std::array<std::span<const Value>, kSlotCount> inputs;
  for (uint32_t slot = 0; slot < kSlotCount; ++slot) {
    const uint32_t row = first_row + slice.rows[slot];
    inputs[slot] = {values.data() + matrix.offsets[row], matrix.get_degree(row)};
  }
  for (EdgeIndex entry = 0; entry < min_degree; ++entry) {
#pragma GCC unroll 8
    for (uint32_t slot = 0; slot < kSlotCount; ++slot) {
      *output++ = inputs[slot][entry];
    }
  }
  for (EdgeIndex entry = min_degree, length = slice.length; entry < length; ++entry) {
    for (const std::span<const Value> input : inputs) {
      *output++ = *(entry < input.size() ? &input[entry] : &padding);
    }
  }
}

// Calls visit(find_row, entry, column) for every entry. One thread visits all entries of a column, in their
// order.
template <typename Visitor>
void visit_entries_by_column(const CsrMatrix& matrix, uint32_t column_count, ThreadPool& pool,
                             const Visitor& visit) {
  const size_t task_count = std::min(pool.get_thread_count(), kMaxTransposingThreadCount);
  pool.run_tasks(task_count, [&](size_t task_index, int /*thread_index*/) {
    const uint32_t first_column = column_count * task_index / task_count;
    const uint32_t task_column_count = column_count * (task_index + 1) / task_count - first_column;
    const uint32_t* columns = matrix.columns.data();
    const EdgeIndex* row_ends = matrix.offsets.data() + 1;
    uint32_t row = 0;
    const auto find_row = [&](EdgeIndex entry) {
      while (row_ends[row] <= entry) {
        ++row;
      }
      return row;
    };
    for (EdgeIndex entry = 0, end = matrix.columns.size(); entry < end; ++entry) {
      if (columns[entry] - first_column < task_column_count) {
        visit(find_row, entry, columns[entry]);
      }
    }
  });
}

}  // namespace

CsrMatrix transpose_matrix(const CsrMatrix& matrix, uint32_t column_count, ThreadPool& pool) {
  CsrMatrix result;
  // Until the entries are placed, offsets[column + 1] is the position of the next entry of `column`.
  result.offsets.assign(size_t{column_count} + 2, 0);
  visit_entries_by_column(
      matrix, column_count, pool,
      [&](const auto& /*find_row*/, EdgeIndex /*entry*/, size_t column) { ++result.offsets[column + 2]; });
  std::partial_sum(result.offsets.begin(), result.offsets.end(), result.offsets.begin());
  result.columns.resize(matrix.columns.size());
  result.weights.resize(matrix.weights.size());
  visit_entries_by_column(matrix, column_count, pool,
                          [&](const auto& find_row, EdgeIndex entry, size_t column) {
                            const EdgeIndex position = result.offsets[column + 1]++;
                            result.columns[position] = find_row(entry);
                            if (!matrix.weights.empty()) {
                              result.weights[position] = matrix.weights[entry];
                            }
                          });
  result.offsets.pop_back();
  return result;
}

CsrMatrix select_rows(const CsrMatrix& matrix, std::span<const uint32_t> rows) {
  CsrMatrix result;
  result.offsets.reserve(rows.size() + 1);
  for (const uint32_t row : rows) {
    result.offsets.push_back(result.offsets.back() + matrix.get_degree(row));
  }
  const auto select_values = [&](const auto& values, auto& output) {
    output.resize(values.empty() ? 0 : result.offsets.back());
    for (size_t index = 0; index < rows.size() && !values.empty(); ++index) {
      std::copy_n(values.data() + matrix.offsets[rows[index]], result.get_degree(index),
                  output.data() + result.offsets[index]);
    }
  };
  select_values(matrix.columns, result.columns);
  select_values(matrix.weights, result.weights);
  return result;
}

SparseMatrix::SparseMatrix(const CsrMatrix& matrix, RowRange rows, uint32_t column_count,
                           uint32_t tile_row_count, ThreadPool& pool)
    : rows_(rows), column_count_(column_count), tile_row_count_(tile_row_count) {
  check_invariant(tile_row_count <= kMaxTileRowCount, "tile_row_count <= 256");
  const size_t tile_count = divide_rounding_up(rows.get_row_count(), tile_row_count);
  tile_offsets_.resize(tile_count + 1);
  pool.run_tasks(tile_count, [&](size_t tile_index, int /*thread_index*/) {
    TileOffsets size;
    plan_slices(matrix, get_tile_rows(rows_, tile_row_count_, tile_index), [&](const Slice& slice) {
      ++size.slice;
      size.entry += EdgeIndex{slice.length} * kSlotCount;
    });
    tile_offsets_[tile_index + 1] = size;
  });
  for (size_t tile_index = 0; tile_index < tile_count; ++tile_index) {
    tile_offsets_[tile_index + 1].slice += tile_offsets_[tile_index].slice;
    tile_offsets_[tile_index + 1].entry += tile_offsets_[tile_index].entry;
  }
  slices_.resize(tile_offsets_.back().slice);
  columns_.resize(tile_offsets_.back().entry);
  weights_.resize(matrix.weights.empty() ? 0 : columns_.size());
  run_tasks_by_numa_node(pool, tile_count,
                         [&](size_t tile_index, int /*thread_index*/) { fill_tile(matrix, tile_index); });
  // One run of consecutive tiles per thread.
  std::vector<std::vector<uint32_t>> lists(std::min<size_t>(pool.get_thread_count(), tile_count));
  pool.run_tasks(lists.size(), [&](size_t index, int /*thread_index*/) {
    lists[index] = find_uncached_columns(matrix, tile_count * index / lists.size(),
                                         tile_count * (index + 1) / lists.size());
  });
  for (size_t tile_index = 0; tile_index < tile_count; ++tile_index) {
    tile_offsets_[tile_index + 1].uncached_column += tile_offsets_[tile_index].uncached_column;
  }
  uncached_columns_.reserve(tile_offsets_.back().uncached_column);
  for (const std::vector<uint32_t>& columns : lists) {
    uncached_columns_.insert(uncached_columns_.end(), columns.begin(), columns.end());
  }
}

std::vector<uint32_t> SparseMatrix::find_uncached_columns(const CsrMatrix& matrix, size_t first_tile,
                                                          size_t end_tile) {
  // The last tile that read each column, plus kCachedTileCount. A wrapped value only costs a prefetch.
  LargeVector<uint16_t> expiry_tiles(std::min(column_count_, kMaxTrackedColumnCount), 0);
  std::vector<uint32_t> uncached_columns;
  std::vector<uint32_t> columns;
  for (size_t tile_index = first_tile; tile_index < end_tile; ++tile_index) {
    const RowRange rows = get_tile_rows(rows_, tile_row_count_, tile_index);
    const EdgeIndex end = matrix.offsets[rows.end];
    const EdgeIndex entry_count = end - matrix.offsets[rows.begin];
    columns.resize(std::max(columns.size(), entry_count));
    // Returns whether `index` was uncached.
    const auto record_use = [&](std::span<uint16_t> table, uint32_t index) {
      const uint16_t expiry_tile =
          std::exchange(table[index % kMaxTrackedColumnCount], tile_index + kCachedTileCount);
      return static_cast<uint16_t>(expiry_tile - tile_index - 1) >= kCachedTileCount;
    };
    size_t count = 0;
    for (EdgeIndex entry = matrix.offsets[rows.begin]; entry < end; ++entry) {
      columns[count] = matrix.columns[entry];
      count += record_use(expiry_tiles, matrix.columns[entry]) ? 1 : 0;
    }
    if (count * kSlotCount <= entry_count * kMaxListedPrefetchRate) {
      tile_offsets_[tile_index].has_locality = true;
      uncached_columns.insert(uncached_columns.end(), columns.data(), columns.data() + count);
      tile_offsets_[tile_index + 1].uncached_column = count;
    }
  }
  return uncached_columns;
}

void SparseMatrix::fill_tile(const CsrMatrix& matrix, size_t tile_index) {
  const RowRange rows = get_tile_rows(rows_, tile_row_count_, tile_index);
  TileOffsets position = tile_offsets_[tile_index];
  plan_slices(matrix, rows, [&](const Slice& slice) {
    slices_[position.slice++] = slice;
    fill_slice(matrix, matrix.columns, rows.begin, slice, column_count_, columns_.data() + position.entry);
    if (!weights_.empty()) {
      fill_slice(matrix, matrix.weights, rows.begin, slice, 0.0F, weights_.data() + position.entry);
    }
    position.entry += EdgeIndex{slice.length} * kSlotCount;
  });
}

std::span<const uint32_t> SparseMatrix::get_uncached_columns(size_t tile_index) const {
  const TileOffsets& begin = tile_offsets_[tile_index];
  const TileOffsets& end = tile_offsets_[tile_index + 1];
  return begin.has_locality ? std::span(uncached_columns_)
                                  .subspan(begin.uncached_column, end.uncached_column - begin.uncached_column)
                            : std::span(columns_).subspan(begin.entry, end.entry - begin.entry);
}

void SparseMatrix::prefetch_tile(RowRange tile_rows, const MatrixView& source) const {
  if (tile_rows.get_row_count() == 0 || tile_rows.begin < rows_.begin || tile_rows.begin >= rows_.end) {
    return;
  }
  const size_t tile_index = get_tile_index(tile_rows);
  PrefetchQueue& queue = get_prefetch_queue();
  const std::span rows = get_uncached_columns(tile_index);
  const size_t row_bytes = source.get_stride_bytes();
  const std::span entries = std::span(columns_).subspan(tile_offsets_[tile_index].entry);
  queue.add_indexed_rows(source,
                         should_queue_rows(rows.size(), row_bytes)
                             ? rows
                             : entries.first(std::min(entries.size(), kPrefetchDistanceBytes / row_bytes)));
  // The queue reads the entries of a tile, so they come one tile before its source rows.
  const TileOffsets& begin = tile_offsets_[tile_index + 1];
  const TileOffsets& end = tile_offsets_[std::min(tile_index + 2, tile_offsets_.size() - 1)];
  prefetch_values(std::span(tile_offsets_), tile_index + 4, 1);
  queue.add_values(std::span(uncached_columns_), begin.uncached_column,
                   end.uncached_column - begin.uncached_column);
  queue.add_values(std::span(slices_), begin.slice, end.slice - begin.slice);
  const size_t entry_count = std::min(end.entry - begin.entry, kMaxQueuedBytes / kSlotCount);
  queue.add_values(std::span(columns_), begin.entry, entry_count);
  queue.add_values(std::span(weights_), begin.entry, entry_count);
}

SparseMatrix::TileEntries SparseMatrix::get_tile_entries(RowRange tile_rows, size_t row_bytes) const {
  const size_t tile_index = get_tile_index(tile_rows);
  const RowRange expected_rows = get_tile_rows(rows_, tile_row_count_, tile_index);
  check_invariant(tile_index + 1 < tile_offsets_.size() && tile_rows.begin == expected_rows.begin &&
                      tile_rows.end == expected_rows.end,
                  "tile_rows are a tile of the sparse matrix");
  const TileOffsets& begin = tile_offsets_[tile_index];
  const TileOffsets& end = tile_offsets_[tile_index + 1];
  const bool is_queued = should_queue_rows(get_uncached_columns(tile_index).size(), row_bytes);
  return {std::span(slices_).subspan(begin.slice, end.slice - begin.slice), columns_.data() + begin.entry,
          weights_.empty() ? nullptr : weights_.data() + begin.entry,
          std::span(columns_).subspan(begin.entry, is_queued ? 0 : end.entry - begin.entry)};
}

}  // namespace halograph
