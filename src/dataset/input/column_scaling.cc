#include "dataset/input/column_scaling.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <string>

#include "common/arithmetic.h"
#include "dataset/input/column_tail.h"
#include "dataset/input/inlier_range.h"

namespace halograph {
namespace {

constexpr double kMaxRootMeanSquare = 10;
// Fewer values do not show which ones are ordinary.
constexpr uint64_t kMinInlierCount = 16;
// An outlier is clipped to this multiple of the farthest inlier's distance from the mean.
constexpr double kLimitFactor = 1.5;

double round_to_digits(double value, int digit_count) {
  return std::stod(fmt::format("{:.{}g}", value, digit_count));
}

// Dividing by the deviation of such a column would magnify its rounding errors.
bool is_constant(const ColumnMoments& moments) {
  return moments.get_deviation() <= std::abs(moments.get_mean()) * std::numeric_limits<float>::epsilon();
}

// Whether the deviation, without its dilution by zeros, is below `min_deviation`.
bool is_deviation_below(const ColumnMoments& moments, double min_deviation) {
  return moments.get_deviation() * std::sqrt(moments.get_count()) <
         min_deviation * std::sqrt(moments.get_nonzero_count());
}

bool is_badly_scaled(const ColumnMoments& moments, const ScalingLimits& limits) {
  const double mean = moments.get_mean();
  const double deviation = moments.get_deviation();
  const bool is_shifted = moments.get_nonzero_count() == moments.get_count() &&
                          std::abs(mean) > limits.max_mean_in_deviations * deviation;
  return std::hypot(mean, deviation) > kMaxRootMeanSquare ||
         (!is_constant(moments) && (is_shifted || is_deviation_below(moments, limits.min_deviation)));
}

// Rounding shortens the text of a job's record, and makes the order of the rows irrelevant.
ColumnScaling make_scaling(uint32_t begin, uint32_t end, const ColumnMoments& moments) {
  const double mean = moments.get_mean();
  const double scale = round_to_digits(is_constant(moments) ? std::abs(mean) : moments.get_deviation(), 3);
  const double unit = std::pow(10, std::floor(std::log10(scale)) - 2);
  return {begin, end, round_to_digits(std::round(mean / unit) * unit + 0.0, 12), scale};
}

// A column that has values outside its inlier range.
struct OutlierCandidate {
  // Returns `value`, or NaN for an outlier.
  float add_value(float value) {
    const bool is_outlier = value < inlier_range.minimum || value > inlier_range.maximum;
    if (!tails.empty()) {
      tails[0].add_value(-value, value < inlier_range.minimum);
      tails[1].add_value(value, value > inlier_range.maximum);
    }
    ValueRange& extent = is_outlier ? outlier_extent : inlier_extent;
    extent = {std::min<double>(extent.minimum, value), std::max<double>(extent.maximum, value)};
    return is_outlier ? std::numeric_limits<float>::quiet_NaN() : value;
  }

