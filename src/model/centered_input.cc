#include "model/centered_input.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/random.h"
#include "model/precision.h"

namespace halograph {
namespace {

// A column's scale is this quantile of its absolute deviations, or that of all columns if it is smaller.
constexpr double kScaleQuantile = 1 - kMaxOutlierShare / 2;
// A deviation of more than this many scales is an outlier.
constexpr float kMaxScaleCount = 2;
// Of a column that is nearly always constant.
constexpr float kMinScale = 1e-18F;

// A random row of each stratum, because a fixed interval could match a period of the data.
std::vector<size_t> select_sample_rows(size_t row_count, size_t column_count) {
  std::vector<size_t> rows(std::min(row_count, get_max_sample_row_count(column_count)));
  for (size_t index = 0; index < rows.size(); ++index) {
    rows[index] = index * row_count / rows.size() + hash_keys(index) % (row_count / rows.size());
  }
  return rows;
}

// Reorders `values`, which are not empty.
float find_quantile(std::span<float> values, double share) {
  const auto position = values.begin() + static_cast<ptrdiff_t>(static_cast<double>(values.size()) * share);
  std::ranges::nth_element(values, position);
  return *position;
}

}  // namespace

template <typename Visitor>
void CenteredInput::visit_values(size_t row, const Visitor& visit) const {
  uint32_t column = 0;
  for (const MatrixView& part : parts_) {
    for (const float value : std::span(part.get_row(row), part.column_count)) {
      visit(column++, value);
    }
  }
}

CenteredInput::CenteredInput(std::vector<MatrixView> parts, LocalRowId owned_count,
                             std::span<const std::span<std::byte>> spare_memory, TileScheduler& scheduler)
    : parts_(std::move(parts)), halo_rows_{owned_count, parts_.at(0).row_count}, scheduler_(scheduler) {
  const std::vector<size_t> sample_rows = select_sample_rows(halo_rows_.end, get_column_count());
  if (sample_rows.empty()) {
    return;
  }
  compute_scales(sample_rows);
  std::vector<float> error_factors(sample_rows.size());
  std::ranges::transform(sample_rows, error_factors.begin(),
                         [&](size_t row) { return estimate_error_factor(row); });
  is_accurate_ = find_quantile(error_factors, kScaleQuantile) <= kMaxInt16ErrorFactor;
  if (!is_accurate_) {
    return;
  }
  find_outliers();
  const size_t tile_bytes =
      scheduler.get_tile_row_count() * (sizeof(float) + get_column_count() * sizeof(uint16_t));
  for (std::span<std::byte> bytes : spare_memory) {
    for (; bytes.size() >= tile_bytes; bytes = bytes.subspan(tile_bytes)) {
      cached_tiles_.push_back(reinterpret_cast<float*>(bytes.data()));
    }
  }
}

void CenteredInput::compute_scales(std::span<const size_t> sample_rows) {
  const size_t column_count = get_column_count();
  const size_t sample_count = sample_rows.size();
  std::vector<float> samples(column_count * sample_count);
  for (size_t index = 0; index < sample_count; ++index) {
    visit_values(sample_rows[index], [&](uint32_t column, float value) {
      samples[column * sample_count + index] = std::isfinite(value) ? value : 0;
    });
  }
  centers_.resize(column_count);
  scales_.resize(column_count);
  scheduler_.get_pool().run_tasks(column_count, [&](size_t column, int /*thread_index*/) {
    const std::span sample = std::span(samples).subspan(column * sample_count, sample_count);
    centers_[column] = find_quantile(sample, 0.5);
    for (float& value : sample) {
      value = std::abs(value - centers_[column]);
    }
    scales_[column] = find_quantile(sample, kScaleQuantile);
  });
  const float max_scale = find_quantile(samples, kScaleQuantile);
  for (float& scale : scales_) {
    scale = std::max(std::min(scale, max_scale), kMinScale);
    max_deviations_.push_back(kMaxScaleCount * scale);
    inverse_scales_.push_back(1 / scale);
  }
}

// The weights of all columns share a scale, as do the codes of a row. So a row without the large values of
// other rows still has their rounding error. Returns that error relative to the error of a floating-point
// format with as many bits, for weights and a bias of equal magnitude.
float CenteredInput::estimate_error_factor(size_t row) const {
  double code_squares = 0;
  double scale_squares = 0;
  double value_squares = 1;
  visit_values(row, [&](uint32_t column, float value) {
    const double deviation = value - centers_[column];
    code_squares += is_outlier(column, value) ? 0 : std::pow(deviation / scales_[column], 2);
    scale_squares += std::pow(scales_[column], 2);
    value_squares += std::isfinite(value) ? std::pow(value, 2) : 0;
  });
  return static_cast<float>(std::sqrt(code_squares * scale_squares / (get_column_count() * value_squares)));
}

// Counts them first, because growing lists would need three times their memory.
void CenteredInput::find_outliers() {
  const auto visit_outliers = [&](const auto& visit) {
    scheduler_.run_tiles({0, halo_rows_.end}, [&](const Tile& tile) {
      for (uint32_t row = tile.get_rows().begin; row < tile.get_rows().end; ++row) {
        visit_values(row, [&](uint32_t column, float value) {
          if (is_outlier(column, value)) [[unlikely]] {
            visit(tile.get_chunk_index(), Outlier{row, column, value - centers_[column]});
          }
        });
      }
    });
  };
  std::vector<size_t> offsets(scheduler_.get_chunk_count() + 1);
  visit_outliers([&](size_t chunk_index, Outlier /*outlier*/) { ++offsets[chunk_index + 1]; });
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  outliers_.resize(offsets.back());
  if (!outliers_.empty()) {
    visit_outliers([&](size_t chunk_index, Outlier outlier) { outliers_[offsets[chunk_index]++] = outlier; });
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
  for (const MatrixView& part : parts_) {
    get_prefetch_queue().add_rows(part.get_rows(tile.get_next_rows()));
  }
  // Batches keep the scratch memory of wide rows within that of an fp32 pass.
  constexpr uint32_t kBatchSize = 16;
  const std::span buffer = tile.allocate_values<float>(size_t{kBatchSize} * get_column_count());
  for (size_t index = 0; index * kBatchSize < codes.row_count; ++index) {
    const RowRange batch = get_tile_rows({0, codes.row_count}, kBatchSize, index);
    const MatrixView centered = view_matrix(buffer.data(), batch.get_row_count(), get_column_count());
    uint32_t column = 0;
    for (const MatrixView& part : parts_) {
      center_columns(part.get_rows(tile.get_rows()).get_rows(batch),
                     {&centers_[column], &max_deviations_[column], &inverse_scales_[column]},
                     centered.get_columns(column, part.column_count));
      column += part.column_count;
    }
    copy_rows(centered, codes.get_rows(batch));
  }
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
