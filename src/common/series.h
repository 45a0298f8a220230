// The readings of a forecasting dataset: evenly spaced time steps of some nodes, the sensors.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "common/ids.h"
#include "common/large_vector.h"
#include "common/task.h"

namespace halograph {

// Microseconds since the Unix epoch.
using Timestamp = int64_t;

// The indices [begin, end) of time steps.
struct TimeRange {
  int64_t begin = 0;
  int64_t end = 0;

  int64_t get_step_count() const { return end > begin ? end - begin : 0; }
  auto operator<=>(const TimeRange&) const = default;
};

// How the input gave its times. Results use the same notation.
enum class TimeNotation : uint8_t {
  kLocal,  // Dates without a UTC offset. A Timestamp is then that of the same clock reading in UTC.
  kUtc,    // dates with one
  kUnixSeconds,
};

struct SeriesInfo {
  Timestamp start_time = 0;
  int64_t interval_microseconds = 1;
  int64_t time_count = 0;
  // The first time steps of the validation and test periods. The training period starts at 0.
  int64_t validation_begin = 0;
  int64_t test_begin = 0;
  uint32_t sensor_count = 0;
  uint32_t channel_count = 0;
  TimeNotation time_notation = TimeNotation::kLocal;
  // The value of --missing-reading.
  std::optional<float> missing_reading;

  Timestamp get_timestamp(int64_t time_index) const {
    return start_time + time_index * interval_microseconds;
  }

  TimeRange get_period(Split split) const {
    return split == Split::kTrain        ? TimeRange{0, validation_begin}
           : split == Split::kValidation ? TimeRange{validation_begin, test_begin}
                                         : TimeRange{test_begin, time_count};
  }

  bool operator==(const SeriesInfo&) const = default;
};

struct Sensor {
  InputNodeId node = 0;
  uint32_t input_column = 0;  // its index among all sensors, in the order of the input
};

// The readings of the sensors in some shards. One thread at a time calls it.
class SeriesReader {
 public:
  virtual ~SeriesReader() = default;

  virtual std::span<const Sensor> get_sensors() const = 0;

  // Replaces the list of the ranges that the next calls of read_readings will probably ask for, in order. It
  // changes no result.
  virtual void announce_reads(std::span<const TimeRange> /*ranges*/) {}

  // Replaces `readings` with [sensor, time step, channel] in the user's units. NaN is a missing reading.
  virtual void read_readings(TimeRange range, LargeVector<float>& readings) = 0;
};

}  // namespace halograph