  uint32_t column = 0;
  ValueRange inlier_range;
  std::vector<ColumnTail> tails;  // the lower and the upper one, if heavy tails are kept
  ValueRange inlier_extent = {HUGE_VAL, -HUGE_VAL};
  ValueRange outlier_extent = {HUGE_VAL, -HUGE_VAL};
};

std::optional<ColumnOutliers> describe_outliers(const OutlierCandidate& candidate, const ColumnMoments& all,
                                                const ColumnMoments& inliers, const ScalingLimits& limits) {
  constexpr uint64_t kMinValuesPerOutlier = 100;
  const uint64_t count = all.get_count() - inliers.get_count();
  // Frequent values that differ are the content of a well scaled column, such as one of probabilities.
  const bool hides_bad_scale = is_badly_scaled(inliers, limits) &&
                               (count * kMinValuesPerOutlier <= all.get_count() ||
                                candidate.outlier_extent.minimum == candidate.outlier_extent.maximum);
  if (inliers.get_count() < kMinInlierCount || is_constant(inliers) ||
      all.get_deviation() <= limits.max_deviation_ratio * inliers.get_deviation() ||
      !(is_badly_scaled(all, limits) || hides_bad_scale)) {
    return std::nullopt;
  }
  const auto get_distance = [&](double value) { return std::abs(value - inliers.get_mean()); };
  const auto find_farthest = [&](const ValueRange& extent) {
    return std::ranges::max(extent.minimum, extent.maximum, {}, get_distance);
  };
  return ColumnOutliers{count, static_cast<float>(find_farthest(candidate.outlier_extent)),
                        get_distance(find_farthest(candidate.inlier_extent))};
}

// Returns a column that pools of `pool_width` columns leave with outliers or with nearly equal values.
std::optional<uint32_t> find_unpoolable_column(const ColumnStatistics& statistics,
                                               std::span<const ColumnMoments> pools, uint32_t pool_width,
                                               const ScalingLimits& limits) {
  constexpr double kMinPooledDeviation = 0.1;
  for (uint32_t column = 0; column < statistics.moments.size(); ++column) {
    const ColumnMoments& moments = statistics.moments[column];
    const ColumnMoments& pool = pools[column / pool_width];
    const bool is_pool_scaled = is_badly_scaled(pool, limits);
    const bool is_flattened =
        (is_pool_scaled || is_badly_scaled(moments, limits)) && !is_constant(moments) &&
        moments.get_nonzero_count() >= kMinInlierCount &&
        is_deviation_below(moments, kMinPooledDeviation * (is_pool_scaled ? pool.get_deviation() : 1));
    if (is_flattened || statistics.outliers.contains(column)) {
      return column;
    }
  }
  return std::nullopt;
}

}  // namespace

ColumnStatistics compute_column_statistics(uint32_t column_count, const ScalingLimits& limits,
                                           const ScalingOptions& options, const ScanRows& scan_rows,
                                           Summation summation) {
  if (options.outlier_policy == OutlierPolicy::kKeep) {
    return {compute_column_moments(column_count, /*pool_width=*/1, scan_rows, summation)};
  }
  std::optional<InlierRangeFinder> finder(column_count);
  const auto scan_and_sample_rows = [&](const VisitRows& visit_rows) {
    scan_rows([&](std::span<const float> values) {
      finder->add_rows(values);
      visit_rows(values);
    });
  };
  ColumnStatistics statistics{
      compute_column_moments(column_count, /*pool_width=*/1, scan_and_sample_rows, summation)};
  std::vector<OutlierCandidate> candidates;
  for (uint32_t column = 0; column < column_count; ++column) {
    const ColumnMoments& moments = statistics.moments[column];
    const bool is_sparse = 2 * moments.get_nonzero_count() < moments.get_count();
    if (const std::optional<ValueRange> range = finder->find_inlier_range(column, is_sparse)) {
      candidates.push_back({column, *range, std::vector<ColumnTail>(options.keeps_heavy_tails ? 2 : 0)});
    }
  }
  finder.reset();
  if (candidates.empty()) {
    return statistics;
  }
  const auto scan_inliers = [&](const VisitRows& visit_rows) {
    std::vector<float> inliers;
    scan_rows([&](std::span<const float> values) {
      inliers.clear();
      for (size_t offset = 0; offset < values.size(); offset += column_count) {
        for (OutlierCandidate& candidate : candidates) {
          inliers.push_back(candidate.add_value(values[offset + candidate.column]));
        }
      }
      visit_rows(inliers);
    });
  };
  const std::vector<ColumnMoments> inlier_moments =
      compute_column_moments(candidates.size(), /*pool_width=*/1, scan_inliers, summation);
  for (size_t index = 0; index < candidates.size(); ++index) {
    ColumnMoments& moments = statistics.moments[candidates[index].column];
    const auto outliers = describe_outliers(candidates[index], moments, inlier_moments[index], limits);
    if (outliers && options.keeps_heavy_tails &&
        std::ranges::all_of(candidates[index].tails, &ColumnTail::is_continuous)) {
      statistics.has_heavy_tails = true;
    } else if (outliers) {
      statistics.outliers[candidates[index].column] = *outliers;
      moments = inlier_moments[index];
    }
  }
  return statistics;
}

ColumnScalings compute_column_scalings(const ColumnStatistics& statistics, const ScalingLimits& limits,
                                       const ScalingOptions& options, const ScanRows& scan_rows,
                                       Summation summation) {
  const uint32_t column_count = statistics.moments.size();
  ColumnScalings separate{.outliers = statistics.outliers, .has_heavy_tails = statistics.has_heavy_tails};
  for (uint32_t column = 0; column < column_count && separate.scalings.size() <= kMaxScalingCount; ++column) {
    const auto outliers = statistics.outliers.find(column);
    if (outliers != statistics.outliers.end() || is_badly_scaled(statistics.moments[column], limits)) {
      ColumnScaling& scaling =
          separate.scalings.emplace_back(make_scaling(column, column + 1, statistics.moments[column]));
      if (outliers != statistics.outliers.end()) {
        scaling.limit = std::ceil(kLimitFactor * outliers->second.max_inlier_distance / scaling.scale);
      }
    }
  }
  if (separate.scalings.size() <= kMaxPoolCount) {
    return separate;
  }
  const uint32_t pool_width = divide_rounding_up(column_count, kMaxPoolCount);
  const std::vector<ColumnMoments> pools =
      compute_column_moments(column_count, pool_width, scan_rows, summation);
  if (const std::optional<uint32_t> column = find_unpoolable_column(statistics, pools, pool_width, limits);
      column && !options.pools_columns) {
    return separate.scalings.size() <= kMaxScalingCount ? separate
                                                        : ColumnScalings{.unpoolable_column = column};
  }
  ColumnScalings pooled{.has_heavy_tails = statistics.has_heavy_tails};
  for (uint32_t begin = 0; begin < column_count; begin += pool_width) {
    if (const ColumnMoments& pool = pools[begin / pool_width]; is_badly_scaled(pool, limits)) {
      pooled.scalings.push_back(make_scaling(begin, std::min(begin + pool_width, column_count), pool));
    }
  }
  return pooled;
}

}  // namespace halograph
