#include "dataset/series_format.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "common/arithmetic.h"
#include "common/checksum.h"
#include "common/error.h"
#include "common/timestamp.h"

namespace halograph {
namespace {

// By TimeNotation.
constexpr std::array<std::string_view, 3> kNotationNames = {"local", "utc", "unix_seconds"};

bool is_within_limits(const SeriesInfo& series) {
  return series.start_time >= kMinTimestamp && series.start_time <= kMaxTimestamp && series.time_count >= 1 &&
         series.time_count <= kMaxTimeCount && series.interval_microseconds >= 1 &&
         series.interval_microseconds <= 2 * (kMaxTimestamp - kMinTimestamp) / series.time_count &&
         series.validation_begin >= 0 && series.validation_begin <= series.test_begin &&
         series.test_begin <= series.time_count && series.sensor_count >= 1 && series.channel_count >= 1 &&
         series.channel_count <= kMaxChannelCount;
}

}  // namespace

uint64_t compute_block_hash(std::span<const char> readings, uint64_t chunk_key, ShardId shard) {
  return compute_hash({readings.data(), readings.size()}, chunk_key + shard);
}

std::string format_series_file_name(size_t index) { return fmt::format("series_{}.bin", index); }

uint64_t count_chunks(const SeriesStorage& storage) {
  uint64_t chunk_count = 0;
  for (const int64_t step_count : storage.file_step_counts) {
    chunk_count += divide_rounding_up(step_count, storage.chunk_step_count);
  }
  return chunk_count;
}

bool is_valid_storage(const SeriesStorage& storage, const SeriesInfo& series) {
  constexpr uint32_t kMaxUnusedWordCount = 1 << 21;
  int64_t remaining_count = series.time_count;
  for (const int64_t step_count : storage.file_step_counts) {
    if (step_count < 1 || step_count > remaining_count) {
      return false;
    }
    remaining_count -= step_count;
  }
  return remaining_count == 0 && storage.chunk_step_count >= 1 &&
         storage.chunk_step_count <= kMaxChunkStepCount &&
         storage.file_step_counts.size() <= kMaxSeriesFileCount &&
         storage.unused_node_word_count <= kMaxUnusedWordCount;
}

void to_json(nlohmann::json& object, const SeriesStorage& storage) {
  object = {{"chunk_step_count", storage.chunk_step_count},
            {"file_step_counts", storage.file_step_counts},
            {"unused_node_word_count", storage.unused_node_word_count}};
}

void from_json(const nlohmann::json& object, SeriesStorage& storage) {
  storage = {object.at("chunk_step_count"), object.at("file_step_counts"),
             object.at("unused_node_word_count")};
}

nlohmann::json format_series_info(const SeriesInfo& series) {
  nlohmann::json object = {{"start_microseconds", series.start_time},
                           {"interval_microseconds", series.interval_microseconds},
                           {"time_notation", kNotationNames.at(static_cast<size_t>(series.time_notation))},
                           {"time_count", series.time_count},
                           {"validation_begin", series.validation_begin},
                           {"test_begin", series.test_begin},
                           {"sensor_count", series.sensor_count},
                           {"channel_count", series.channel_count}};
  if (series.missing_reading) {
    object["missing_reading"] = *series.missing_reading;
  }
  return object;
}

SeriesInfo parse_series_info(const nlohmann::json& object) {
  const auto* notation = std::ranges::find(kNotationNames, object.at("time_notation").get<std::string>());
  SeriesInfo series{.start_time = object.at("start_microseconds"),
                    .interval_microseconds = object.at("interval_microseconds"),
                    .time_count = object.at("time_count"),
                    .validation_begin = object.at("validation_begin"),
                    .test_begin = object.at("test_begin"),
                    .sensor_count = object.at("sensor_count"),
                    .channel_count = object.at("channel_count"),
                    .time_notation = static_cast<TimeNotation>(notation - kNotationNames.begin())};
  if (object.contains("missing_reading")) {
    series.missing_reading = object.at("missing_reading").get<float>();
  }
  if (notation == kNotationNames.end() || !is_within_limits(series)) {
    throw_error(ErrorCode::kCorruption, "the description of the series has a value out of range: {:.400}",
                object.dump());
  }
  return series;
}

}  // namespace halograph
