#include "dataset/road_sensor_readings.h"

#include <algorithm>

#include "common/parallel.h"
#include "dataset/npy.h"

namespace halograph::road_sensor {
namespace {

// Monday, 1 January 2024.
constexpr int64_t kStartSeconds = 1'704'067'200;
constexpr int64_t kIntervalSeconds = 300;
constexpr int64_t kStepsPerHour = 12;
constexpr int64_t kCorridorDelay = kStepsPerHour / 2;
constexpr float kMissingShare = 0.02F;
constexpr uint64_t kReadingsPerTask = 1 << 16;

enum class ReadingStream : uint8_t { kEquipment = 100, kFreeSpeed, kCongestion, kNoise, kOutage };

// From 0 to 1. It has peaks at 8:00 and at 17:30 on working days.
float compute_rush(int64_t step) {
  const float hour = static_cast<float>(step % (24 * kStepsPerHour)) / kStepsPerHour;
  const auto compute_peak = [&](float center) { return std::max(1 - std::abs(hour - center) / 2, 0.0F); };
  return step / (24 * kStepsPerHour) % 7 < 5 ? compute_peak(8) + compute_peak(17.5F) : 0;
}

// From 0 to 1. It interpolates between a random value for each hour.
float compute_congestion(uint64_t seed, uint32_t district, int64_t step) {
  const auto draw_level = [&](int64_t hour) {
    const float level = convert_to_unit_interval(hash_keys(seed, ReadingStream::kCongestion, district, hour));
    return level * level;
  };
  const float weight = static_cast<float>(step % kStepsPerHour) / kStepsPerHour;
  return (1 - weight) * draw_level(step / kStepsPerHour) + weight * draw_level(step / kStepsPerHour + 1);
}

float compute_speed(const RoadSensorGraph& graph, uint64_t seed, uint32_t position, int64_t step) {
  if (convert_to_unit_interval(hash_keys(seed, ReadingStream::kOutage, position, step)) < kMissingShare) {
    return NAN;
  }
  const uint32_t district = position / kDistrictSize;
  const uint32_t partner = graph.get_partner(district, position % kDistrictSize / kCorridorWidth);
  return 90 + 20 * convert_to_unit_interval(hash_keys(seed, ReadingStream::kFreeSpeed, district)) -
         30 * compute_rush(step) - 25 * compute_congestion(seed, district, step + kCorridorDelay) -
         20 * compute_congestion(seed, partner, step) +
         2 * convert_to_normal(hash_keys(seed, ReadingStream::kNoise, position, step));
}

// The first district always has readings.
std::vector<uint32_t> list_sensor_positions(const RoadSensorGraph& graph, const RoadSensorOptions& options) {
  std::vector<uint32_t> positions;
  for (uint32_t district = 0; district < graph.get_district_count(); ++district) {
    const float draw = convert_to_unit_interval(hash_keys(options.seed, ReadingStream::kEquipment, district));
    const uint32_t first = district * kDistrictSize;
    const uint32_t end = district == 0 || draw < options.reading_share ? first + kSensorCount : first;
    for (uint32_t position = first; position < std::min(end, options.node_count); ++position) {
      positions.push_back(position);
    }
  }
  return positions;
}

}  // namespace

void write_readings(const RoadSensorGraph& graph, const RoadSensorOptions& options,
                    const std::filesystem::path& directory, ProgressMeter& progress) {
  const std::vector<uint32_t> positions = list_sensor_positions(graph, options);
  std::vector<int32_t> nodes(positions.size());
  std::ranges::transform(positions, nodes.begin(),
                         [&](uint32_t position) { return graph.get_input_node_id(position); });
  write_npy_file(directory / "series_node_index.npy", nodes);

  const NpyWriter<int64_t> time_writer(directory / "timestamps.npy");
  const NpyWriter<float> reading_writer(directory / "series.npy");
  const uint64_t value_count = options.time_step_count * positions.size();
  progress.begin_phase("writing readings", 0.95, value_count);
  ThreadPool(get_core_count())
      .run_tasks(divide_rounding_up(value_count, kReadingsPerTask), [&](size_t task, int) {
        const uint64_t begin = task * kReadingsPerTask;
        std::vector<float> readings(std::min(kReadingsPerTask, value_count - begin));
        std::vector<int64_t> times;
        for (uint64_t index = begin; index < begin + readings.size(); ++index) {
          const auto step = static_cast<int64_t>(index / positions.size());
          readings[index - begin] =
              compute_speed(graph, options.seed, positions[index % positions.size()], step);
          times.insert(times.end(), index % positions.size() == 0 ? 1 : 0,
                       kStartSeconds + step * kIntervalSeconds);
        }
        reading_writer.write_values_at(begin, readings);
        time_writer.write_values_at(divide_rounding_up(begin, positions.size()), times);
        progress.add_work(readings.size());
      });
  reading_writer.finish_file({options.time_step_count, positions.size()});
  time_writer.finish_file({options.time_step_count});
}

}  // namespace halograph::road_sensor
