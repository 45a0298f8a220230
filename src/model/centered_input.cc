#include "model/centered_input.h"

#include <algorithm>
#include <cmath>

#include "common/random.h"

namespace halograph {
namespace {

constexpr size_t kMaxSampleRowCount = 2048;
// A column's range is this quantile of its absolute deviations, or that of all columns if it is smaller.
constexpr double kRangeQuantile = 1 - kMaxOutlierShare / 2;
// A deviation of more than this many ranges is an outlier.
constexpr float kMaxRangeCount = 2;
// Of a column that is nearly always constant.
constexpr float kMinScale = 1e-18F;

// Reorders `values`, which are not empty.
float find_quantile(std::span<float> values, double share) {
  const auto position = values.begin() + static_cast<ptrdiff_t>(static_cast<double>(values.size()) * share);
  std::ranges::nth_element(values, position);
  return *position;
}

}  // namespace

CenteredInput::CenteredInput(std::vector<MatrixView> parts, LocalRowId owned_count,
                             std::span<const std::span<std::byte>> spare_memory, TileScheduler& scheduler)
    : parts_(std::move(parts)), halo_rows_{owned_count, parts_.at(0).row_count}, scheduler_(scheduler) {
  compute_scales();
  find_outliers();
  const size_t tile_bytes =
      scheduler.get_tile_row_count() * (sizeof(float) + get_column_count() * sizeof(uint16_t));
  for (std::span<std::byte> bytes : spare_memory) {
    for (; bytes.size() >= tile_bytes; bytes = bytes.subspan(tile_bytes)) {
      cached_tiles_.push_back(reinterpret_cast<float*>(bytes.data()));
    }
  }
}

void CenteredInput::compute_scales() {
  const size_t row_count = halo_rows_.end;
  const size_t column_count = get_column_count();
  const size_t sample_count = std::clamp<size_t>(row_count, 1, kMaxSampleRowCount);
  std::vector<float> samples(column_count * sample_count);
  for (size_t index = 0; index < std::min(sample_count, row_count); ++index) {
    // A random row of each stratum, because a fixed interval could match a period of the data.
    const size_t row = index * row_count / sample_count + hash_keys(index) % (row_count / sample_count);
    size_t column = 0;
    for (const MatrixView& part : parts_) {
      for (const float value : std::span(part.get_row(row), part.column_count)) {
        samples[column++ * sample_count + index] = std::isfinite(value) ? value : 0;
      }
    }
  }
  centers_.resize(column_count);
  std::vector<float> ranges(column_count);
  std::vector<float> typical_deviations(column_count);
  scheduler_.get_pool().run_tasks(column_count, [&](size_t column, int /*thread_index*/) {
    const std::span sample = std::span(samples).subspan(column * sample_count, sample_count);
    centers_[column] = find_quantile(sample, 0.5);
    for (float& value : sample) {
      value = std::abs(value - centers_[column]);
    }
    ranges[column] = find_quantile(sample, kRangeQuantile);
    const std::span<float> nonzero = std::ranges::partition(sample, [](float value) { return value == 0; });
    typical_deviations[column] = nonzero.empty() ? 0 : find_quantile(nonzero, 0.5);
  });
  const float max_range = find_quantile(samples, kRangeQuantile);
  for (size_t column = 0; column < column_count; ++column) {
    const float range = std::min(ranges[column], max_range);
    max_deviations_.push_back(kMaxRangeCount * range);
    // In a heavy-tailed column, the range would round the typical rows coarsely, and the typical deviation
    // the others.
    const float scale = std::sqrt(range) * std::sqrt(std::min(range, typical_deviations[column]));
    scales_.push_back(std::max(scale, kMinScale));
    inverse_scales_.push_back(1 / scales_.back());
  }
}

void CenteredInput::find_outliers() {
  std::vector<std::vector<Outlier>> chunks(scheduler_.get_chunk_count());
  const float* centers = centers_.data();
  const float* max_deviations = max_deviations_.data();
  scheduler_.run_tiles({0, halo_rows_.end}, [&](const Tile& tile) {
    for (uint32_t row = tile.get_rows().begin; row < tile.get_rows().end; ++row) {
      uint32_t column = 0;
      for (const MatrixView& part : parts_) {
        for (const float value : std::span(part.get_row(row), part.column_count)) {
          // The complement of center_columns.
          const float deviation = value - centers[column];
          if (!(std::abs(deviation) <= max_deviations[column])) [[unlikely]] {
            chunks[tile.get_chunk_index()].push_back({row, column, deviation});
          }
          ++column;
        }
      }
    }
  });
  for (std::vector<Outlier>& chunk : chunks) {
    outliers_.insert(outliers_.end(), chunk.begin(), chunk.end());
    chunk = std::vector<Outlier>();
  }
}

MatrixView CenteredInput::find_cached_codes(RowRange tile_rows) const {
  const size_t tile_row_count = scheduler_.get_tile_row_count();
  const size_t owned_end = std::min(tile_rows.begin, halo_rows_.begin);
  const size_t index =
      divide_rounding_up(owned_end, tile_row_count) + (tile_rows.begin - owned_end) / tile_row_count;
  if (index >= cached_tiles_.size()) {
    return {};
  }
  return {cached_tiles_[index] + tile_row_count,
          ElementType::kInt16,
          tile_rows.get_row_count(),
          get_column_count(),
          get_column_count(),
          cached_tiles_[index]};
}

void CenteredInput::quantize_tile(Tile tile, const MatrixView& codes) const {
  const MatrixView centered = tile.allocate_rows(ElementType::kFloat32, get_column_count());
  uint32_t column = 0;
  for (const MatrixView& part : parts_) {
    get_prefetch_queue().add_rows(part.get_rows(tile.get_next_rows()));
    center_columns(part.get_rows(tile.get_rows()),
                   {&centers_[column], &max_deviations_[column], &inverse_scales_[column]},
                   centered.get_columns(column, part.column_count));
    column += part.column_count;
  }
  copy_rows(centered, codes);
}

void CenteredInput::fill_cache() const {
  for (const RowRange rows : {RowRange{0, halo_rows_.begin}, halo_rows_}) {
    scheduler_.run_tiles(rows, [&](const Tile& tile) {
      if (const MatrixView codes = find_cached_codes(tile.get_rows()); codes.data != nullptr) {
        quantize_tile(tile, codes);
      }
    });
  }
}

MatrixView CenteredInput::select_codes(Tile& tile) const {
  get_prefetch_queue().add_rows(find_cached_codes(tile.get_next_rows()));
  MatrixView codes = find_cached_codes(tile.get_rows());
  if (codes.data == nullptr) {
    codes = tile.allocate_rows(ElementType::kInt16, get_column_count());
    quantize_tile(tile, codes);
  }
  return codes;
}

std::span<const Outlier> CenteredInput::select_outliers(const Tile& tile) const {
  return {std::ranges::lower_bound(outliers_, tile.get_rows().begin, {}, &Outlier::row),
          std::ranges::lower_bound(outliers_, tile.get_rows().end, {}, &Outlier::row)};
}

}  // namespace halograph
