#include "model/window_loader.h"

#include <algorithm>

#include "common/error.h"
#include "model/forecast_spec.h"

namespace halograph {

using program::Opcode;

SensorRows::SensorRows(const LocalGraph& graph) : owned_count(graph.owned_count) {
  check_invariant(graph.series != nullptr, "the graph of a forecasting job has a series");
  std::vector<std::pair<InputNodeId, uint32_t>> sensors_by_node;
  for (const Sensor& sensor : graph.series->get_sensors()) {
    sensors_by_node.emplace_back(sensor.node, sensors_by_node.size());
  }
  std::ranges::sort(sensors_by_node);
  rows.resize(sensors_by_node.size());
  size_t found_count = 0;
  for (LocalRowId row = 0; row < graph.owned_count; ++row) {
    const InputNodeId node = graph.input_node_ids[row];
    if (const auto entry = std::ranges::lower_bound(sensors_by_node, std::pair(node, 0U));
        entry != sensors_by_node.end() && entry->first == node) {
      rows[entry->second] = row;
      ++found_count;
    }
  }
  if (found_count != rows.size()) {
    throw_error(ErrorCode::kCorruption, "only {} of the {} sensors of the dataset's shards are nodes of them",
                found_count, rows.size());
  }
}

WindowLoader::WindowLoader(const ModelSpec& spec, std::shared_ptr<SeriesReader> reader,
                           const SensorRows& sensor_rows, ProgramRunner& runner, size_t instance_index)
    : spec_(spec),
      reader_(std::move(reader)),
      sensor_rows_(sensor_rows),
      scheduler_(runner.get_scheduler()),
      instance_index_(instance_index),
      input_count_(count_window_values(spec)),
      offsets_(std::max<size_t>(input_count_, spec.output_count), 0),
      scales_(offsets_.size(), 1),
      limits_(offsets_.size(), HUGE_VALF),
      series_(runner.find_input(Opcode::kSeries, instance_index)),
      mask_(runner.find_input(Opcode::kSeriesMask, instance_index)),
      time_features_(runner.find_input(Opcode::kTimeFeatures, instance_index)),
      labels_(runner.find_input(Opcode::kLabels, instance_index)),
      training_shares_(runner.find_input(Opcode::kTrainingShares, instance_index)) {
  const size_t channel_count = spec.series->channel_count;
  for (const ColumnScaling& scaling : spec.standardization.targets) {
    for (size_t column = 0; column < offsets_.size(); ++column) {
      if (column % channel_count >= scaling.begin && column % channel_count < scaling.end) {
        offsets_[column] = static_cast<float>(scaling.offset);
        scales_[column] = static_cast<float>(scaling.scale);
        limits_[column] = static_cast<float>(scaling.limit.value_or(HUGE_VAL));
      }
    }
  }
  for (size_t row = 0; labels_ && row < sensor_rows.owned_count; ++row) {
    std::fill_n(labels_->get_row(row), spec.output_count, NAN);
  }
}

TimeRange WindowLoader::get_read_range(int64_t time_index) const {
  return {time_index - spec_.config.window,
          std::min(time_index + spec_.config.horizon, spec_.series->time_count)};
}

void WindowLoader::announce_windows(std::span<const int64_t> time_indices) {
  std::vector<TimeRange> ranges(time_indices.size());
  std::ranges::transform(time_indices, ranges.begin(), [&](int64_t index) { return get_read_range(index); });
  reader_->announce_reads(ranges);
}

void WindowLoader::load_window(int64_t time_index) {
  const TimeRange range = get_read_range(time_index);
  reader_->read_readings(range, readings_);
  values_per_sensor_ = range.get_step_count() * spec_.series->channel_count;
  scheduler_.run_tiles({0, static_cast<uint32_t>(sensor_rows_.rows.size())}, [&](const Tile& tile) {
    for (uint32_t sensor = tile.get_rows().begin; sensor < tile.get_rows().end; ++sensor) {
      load_sensor(sensor);
    }
  });
  if (time_features_) {
    compute_time_features(spec_, time_index, {time_features_->get_row(0), time_features_->column_count});
  }
}

uint32_t WindowLoader::count_observed_targets(uint32_t sensor) const {
  return std::ranges::count_if(get_targets(sensor), [](float target) { return !std::isnan(target); });
}

void WindowLoader::load_sensor(uint32_t sensor) const {
  const LocalRowId row = sensor_rows_.rows[sensor];
  const std::span<const float> inputs = get_inputs(sensor);
  if (series_) {
    float* values = series_->get_row(row);
    for (size_t column = 0; column < inputs.size(); ++column) {
      const float value = standardize_reading(inputs[column], column);
      values[column] = std::isnan(value) ? 0 : value;
    }
  }
  if (mask_) {
    std::ranges::transform(inputs, mask_->get_row(row),
                           [](float value) { return std::isnan(value) ? 0.0F : 1.0F; });
  }
  if (labels_) {
    const std::span<const float> targets = get_targets(sensor);
    for (size_t column = 0; column < spec_.output_count; ++column) {
      labels_->get_row(row)[column] =
          column < targets.size() ? standardize_reading(targets[column], column) : NAN;
    }
  }
  if (training_shares_) {
    *training_shares_->get_row(row) = static_cast<float>(count_observed_targets(sensor));
  }
}

}  // namespace halograph
