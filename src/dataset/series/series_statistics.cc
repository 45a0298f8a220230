#include "dataset/series/series_statistics.h"

#include <fmt/format.h>

#include <cmath>
#include <map>
#include <numeric>

#include "common/error.h"
#include "dataset/input/column_scaling.h"

namespace halograph {
namespace {

// Every channel is standardized, so each one counts as badly scaled.
constexpr ScalingLimits kChannelLimits = {.min_deviation = HUGE_VAL};

// A reading within this many deviations of the mean is never isolated.
constexpr double kMaxOrdinaryDistance = 32;

std::string format_channel(const DatasetInfo& info, uint32_t channel) {
  return info.label_names.empty() ? fmt::to_string(channel) : fmt::format("{:?}", info.label_names[channel]);
}

// The scan calls visit_range(range) after each chunk of `steps`.
ScanRows make_reading_scan(const Dataset& dataset, TimeRange steps, uint32_t chunk_step_count,
                           const std::function<void(TimeRange)>& visit_range = {}) {
  std::vector<ShardId> shards(dataset.get_info().shard_offsets.size() - 1);
  std::iota(shards.begin(), shards.end(), 0);
  return [=, reader = std::shared_ptr(dataset.open_series(shards))](const VisitRows& visit_rows) {
    LargeVector<float> readings;
    for (int64_t step = steps.begin; step < steps.end; step += chunk_step_count) {
      const TimeRange range = {step, std::min(step + chunk_step_count, steps.end)};
      reader->read_readings(range, readings);
      visit_rows(readings);
      if (visit_range) {
        visit_range(range);
      }
    }
  };
}

ColumnStatistics compute_channel_statistics(const Dataset& dataset, uint32_t chunk_step_count,
                                            ScalingOptions options, ProgressMeter& progress) {
  const SeriesInfo& series = *dataset.get_info().series;
  // Only a series with extreme readings is scanned twice, so the progress covers the first scan.
  progress.begin_phase("standardizing the series", 0.999, series.validation_begin + 1);
  // Readings are targets too, and clipping would bias a model of a heavy-tailed quantity.
  options.keeps_heavy_tails = !options.outlier_policy;
  return compute_column_statistics(
      series.channel_count, kChannelLimits, options,
      make_reading_scan(dataset, series.get_period(Split::kTrain), chunk_step_count,
                        [&](TimeRange range) { progress.add_work(range.get_step_count()); }),
      Summation::kRounded);
}

ColumnScaling make_channel_scaling(const ColumnStatistics& statistics, uint32_t channel) {
  const ColumnMoments& moments = statistics.moments[channel];
  if (const auto outliers = statistics.outliers.find(channel); outliers != statistics.outliers.end()) {
    // A single column is never pooled, so it needs no further scan.
    const ColumnScalings result = compute_column_scalings(
        {{moments}, {{0, outliers->second}}}, kChannelLimits, {}, /*scan_rows=*/{}, Summation::kRounded);
    const ColumnScaling& scaling = result.scalings.front();
    return {channel, channel + 1, scaling.offset, scaling.scale, scaling.limit};
  }
  // Jobs compute with float32. The rounding also hides the order of the sums, which follows the shards.
  const auto deviation = static_cast<float>(moments.get_deviation());
  return {channel, channel + 1, static_cast<float>(moments.get_mean()),
          std::isnormal(deviation) ? deviation : 1};
}

}  // namespace

std::vector<ColumnScaling> compute_channel_scalings(const Dataset& dataset, uint32_t chunk_step_count,
                                                    const ScalingOptions& options,
                                                    std::vector<std::string>& notes,
                                                    ProgressMeter& progress) {
  const DatasetInfo& info = dataset.get_info();
  const ColumnStatistics statistics =
      compute_channel_statistics(dataset, chunk_step_count, options, progress);
  for (const auto& [channel, outliers] : statistics.outliers) {
    const std::string description = fmt::format(
        "channel {} has outliers, such as {}, and {} in all in the training period, that would decide its "
        "scale",
        format_channel(info, channel), outliers.farthest_value, outliers.count);
    if (!options.outlier_policy) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{}; pass --missing-reading {} if that marks a missing reading, --outliers clip if they are "
          "errors, or --outliers keep if the model should predict them",
          description, outliers.farthest_value);
    }
    notes.push_back(fmt::format(
        "warning: {}, so the standardization clips them; see --outliers and --missing-reading", description));
  }
  std::vector<ColumnScaling> scalings;
  for (uint32_t channel = 0; channel < info.series->channel_count && info.series->validation_begin > 0;
       ++channel) {
    if (statistics.moments[channel].get_count() == 0) {
      notes.push_back(fmt::format("warning: channel {} has no reading in the training period",
                                  format_channel(info, channel)));
    } else {
      scalings.push_back(make_channel_scaling(statistics, channel));
    }
  }
  return scalings;
}

void check_no_reading_is_isolated(const Dataset& dataset, uint32_t chunk_step_count, int64_t first_step,
                                  std::span<const ValueRange> extents,
                                  std::span<const ColumnScaling> scalings) {
  const DatasetInfo& info = dataset.get_info();
  const SeriesInfo& series = *info.series;
  // By channel, its reading that is farthest from the mean, if that is far.
  std::map<uint32_t, double> far_readings;
  for (const ColumnScaling& scaling : scalings) {
    const auto get_distance = [&](double reading) { return std::abs(reading - scaling.offset); };
    for (uint32_t channel = scaling.begin; channel < std::min(scaling.end, series.channel_count); ++channel) {
      const auto [minimum, maximum] = extents[channel];
      if (const double reading = std::ranges::max(minimum, maximum, {}, get_distance);
          !scaling.limit && minimum <= maximum &&
          get_distance(reading) > kMaxOrdinaryDistance * scaling.scale) {
        far_readings[channel] = reading;
      }
    }
  }
  if (far_readings.empty()) {
    return;
  }
  // Earlier readings show what is ordinary if the new ones are few, or all markers.
  constexpr int64_t kEarlierReadingCount = 4096;
  const TimeRange steps = {std::max<int64_t>(first_step - 1 - kEarlierReadingCount / series.sensor_count, 0),
                           series.time_count};
  // However rare, such a reading ruins the forecasts of its windows.
  ScalingLimits limits = kChannelLimits;
  limits.max_deviation_ratio = 0;
  const ColumnStatistics statistics =
      compute_column_statistics(series.channel_count, limits, {.keeps_heavy_tails = true},
                                make_reading_scan(dataset, steps, chunk_step_count), Summation::kRounded);
  for (const auto& [channel, reading] : far_readings) {
    const ColumnMoments& moments = statistics.moments[channel];
    if (const auto outliers = statistics.outliers.find(channel);
        outliers != statistics.outliers.end() &&
        std::abs(reading - moments.get_mean()) > outliers->second.max_inlier_distance) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "channel {0} has outliers, such as {1}, and {2} in all, that would distort the forecasts and "
          "the metrics; pass --missing-reading {1} if that marks a missing reading, replace errors with "
          "NaN, or pass --outliers keep if they are real",
          format_channel(info, channel), static_cast<float>(reading), outliers->second.count);
    }
  }
}

}  // namespace halograph
