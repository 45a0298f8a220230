// Turns the readings of one window at a time into a program's inputs and targets.
#pragma once

#include <algorithm>
#include <cmath>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "model/local_graph.h"
#include "model/program_runner.h"

namespace halograph {

// The sensors of a partition, in the order of its SeriesReader.
struct SensorRows {
  explicit SensorRows(const LocalGraph& graph);

  LocalRowId owned_count;
  LargeVector<LocalRowId> rows;  // by sensor
};

class WindowLoader {
 public:
  // The references must outlive the loader.
  WindowLoader(const ModelSpec& spec, std::shared_ptr<SeriesReader> reader, const SensorRows& sensor_rows,
               ProgramRunner& runner, size_t instance_index);

  // That of the runner's instance whose inputs it writes.
  size_t get_instance_index() const { return instance_index_; }

  std::span<const Sensor> get_sensors() const { return reader_->get_sensors(); }

  // As SeriesReader::announce_reads, for the next calls of load_window.
  void announce_windows(std::span<const int64_t> time_indices);

  // Writes the runner's inputs. A node without a sensor keeps zeros, and NaN as its labels.
  void load_window(int64_t time_index);

  // The readings of a sensor in the loaded window, in the user's units. The series may end before the
  // targets do.
  std::span<const float> get_inputs(uint32_t sensor) const {
    return std::span(readings_).subspan(sensor * values_per_sensor_, input_count_);
  }
  std::span<const float> get_targets(uint32_t sensor) const {
    return std::span(readings_).subspan(sensor * values_per_sensor_ + input_count_,
                                        values_per_sensor_ - input_count_);
  }

  uint32_t count_observed_targets(uint32_t sensor) const;

  // `column` is an index into the inputs or the targets. Clips the outliers of a channel with a limit.
  float standardize_reading(float reading, size_t column) const {
    return std::clamp((reading - offsets_[column]) / scales_[column], -limits_[column], limits_[column]);
  }
  float restore_reading(float score, size_t column) const {
    return score * scales_[column] + offsets_[column];
  }

 private:
  TimeRange get_read_range(int64_t time_index) const;
  void load_sensor(uint32_t sensor) const;

  const ModelSpec& spec_;
  std::shared_ptr<SeriesReader> reader_;
  const SensorRows& sensor_rows_;
  TileScheduler& scheduler_;
  size_t instance_index_;
  size_t input_count_;
  // Those of the channels, repeated for each time step.
  std::vector<float> offsets_;
  std::vector<float> scales_;
  std::vector<float> limits_;
  std::optional<MatrixView> series_;
  std::optional<MatrixView> mask_;
  std::optional<MatrixView> time_features_;
  std::optional<MatrixView> labels_;
  std::optional<MatrixView> training_shares_;
  LargeVector<float> readings_;
  size_t values_per_sensor_ = 0;
};

}  // namespace halograph
