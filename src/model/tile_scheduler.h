// Runs a function over row tiles on a thread pool, with deterministic sums.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "common/large_vector.h"
#include "common/numa.h"
#include "common/scope_exit.h"
#include "model/model_spec.h"
#include "model/tile.h"

namespace halograph {

// An upper bound for a model of Layers, for which a single thread has one chunk.
constexpr size_t kChunksPerThread = 8;

// A chunk count that does not depend on the threads, for chunks whose sums each have `sum_bytes`.
uint32_t choose_fixed_chunk_count(size_t row_count, size_t sum_bytes);

// The chunks' sums, and the part of the threads' scratch memory that every pass touches.
size_t estimate_scheduler_bytes(const ModelSpec& spec, LocalRowId owned_count);

// The tiles of a range of rows, in the order in which a pass visits them.
struct TileOrder {
  explicit TileOrder(RowRange all_rows) : rows(all_rows) {}

  RowRange rows;
  std::vector<uint32_t> tile_indices;  // empty for the ascending order
};

// A pass is divided into fixed chunks of consecutive tiles, which threads take dynamically. Each chunk index
// has its own sums, so the result depends on the chunk count but not on timing. Only for a model of Layers
// does that depend on the thread count.
class TileScheduler {
 public:
  TileScheduler(const ModelSpec& spec, LocalRowId owned_count, ThreadPool& pool);
  TileScheduler(const ModelSpec& spec, LocalRowId owned_count, uint32_t chunk_count, ThreadPool& pool);

  ThreadPool& get_pool() const { return pool_; }
  uint32_t get_tile_row_count() const { return tile_row_count_; }
  // Every chunk index is below this count.
  uint32_t get_chunk_count() const { return chunk_count_; }

  // The smallest range of whole tiles of `grid` that contains `rows`.
  RowRange align_to_tiles(RowRange grid, RowRange rows) const;

  // Whether a pass should write `matrix` with non-temporal stores, because it would leave the cache before
  // its next use anyway. An ordinary store first reads its cache line from the memory.
  bool should_bypass_cache(const Matrix& matrix) const;

  // Orders the tiles of `rows` by the position of their last rows. `positions` is indexed by row, or is
  // empty for the ascending order. Rows are stored in classes, such as boundary and interior rows, that read
  // the same sources. In this order, a pass reads those from the memory once instead of once per class.
  TileOrder sort_tiles(RowRange rows, std::span<const uint32_t> positions) const;

  // Calls body(Tile) for the tiles of `rows`, the first of which starts at rows.begin.
  template <typename Body>
  void run_tiles(RowRange rows, const Body& body) {
    run_tiles(TileOrder(rows), body);
  }

  template <typename Body>
  void run_tiles(const TileOrder& order, const Body& body) {
    const size_t tile_count = divide_rounding_up(order.rows.get_row_count(), tile_row_count_);
    const size_t chunk_count = std::min<size_t>(chunk_count_, tile_count);
    run_chunks(order, 0, chunk_count, [=](size_t index) { return index * tile_count / chunk_count; }, body);
  }

  // For a pass in batches, whose sums must not depend on the batch size. The rows from 0 on are divided into
  // runs of kRunRowCount, which the chunks take in turn. `rows` starts with a run, and has at most one per
  // chunk.
  template <typename Body>
  void run_batch(RowRange rows, const Body& body) {
    const size_t tile_count = divide_rounding_up(rows.get_row_count(), tile_row_count_);
    run_chunks(
        TileOrder(rows), rows.begin / kRunRowCount, divide_rounding_up(rows.get_row_count(), kRunRowCount),
        [&](size_t index) { return std::min(index * kRunRowCount / tile_row_count_, tile_count); }, body);
  }

  static constexpr uint32_t kRunRowCount = 512;

 private:
  // Task i has the tiles from get_first_tile(i) to get_first_tile(i + 1).
  template <typename GetFirstTile, typename Body>
  void run_chunks(const TileOrder& order, size_t first_chunk_index, size_t task_count,
                  const GetFirstTile& get_first_tile, const Body& body) {
    const auto get_rows = [&](size_t index) {
      return get_tile_rows(order.rows, tile_row_count_,
                           order.tile_indices.empty() ? index : order.tile_indices[index]);
    };
    run_tasks_by_numa_node(pool_, task_count, [&](size_t task_index, int thread_index) {
      const size_t chunk_index = (first_chunk_index + task_index) % chunk_count_;
      const size_t end = get_first_tile(task_index + 1);
      const ScopeExit chunk_guard([] { finish_chunk(); });
      for (size_t index = get_first_tile(task_index); index < end; ++index) {
        if (is_prefetching_) {
          get_prefetch_queue().start_tile();
        }
        body(Tile(get_rows(index), index + 1 < end ? get_rows(index + 1) : RowRange(), chunk_index,
                  scratch_[thread_index]));
      }
    });
  }

  static void finish_chunk();

  ThreadPool& pool_;
  uint32_t tile_row_count_;
  uint32_t chunk_count_;
  bool is_prefetching_;                          // false if the whole graph stays in the cache
  std::vector<LargeVector<std::byte>> scratch_;  // per thread
};

}  // namespace halograph
