#include "dataset/series/series_statistics.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

namespace halograph {
namespace {

// The sums are of the differences from the first reading, so that the variance does not cancel.
struct ChannelSums {
  void add_reading(float reading) {
    if (!std::isnan(reading)) {
      origin = count == 0 ? reading : origin;
      ++count;
      sum += reading - origin;
      square_sum += (reading - origin) * (reading - origin);
    }
  }

  double origin = 0;
  double count = 0;
  double sum = 0;
  double square_sum = 0;
};

}  // namespace

std::vector<ColumnScaling> compute_channel_scalings(const Dataset& dataset, uint32_t chunk_step_count,
                                                    std::vector<std::string>& notes,
                                                    ProgressMeter& progress) {
  const DatasetInfo& info = dataset.get_info();
  const uint32_t channel_count = info.series->channel_count;
  const int64_t step_count = info.series->validation_begin;
  std::vector<ShardId> shards(info.shard_offsets.size() - 1);
  std::iota(shards.begin(), shards.end(), 0);
  const std::unique_ptr<SeriesReader> reader = dataset.open_series(shards);
  std::vector<ChannelSums> channels(channel_count);
  LargeVector<float> readings;
  progress.begin_phase("standardizing the series", 0.999, step_count + 1);
  for (int64_t step = 0; step < step_count; step += chunk_step_count) {
    reader->read_readings({step, std::min(step + chunk_step_count, step_count)}, readings);
    for (uint32_t channel = 0; channel < channel_count; ++channel) {
      ChannelSums sums = channels[channel];
      for (size_t index = channel; index < readings.size(); index += channel_count) {
        sums.add_reading(readings[index]);
      }
      channels[channel] = sums;
    }
    progress.add_work(chunk_step_count);
  }
  std::vector<ColumnScaling> scalings;
  for (uint32_t channel = 0; channel < channel_count && step_count > 0; ++channel) {
    const ChannelSums& sums = channels[channel];
    if (sums.count == 0) {
      notes.push_back(fmt::format("warning: channel {} has no reading in the training period",
                                  info.label_names.empty() ? fmt::to_string(channel)
                                                           : fmt::format("{:?}", info.label_names[channel])));
      continue;
    }
    const double mean = sums.sum / sums.count;
    // Jobs compute with float32. The rounding also hides the order of the sums, which follows the shards.
    const auto deviation =
        static_cast<float>(std::sqrt(std::max(sums.square_sum / sums.count - mean * mean, 0.0)));
    scalings.push_back({channel, channel + 1, static_cast<float>(sums.origin + mean),
                        std::isnormal(deviation) ? deviation : 1});
  }
  return scalings;
}

}  // namespace halograph
