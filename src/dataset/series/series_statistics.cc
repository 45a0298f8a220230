#include "dataset/series/series_statistics.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "common/error.h"
#include "dataset/input/column_scaling.h"

namespace halograph {
namespace {

// Every channel is standardized, so each one counts as badly scaled.
constexpr ScalingLimits kChannelLimits = {.min_deviation = HUGE_VAL};

ColumnStatistics compute_channel_statistics(const Dataset& dataset, uint32_t chunk_step_count,
                                            const ScalingOptions& options, ProgressMeter& progress) {
  const DatasetInfo& info = dataset.get_info();
  const int64_t step_count = info.series->validation_begin;
  std::vector<ShardId> shards(info.shard_offsets.size() - 1);
  std::iota(shards.begin(), shards.end(), 0);
  const std::unique_ptr<SeriesReader> reader = dataset.open_series(shards);
  LargeVector<float> readings;
  // Only a series with extreme readings is scanned twice, so the progress covers the first scan.
  uint32_t work_per_chunk = chunk_step_count;
  const auto scan_readings = [&](const VisitRows& visit_rows) {
    for (int64_t step = 0; step < step_count; step += chunk_step_count) {
      reader->read_readings({step, std::min(step + chunk_step_count, step_count)}, readings);
      visit_rows(readings);
      progress.add_work(work_per_chunk);
    }
    work_per_chunk = 0;
  };
  progress.begin_phase("standardizing the series", 0.999, step_count + 1);
  return compute_column_statistics(info.series->channel_count, kChannelLimits, options, scan_readings,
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
  const auto format_channel = [&](uint32_t channel) {
    return info.label_names.empty() ? fmt::to_string(channel)
                                    : fmt::format("{:?}", info.label_names[channel]);
  };
  for (const auto& [channel, outliers] : statistics.outliers) {
    const std::string description = fmt::format(
        "channel {} has outliers, such as {}, and {} in all in the training period, that would decide its "
        "scale",
        format_channel(channel), outliers.farthest_value, outliers.count);
    // Readings are targets too, and clipping would bias a model of a heavy-tailed quantity.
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
      notes.push_back(
          fmt::format("warning: channel {} has no reading in the training period", format_channel(channel)));
    } else {
      scalings.push_back(make_channel_scaling(statistics, channel));
    }
  }
  return scalings;
}

}  // namespace halograph
