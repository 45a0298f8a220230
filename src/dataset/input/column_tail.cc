#include "dataset/input/column_tail.h"

#include <algorithm>
#include <functional>

namespace halograph {
namespace {

constexpr size_t kLargestValueCount = 64;
constexpr size_t kMinLargestValueCount = 16;
// Under a power law, k times the logarithm of the ratio of the k-th largest value to the next has the same
// exponential distribution for every k. It exceeds this multiple of its mean once in 22,000 times.
constexpr double kMaxSpacingRatio = 10;
// Where the extreme values are too many for that test, their least is within this factor of the others, and
// they are at most this share of all values. A lognormal column with sigma 3 has 2.4%.
constexpr float kMaxBoundaryRatio = 2;
constexpr double kMaxExtremeShare = 0.04;

}  // namespace

void ColumnTail::add_value(float value, bool is_extreme) {
  if (std::isnan(value)) {
    return;
  }
  ++value_count_;
  if (is_extreme) {
    ++extreme_count_;
    min_extreme_value_ = std::min(min_extreme_value_, value);
  } else {
    max_ordinary_value_ = std::max(max_ordinary_value_, value);
  }
  if (value > (largest_values_.size() < kLargestValueCount ? 0 : largest_values_.back())) {
    largest_values_.insert(std::ranges::upper_bound(largest_values_, value, std::greater()), value);
    largest_values_.resize(std::min(largest_values_.size(), kLargestValueCount));
  }
}

bool ColumnTail::is_continuous() const {
  if (extreme_count_ == 0) {
    return true;
  }
  const std::vector<float>& values = largest_values_;
  // A largest value that occurs three times is a marker or a cap.
  if (values.size() < kMinLargestValueCount || values[0] == values[2]) {
    return false;
  }
  if (extreme_count_ >= values.size() &&
      (min_extreme_value_ > kMaxBoundaryRatio * max_ordinary_value_ ||
       static_cast<double>(extreme_count_) > kMaxExtremeShare * static_cast<double>(value_count_))) {
    return false;
  }
  double spacing_sum = 0;
  double max_spacing = 0;
  for (size_t rank = 1; rank < values.size(); ++rank) {
    const double spacing = static_cast<double>(rank) * std::log(double{values[rank - 1]} / values[rank]);
    spacing_sum += spacing;
    max_spacing = rank <= extreme_count_ ? std::max(max_spacing, spacing) : max_spacing;
  }
  return max_spacing * static_cast<double>(values.size() - 2) <=
         kMaxSpacingRatio * (spacing_sum - max_spacing);
}

}  // namespace halograph
