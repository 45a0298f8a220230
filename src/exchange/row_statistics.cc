#include "exchange/row_statistics.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "common/random.h"

namespace halograph {
namespace {

constexpr uint32_t kSampleRowCount = 256;
// An outlier's largest magnitude exceeds that of 90% of the nonzero rows by this factor.
constexpr float kOutlierFactor = 16;
// Sums over the sample stay finite.
constexpr float kMaxMagnitude = 0x1p100F;

struct SampledRow {
  const float* values;
  float peak;  // may be NaN
};

// Compares magnitudes as integers, where NaN is the largest.
float find_peak(const float* values, uint32_t width) {
  int32_t peak = 0;
#pragma omp simd reduction(max : peak)
  for (uint32_t column = 0; column < width; ++column) {
    peak = std::max(peak, std::bit_cast<int32_t>(values[column]) & INT32_MAX);
  }
  return std::bit_cast<float>(peak);
}

// One row of each of kSampleRowCount equal ranges.
std::vector<SampledRow> sample_rows(const MatrixView& rows, uint32_t width, uint64_t key) {
  std::vector<SampledRow> sample(std::min(kSampleRowCount, rows.row_count));
  for (size_t index = 0; index < sample.size(); ++index) {
    const size_t begin = index * rows.row_count / sample.size();
    const size_t end = (index + 1) * rows.row_count / sample.size();
    sample[index].values = rows.get_row(begin + convert_to_index(mix_bits(key + index), end - begin));
    sample[index].peak = find_peak(sample[index].values, width);
  }
  return sample;
}

void remove_outliers(std::vector<SampledRow>& sample) {
  std::vector<float> peaks;
  peaks.reserve(sample.size());
  for (const SampledRow& row : sample) {
    if (row.peak > 0 && row.peak <= kMaxMagnitude) {
      peaks.push_back(row.peak);
    }
  }
  float max_peak = 0;
  if (!peaks.empty()) {
    const auto percentile = peaks.begin() + (std::ssize(peaks) - 1) * 9 / 10;
    std::ranges::nth_element(peaks, percentile);
    max_peak = std::min(*percentile * kOutlierFactor, kMaxMagnitude);
  }
  std::erase_if(sample, [&](const SampledRow& row) { return !(row.peak <= max_peak); });
}

}  // namespace

RowStatistics measure_rows(const MatrixView& rows, uint32_t width, uint64_t key) {
  std::vector<SampledRow> sample = sample_rows(rows, width, key);
  remove_outliers(sample);
  RowStatistics statistics = {std::vector<float>(width)};
  if (sample.empty()) {
    return statistics;
  }
  // Sums of differences from one row keep a constant column's mean exact.
  float* means = statistics.column_means.data();
  const float* origin = sample.front().values;
  for (const SampledRow& row : sample) {
#pragma omp simd
    for (uint32_t column = 0; column < width; ++column) {
      means[column] += row.values[column] - origin[column];
    }
  }
  const auto row_count = static_cast<float>(sample.size());
  for (uint32_t column = 0; column < width; ++column) {
    means[column] = origin[column] + means[column] / row_count;
  }
  std::vector<float> deviations(width);
  for (const SampledRow& row : sample) {
#pragma omp simd
    for (uint32_t column = 0; column < width; ++column) {
      deviations[column] += std::abs(row.values[column] - means[column]);
    }
  }
  statistics.scale = static_cast<float>(std::accumulate(deviations.begin(), deviations.end(), 0.0) /
                                        (static_cast<double>(row_count) * width));
  return statistics;
}

}  // namespace halograph
