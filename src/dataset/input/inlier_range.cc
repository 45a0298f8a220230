#include "dataset/input/inlier_range.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace halograph {
namespace {

constexpr uint32_t kTotalSampleCapacity = 1 << 20;
constexpr uint32_t kMinSampleCapacity = 16;
constexpr uint32_t kMaxSampleCapacity = 256;
// The range extends this many times as far from the median as all but the farthest distinct values do. For
// a normal distribution that is 13 deviations.
constexpr double kRangeFactor = 8;

// A bijection, so that equal hashes mean equal values.
uint32_t hash_value(float value) {
  const uint32_t product = std::bit_cast<uint32_t>(value) * 0x9e3779b1U;
  return (product ^ product >> 16) * 0x85ebca6bU;
}

}  // namespace

InlierRangeFinder::InlierRangeFinder(uint32_t column_count)
    : sample_capacity_(
          std::clamp(kTotalSampleCapacity / column_count, kMinSampleCapacity, kMaxSampleCapacity)),
      columns_(column_count, {.minimum = HUGE_VALF, .maximum = -HUGE_VALF}),
      samples_(size_t{column_count} * sample_capacity_),
      magnitude_counts_(sample_capacity_ == kMaxSampleCapacity ? column_count : 0) {}

void InlierRangeFinder::add_rows(std::span<const float> values) {
  for (size_t offset = 0; offset < values.size(); offset += columns_.size()) {
    for (uint32_t index = 0; index < columns_.size(); ++index) {
      // The sum turns -0 into 0.
      const float value = values[offset + index] + 0.0F;
      if (std::isnan(value)) {
        continue;
      }
      Column& column = columns_[index];
      column.minimum = std::min(column.minimum, value);
      column.maximum = std::max(column.maximum, value);
      if (!magnitude_counts_.empty() && value != 0) {
        ++magnitude_counts_[index][std::bit_cast<uint32_t>(value) >> 24 & 0x7f];
      }
      if (const uint32_t hash = hash_value(value); hash <= column.max_hash) {
        insert_value(index, value, hash);
      }
    }
  }
}

void InlierRangeFinder::insert_value(uint32_t column, float value, uint32_t hash) {
  uint32_t& size = columns_[column].sample_size;
  float* const sample = &samples_[size_t{column} * sample_capacity_];
  float* const position = std::ranges::lower_bound(sample, sample + size, hash, {}, hash_value);
  if (position != sample + size && *position == value) {
    return;
  }
  size = std::min(size + 1, sample_capacity_);
  std::copy_backward(position, sample + size - 1, sample + size);
  *position = value;
  if (size == sample_capacity_) {
    columns_[column].max_hash = hash_value(sample[size - 1]);
  }
}

// A bound of all but a twentieth of the nonzero values.
double InlierRangeFinder::compute_max_magnitude(uint32_t column) const {
  if (magnitude_counts_.empty()) {
    return HUGE_VAL;
  }
  MagnitudeCounts counts;
  std::partial_sum(magnitude_counts_[column].begin(), magnitude_counts_[column].end(), counts.begin());
  const auto bin = std::ranges::lower_bound(counts, counts.back() - counts.back() / 20) - counts.begin();
  return std::ldexp(1.0, 2 * static_cast<int>(bin) - 125);
}

std::optional<ValueRange> InlierRangeFinder::find_inlier_range(uint32_t column, bool is_sparse) const {
  const auto [minimum, maximum, size, max_hash] = columns_[column];
  // Either of two values may be the ordinary one.
  if (size < 3) {
    return std::nullopt;
  }
  const std::span sample = std::span(samples_).subspan(size_t{column} * sample_capacity_, size);
  std::vector<double> values(sample.begin(), sample.end());
  std::ranges::nth_element(values, values.begin() + size / 2);
  const double median = values[size / 2];
  std::ranges::transform(values, values.begin(), [&](double value) { return std::abs(value - median); });
  // A tenth, but a column of few distinct values may have several markers too.
  const uint32_t farthest_count = std::max(size / 10, std::min(size / 3, 3U));
  const auto distance = values.end() - 1 - farthest_count;
  std::ranges::nth_element(values, distance);
  const double max_magnitude = kRangeFactor * compute_max_magnitude(column);
  ValueRange range = {std::max(median - kRangeFactor * *distance, -max_magnitude),
                      std::min(median + kRangeFactor * *distance, max_magnitude)};
  if (is_sparse) {
    range = {std::min(range.minimum, 0.0), std::max(range.maximum, 0.0)};
  }
  return minimum < range.minimum || maximum > range.maximum ? std::optional(range) : std::nullopt;
}

}  // namespace halograph
