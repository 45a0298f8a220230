#include "model/centered_inputs.h"

#include <algorithm>
#include <cmath>

#include "common/random.h"
#include "kernels/int16_rows.h"

namespace halograph {
namespace {

constexpr size_t kMaxSampleRowCount = 2048;
// A column's scale is this quantile of its absolute deviations, or that of all columns if it is smaller.
constexpr double kScaleQuantile = 1 - kMaxOutlierShare / 2;
// A deviation of more than this many scales is an outlier.
constexpr float kMaxDeviation = 2;
// Of a column that is nearly always constant.
constexpr float kMinScale = 1e-18F;

// Reorders `values`, which are not empty.
float find_quantile(std::span<float> values, double share) {
  const auto position = values.begin() + static_cast<ptrdiff_t>(static_cast<double>(values.size()) * share);
  std::ranges::nth_element(values, position);
  return *position;
}

}  // namespace

void CenteredInput::compute_scales(ThreadPool& pool) {
  const size_t column_count = values_.column_count;
  const size_t sample_count = std::clamp<size_t>(values_.row_count, 1, kMaxSampleRowCount);
  std::vector<float> samples(column_count * sample_count);
  for (size_t index = 0; index < std::min<size_t>(sample_count, values_.row_count); ++index) {
    // A random row of each stratum, because a fixed interval could match a period of the data.
    const size_t row =
        index * values_.row_count / sample_count + hash_keys(index) % (values_.row_count / sample_count);
    for (size_t column = 0; column < column_count; ++column) {
      const float value = values_.get_row(row)[column];
      samples[column * sample_count + index] = std::isfinite(value) ? value : 0;
    }
  }
  centers_.resize(column_count);
  scales_.resize(column_count);
  pool.run_tasks(column_count, [&](size_t column, int /*thread_index*/) {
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
    inverse_scales_.push_back(1 / scale);
  }
}

void CenteredInput::find_outliers(TileScheduler& scheduler) {
  std::vector<std::vector<Outlier>> chunks(scheduler.get_chunk_count());
  scheduler.run_tiles({0, values_.row_count}, [&](const Tile& tile) {
    std::vector<Outlier>& outliers = chunks[tile.get_chunk_index()];
    for (uint32_t row = tile.get_rows().begin; row < tile.get_rows().end; ++row) {
      const float* values = values_.get_row(row);
      for (uint32_t column = 0; column < values_.column_count; ++column) {
        // The complement of center_columns.
        const float deviation = values[column] - centers_[column];
        if (!(std::abs(deviation * inverse_scales_[column]) <= kMaxDeviation)) [[unlikely]] {
          outliers.push_back({row, column, deviation});
        }
      }
    }
  });
  for (const std::vector<Outlier>& chunk : chunks) {
    outliers_.insert(outliers_.end(), chunk.begin(), chunk.end());
  }
}

void CenteredInput::quantize_tile(Tile tile, const MatrixView& codes) const {
  const MatrixView centered = tile.allocate_rows(ElementType::kFloat32, values_.column_count);
  get_prefetch_queue().add_rows(values_.get_rows(tile.get_next_rows()));
  center_columns(values_.get_rows(tile.get_rows()), centers_.data(), inverse_scales_.data(), kMaxDeviation,
                 centered);
  copy_rows(centered, codes);
}

MatrixView CenteredInput::select_codes(Tile& tile) const {
  if (codes_.data != nullptr) {
    get_prefetch_queue().add_rows(codes_.get_rows(tile.get_next_rows()));
    return codes_.get_rows(tile.get_rows());
  }
  const MatrixView codes = tile.allocate_rows(ElementType::kInt16, values_.column_count);
  quantize_tile(tile, codes);
  return codes;
}

std::span<const Outlier> CenteredInput::select_outliers(const Tile& tile) const {
  return {std::ranges::lower_bound(outliers_, tile.get_rows().begin, {}, &Outlier::row),
          std::ranges::lower_bound(outliers_, tile.get_rows().end, {}, &Outlier::row)};
}

void CenteredInput::add_outlier_product(const Tile& tile, const MatrixView& weights,
                                        const MatrixView& output) const {
  multiply_outliers(select_outliers(tile), tile.get_rows().begin, /*is_transposed=*/false, weights, output);
}

void CenteredInput::add_outlier_gradient(const Tile& tile, const MatrixView& gradient,
                                         const MatrixView& sums) const {
  multiply_outliers(select_outliers(tile), tile.get_rows().begin, /*is_transposed=*/true, gradient, sums);
}

void CenteredInputs::assign_spare_memory(CenteredInput& input) {
  const size_t byte_count = input.get_code_bytes();
  const auto bytes =
      std::ranges::find_if(spare_memory_, [&](auto spare) { return spare.size() >= byte_count; });
  if (bytes == spare_memory_.end()) {
    return;
  }
  const MatrixView& values = input.values_;
  input.row_scales_.resize(values.row_count);
  input.codes_ = {bytes->data(),       ElementType::kInt16, values.row_count,
                  values.column_count, values.column_count, input.row_scales_.data()};
  *bytes = bytes->subspan(byte_count);
}

void CenteredInputs::start_pass(ElementType type, TileScheduler& scheduler) {
  if (type == ElementType::kInt16 && !has_valid_codes_) {
    for (CenteredInput& input : inputs_) {
      if (input.scales_.empty()) {
        input.compute_scales(scheduler.get_pool());
        input.find_outliers(scheduler);
        assign_spare_memory(input);
      }
      scheduler.run_tiles({0, input.codes_.row_count}, [&](const Tile& tile) {
        input.quantize_tile(tile, input.codes_.get_rows(tile.get_rows()));
      });
    }
  }
  has_valid_codes_ = type == ElementType::kInt16;
}

}  // namespace halograph
