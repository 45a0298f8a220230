#include "model/tile_scheduler.h"

#include <hwy/cache_control.h>

#include <numeric>

#include "model/architecture.h"
#include "model/metric_sums.h"

namespace halograph {
namespace {

// A tile's scratch memory holds this many fp32 tiles of the widest rows.
constexpr size_t kScratchTileCount = 16;
// A weight gradient writes that many of them: the packed forms of two inputs and of the output's gradient.
constexpr size_t kTouchedTileCount = 3;
constexpr uint32_t kTileRowCount = 128;
constexpr size_t kMinTilesPerChunk = 8;
constexpr size_t kMinPrefetchedMatrixBytes = size_t{1} << 20;
constexpr size_t kMaxGradientSumBytes = size_t{256} << 20;

uint32_t get_max_width(const ModelSpec& spec) {
  return pad_column_count(
      std::max<int64_t>({spec.feature_count, spec.config.hidden,
                         spec.config.heads * pad_column_count(get_node_output_width(spec)), spec.output_count,
                         spec.pairs ? spec.pairs->feature_count : 0}));
}

// The other models sum their gradient themselves.
bool has_gradient_sums(const ModelSpec& spec) { return !spec.program && !uses_subgraphs(spec); }

// With config.blocks, the digest is the same on any workers, whose default thread counts differ.
bool has_fixed_chunk_count(const ModelSpec& spec) {
  return !has_gradient_sums(spec) || spec.config.blocks > 0;
}

size_t get_chunk_sum_bytes(const ModelSpec& spec) {
  const size_t gradient_bytes = has_gradient_sums(spec) ? sizeof(float) * get_weight_count(spec) : 0;
  // The memory estimate counts the metric sums of kChunksPerThread chunks per thread separately.
  return gradient_bytes +
         (has_fixed_chunk_count(spec) ? sizeof(double) * MetricLayout(spec).get_sum_count() : 0);
}

uint32_t choose_chunk_count(const ModelSpec& spec, size_t row_count, size_t thread_count) {
  if (has_fixed_chunk_count(spec)) {
    return choose_fixed_chunk_count(row_count, get_chunk_sum_bytes(spec));
  }
  if (thread_count == 1) {
    return 1;
  }
  const size_t limit =
      std::min({thread_count * kChunksPerThread, row_count / kTileRowCount / kMinTilesPerChunk,
                kMaxGradientSumBytes / get_chunk_sum_bytes(spec)});
  return std::max<size_t>(limit / thread_count, 1) * thread_count;
}

}  // namespace

uint32_t choose_fixed_chunk_count(size_t row_count, size_t sum_bytes) {
  constexpr size_t kMaxChunkCount = 256;
  constexpr size_t kMaxSumBytesPerRow = 128;
  return std::clamp<size_t>(
      row_count / std::max<size_t>(TileScheduler::kRunRowCount, sum_bytes / kMaxSumBytesPerRow), 1,
      kMaxChunkCount);
}

size_t estimate_scheduler_bytes(const ModelSpec& spec, LocalRowId owned_count) {
  const size_t thread_count = std::max<int64_t>(spec.config.threads, 1);
  const size_t tile_row_count = kTileRowCount;
  const size_t chunk_count = choose_chunk_count(spec, owned_count, thread_count);
  const size_t busy_thread_count = std::min<size_t>(thread_count, owned_count / tile_row_count + 1);
  const size_t touched_tile_count = std::max(thread_count, kTouchedTileCount * busy_thread_count);
  return chunk_count * get_chunk_sum_bytes(spec) +
         sizeof(float) * touched_tile_count * tile_row_count * get_max_width(spec);
}

TileScheduler::TileScheduler(const ModelSpec& spec, LocalRowId owned_count, ThreadPool& pool)
    : TileScheduler(spec, owned_count, choose_chunk_count(spec, owned_count, pool.get_thread_count()), pool) {
}

TileScheduler::TileScheduler(const ModelSpec& spec, LocalRowId owned_count, uint32_t chunk_count,
                             ThreadPool& pool)
    : pool_(pool),
      tile_row_count_(kTileRowCount),
      chunk_count_(chunk_count),
      is_prefetching_(std::max<size_t>(owned_count, spec.node_count) * get_max_width(spec) * sizeof(float) >=
                      kMinPrefetchedMatrixBytes),
      scratch_(pool.get_thread_count()) {
  for (LargeVector<std::byte>& scratch : scratch_) {
    scratch.resize(kScratchTileCount * tile_row_count_ * std::max(get_max_width(spec), 32U) * sizeof(float));
  }
}

bool TileScheduler::should_bypass_cache(const Matrix& matrix) const {
  // Twice a core's share of the level 3 cache.
  constexpr size_t kMaxCachedBytesPerThread = size_t{8} << 20;
  return matrix.get_view().get_bytes().size() > kMaxCachedBytesPerThread * pool_.get_thread_count();
}

void TileScheduler::finish_chunk() {
  get_prefetch_queue().finish_tiles();
  // Makes non-temporal stores visible to the other threads.
  hwy::FlushStream();
}

TileOrder TileScheduler::sort_tiles(RowRange rows, std::span<const uint32_t> positions) const {
  TileOrder order(rows);
  order.tile_indices.resize(positions.empty() ? 0
                                              : divide_rounding_up(rows.get_row_count(), tile_row_count_));
  std::iota(order.tile_indices.begin(), order.tile_indices.end(), 0);
  std::ranges::stable_sort(order.tile_indices, {}, [&](uint32_t tile_index) {
    // A tile of a rare class follows those that it spans, so that no tile fetches many more sources than
    // others.
    return positions[get_tile_rows(rows, tile_row_count_, tile_index).end - 1];
  });
  return order;
}

RowRange TileScheduler::align_to_tiles(RowRange grid, RowRange rows) const {
  if (rows.begin == rows.end) {
    return {grid.begin, grid.begin};
  }
  check_invariant(grid.begin <= rows.begin && rows.begin < rows.end && rows.end <= grid.end,
                  "grid contains rows");
  const auto find_tile = [&](LocalRowId row) {
    return get_tile_rows(grid, tile_row_count_, (row - grid.begin) / tile_row_count_);
  };
  return {find_tile(rows.begin).begin, find_tile(rows.end - 1).end};
}

}  // namespace halograph
