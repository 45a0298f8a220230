// Finds the columns whose units would keep a model from learning. journal/standardization.md has the
// measurements behind the limits.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "common/standardization.h"

namespace halograph {

constexpr double kMinFeatureDeviation = 0.005;
constexpr double kMinTargetDeviation = 0.1;

// Receives whole rows.
using VisitRows = std::function<void(std::span<const float> values)>;

// Returns the rounded mean and standard deviation of each badly scaled column, NaN aside. A column is badly
// scaled if its root mean square exceeds 10, its mean exceeds both 1 and 20 deviations, or its deviation,
// without the dilution by zeros, is below `min_deviation`. If there are more than kMaxScalingCount,
// neighboring columns are pooled. `scan_rows` is called once or twice.
std::vector<ColumnScaling> compute_column_scalings(uint32_t column_count, double min_deviation,
                                                   const std::function<void(const VisitRows&)>& scan_rows);

// The moments of a column, NaN aside.
class ColumnMoments {
 public:
  void add_value(float value);

  uint64_t get_count() const { return count_; }
  uint64_t get_nonzero_count() const { return nonzero_count_; }
  // Both are 0 without values.
  double get_mean() const;
  double get_deviation() const;

 private:
  uint64_t count_ = 0;
  uint64_t nonzero_count_ = 0;
  // The sums are of differences from the first value, so that a large mean does not cancel the variance.
  double first_value_ = 0;
  double sum_ = 0;
  double square_sum_ = 0;
};

}  // namespace halograph
