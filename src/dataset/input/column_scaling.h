// Finds the columns whose units would keep a model from learning. journal/standardization.md has the
// measurements behind the limits.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "common/standardization.h"
#include "dataset/input/column_moments.h"
#include "dataset/input/scaling_options.h"

namespace halograph {

struct ScalingLimits {
  // Of the deviation without its dilution by zeros.
  double min_deviation = 0;
  // Applies to a column without zeros.
  double max_mean_in_deviations = 0;
  // Outliers count if they raise the deviation by more than this factor.
  double max_deviation_ratio = 4;
};

constexpr ScalingLimits kFeatureLimits = {.min_deviation = 0.005, .max_mean_in_deviations = 12};
constexpr ScalingLimits kTargetLimits = {.min_deviation = 0.1, .max_mean_in_deviations = 4};

// The values that lie so far from a column's others that they would decide its deviation.
struct ColumnOutliers {
  uint64_t count = 0;
  float farthest_value = 0;
  // Of the other values, from their mean.
  double max_inlier_distance = 0;
};

struct ColumnStatistics {
  // Without the outliers.
  std::vector<ColumnMoments> moments;
  // By column.
  std::map<uint32_t, ColumnOutliers> outliers;
  // Whether ScalingOptions::keeps_heavy_tails has kept values that would be outliers.
  bool has_heavy_tails = false;
};

// Only a column that is badly scaled with or without its outliers has any. `scan_rows` is called once or
// twice.
ColumnStatistics compute_column_statistics(uint32_t column_count, const ScalingLimits& limits,
                                           const ScalingOptions& options, const ScanRows& scan_rows,
                                           Summation summation);

struct ColumnScalings {
  std::vector<ColumnScaling> scalings;
  // Of the scalings that have a limit.
  std::map<uint32_t, ColumnOutliers> outliers;
  // Present, with no scalings, if more than kMaxScalingCount are needed: a column that its neighbors'
  // statistics do not suit.
  std::optional<uint32_t> unpoolable_column;
  bool has_heavy_tails = false;  // as in ColumnStatistics
};

// Returns the rounded mean and standard deviation of each badly scaled column, NaN and outliers aside. A
// column is badly scaled if its root mean square exceeds 10, if it is not constant and outside `limits`, or
// if it has outliers. If there are more than kMaxPoolCount, neighboring columns of similar scales are pooled.
// The other arguments are those from which `statistics` were computed. `scan_rows` is called at most once.
ColumnScalings compute_column_scalings(const ColumnStatistics& statistics, const ScalingLimits& limits,
                                       const ScalingOptions& options, const ScanRows& scan_rows,
                                       Summation summation);

}  // namespace halograph
