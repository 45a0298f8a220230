#include "model/forecast_spec.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <cmath>
#include <numbers>
#include <numeric>
#include <set>

#include "common/error.h"
#include "common/exchange_scheme.h"
#include "common/random.h"
#include "common/timestamp.h"
#include "kernels/matrix.h"
#include "program/compiler.h"

namespace halograph {
namespace {

using program::Opcode;

constexpr int64_t kDefaultStepCount = 12;
constexpr int64_t kDefaultBatchSize = 16;
constexpr int64_t kMaxBatchSize = 1 << 16;
// Each has sums of its own in every evaluation.
constexpr int64_t kMaxOutputCount = 4096;
constexpr int64_t kMaxWindowValueCount = 1 << 14;
constexpr int64_t kMaxForecastValuesPerSensor = 1 << 22;
// Distinguishes these draws from those of the dropout masks.
constexpr uint64_t kWindowKey = 0x77696e646f77;

struct Cycle {
  std::string_view name;
  int64_t period_microseconds;
  Timestamp origin = 0;
};

// A week starts on Monday, and the epoch was a Thursday. A year has the mean length of the calendar's.
constexpr std::array kCycles = {Cycle{"hour", kMicrosecondsPerDay / 24}, Cycle{"day", kMicrosecondsPerDay},
                                Cycle{"week", 7 * kMicrosecondsPerDay, 4 * kMicrosecondsPerDay},
                                Cycle{"year", 31'556'952 * kMicrosecondsPerSecond}};

std::vector<std::string> split_list(const std::string& text) {
  std::vector<std::string> items;
  if (!text.empty()) {
    boost::split(items, text, [](char character) { return character == ','; });
  }
  std::ranges::for_each(items, [](std::string& item) { boost::trim(item); });
  return items;
}

std::vector<const Cycle*> parse_cycles(const JobConfig& config) {
  std::vector<const Cycle*> cycles;
  for (const std::string& name : split_list(config.time_features)) {
    const auto* cycle = std::ranges::find(kCycles, name, &Cycle::name);
    if (cycle == kCycles.end() || std::ranges::count(cycles, cycle) > 0) {
      throw_error(ErrorCode::kInvalidArgument,
                  "time_features is {:?}, expected some of hour, day, week and year, each once, with commas",
                  config.time_features);
    }
    cycles.push_back(cycle);
  }
  return cycles;
}

void refuse_forecast_settings(const JobConfig& config) {
  for (const auto& [name, is_set] :
       {std::pair("window", config.window != 0), std::pair("horizon", config.horizon != 0),
        std::pair("time_features", !config.time_features.empty()),
        std::pair("evaluation_windows", config.evaluation_windows != 0),
        std::pair("forecast_times", !config.forecast_times.empty())}) {
    if (is_set) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{} applies only to forecasting, but the dataset has no series; prepare it with --series",
                  name);
    }
  }
}

// A captured model was traced with one window and horizon.
void read_program_shape(JobConfig& config, int64_t channel_count) {
  const program::Program program = program::parse_program(config.program);
  const auto count_steps = [&](program::ValueId id) {
    return std::max<int64_t>(program.graph[id].width / channel_count, 1);
  };
  program::ValueId targets = program.evaluation.scores;
  for (program::ValueId id = 0; id < program.graph.get_value_count(); ++id) {
    const Opcode opcode = program.graph[id].opcode;
    if (config.window == 0 && (opcode == Opcode::kSeries || opcode == Opcode::kSeriesMask)) {
      config.window = count_steps(id);
    }
    targets = opcode == Opcode::kLabels ? id : targets;
  }
  config.horizon = config.horizon == 0 ? count_steps(targets) : config.horizon;
}

// Cached rows would belong to another window. The corrected exchange uses none, because each of its passes is
// then a keyframe.
void refuse_background_rows(const JobConfig& config) {
  if (find_implied_exchange_scheme(config) == ExchangeScheme::kBackground) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "exchange={} with guard={} and correction={} refreshes cached rows in the background, but each "
        "pass of a forecasting job has another window; set exchange to exact or corrected",
        config.exchange, config.guard ? "on" : "off", config.correction ? "on" : "off");
  }
}

void require_windows(const ModelSpec& spec, Split split, std::string_view split_name) {
  const TimeRange period = spec.series->get_period(split);
  if (period.get_step_count() > 0 && get_split_windows(spec, split).get_step_count() == 0) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the {} period has the time steps {} to {}, too few for window={} and horizon={}; lower them, "
        "or prepare the dataset with another --time-split",
        split_name, period.begin, period.end - 1, spec.config.window, spec.config.horizon);
  }
}

void require_program_input(const ModelSpec& spec, Opcode opcode, std::string_view name, uint32_t width) {
  if (const uint32_t read_width = spec.program->get_input_width(opcode);
      read_width != 0 && read_width != width) {
    throw_error(ErrorCode::kInvalidArgument,
                "the captured model reads {} values of {}, but window={}, {} channels and time_features={:?} "
                "give {}",
                read_width, name, spec.config.window, spec.series->channel_count, spec.config.time_features,
                width);
  }
}

void validate_program_inputs(const ModelSpec& spec) {
  require_program_input(spec, Opcode::kSeries, "series", count_window_values(spec));
  require_program_input(spec, Opcode::kSeriesMask, "series_mask", count_window_values(spec));
  require_program_input(spec, Opcode::kTimeFeatures, "time_features",
                        spec.config.window * count_time_features(spec.config));
  if (!spec.config.time_features.empty() && spec.program->get_input_width(Opcode::kTimeFeatures) == 0) {
    throw_error(ErrorCode::kInvalidArgument,
                "time_features is {:?}, but the captured model does not read time_features",
                spec.config.time_features);
  }
  const program::ValueGraph& graph = spec.program->graph;
  for (const program::ValueId id : graph.list_dependencies(spec.program->evaluation_schedule.outputs)) {
    if (graph[id].opcode == Opcode::kSumWindows) {
      throw_error(ErrorCode::kInvalidArgument,
                  "the program's evaluation has sum_windows, so a forecast would depend on other windows");
    }
  }
}

TimeRange parse_forecast_times(const ModelSpec& spec, std::string_view item) {
  const SeriesInfo& series = *spec.series;
  if (item == "last") {
    return {series.time_count, series.time_count + 1};
  }
  for (const auto& [name, split] :
       {std::pair("train", Split::kTrain), std::pair("validation", Split::kValidation),
        std::pair("test", Split::kTest)}) {
    if (item == name) {
      return get_split_windows(spec, split);
    }
  }
  const size_t separator = item.find("..");
  const std::string_view last = separator == std::string_view::npos ? item : item.substr(separator + 2);
  return {parse_time_index("forecast_times", item.substr(0, separator), series),
          parse_time_index("forecast_times", last, series) + 1};
}

}  // namespace

void attach_series(ModelSpec& spec) {
  JobConfig& config = spec.config;
  if (!spec.series) {
    return refuse_forecast_settings(config);
  }
  const int64_t channel_count = spec.series->channel_count;
  if (is_captured(config) && (config.window == 0 || config.horizon == 0)) {
    read_program_shape(config, channel_count);
  }
  config.window = config.window == 0 ? kDefaultStepCount : config.window;
  config.horizon = config.horizon == 0 ? kDefaultStepCount : config.horizon;
  config.batch_size = config.batch_size == 0 ? kDefaultBatchSize : config.batch_size;
  if (config.window * channel_count > kMaxWindowValueCount ||
      config.horizon * channel_count > kMaxOutputCount) {
    throw_error(ErrorCode::kInvalidArgument,
                "window is {} and horizon is {}, expected at most {} and {} for {} channels", config.window,
                config.horizon, kMaxWindowValueCount / channel_count, kMaxOutputCount / channel_count,
                channel_count);
  }
  if (config.batch_size > kMaxBatchSize) {
    throw_error(ErrorCode::kInvalidArgument, "batch_size is {}, expected at most {} windows",
                config.batch_size, kMaxBatchSize);
  }
  refuse_background_rows(config);
  spec.output_count = config.horizon * channel_count;
}

void validate_series_spec(const ModelSpec& spec) {
  if (!spec.series) {
    return;
  }
  const JobConfig& config = spec.config;
  if (config.output_scores || config.output_embeddings) {
    throw_error(ErrorCode::kInvalidArgument,
                "a forecasting job saves its forecasts, so output_scores and output_embeddings do not apply");
  }
  if (config.steps != 0) {
    if (!config.forecast_times.empty()) {
      throw_error(ErrorCode::kInvalidArgument,
                  "forecast_times is {:?}, but steps is not 0; train first, and then use `halograph predict "
                  "--times`",
                  config.forecast_times);
    }
    require_windows(spec, Split::kTrain, "training");
    require_windows(spec, Split::kValidation, "validation");
    require_windows(spec, Split::kTest, "test");
  }
  list_forecast_times(spec);
  validate_program_inputs(spec);
}

uint32_t count_window_values(const ModelSpec& spec) {
  return spec.series ? spec.config.window * spec.series->channel_count : 0;
}

uint32_t count_time_features(const JobConfig& config) { return 2 * parse_cycles(config).size(); }

uint32_t count_model_inputs(const ModelSpec& spec) {
  return spec.feature_count + spec.config.node_embeddings +
         (spec.series ? 2 * count_window_values(spec) + count_time_features(spec.config) : 0);
}

void compute_time_features(const ModelSpec& spec, int64_t time_index, std::span<float> features) {
  const std::vector<const Cycle*> cycles = parse_cycles(spec.config);
  auto feature = features.begin();
  for (int64_t index = time_index - spec.config.window; index < time_index; ++index) {
    for (const Cycle* cycle : cycles) {
      const int64_t phase = (spec.series->get_timestamp(index) - cycle->origin) % cycle->period_microseconds;
      const double angle =
          2 * std::numbers::pi * static_cast<double>(phase) / static_cast<double>(cycle->period_microseconds);
      *feature++ = static_cast<float>(std::sin(angle));
      *feature++ = static_cast<float>(std::cos(angle));
    }
  }
}

bool has_batch_statistics(const ModelSpec& spec) {
  return spec.series && spec.config.steps != 0 && spec.program->get_input_width(Opcode::kSumWindows) > 0;
}

double bound_concurrent_windows(const ModelSpec& spec, double row_count) {
  // The pass of a window with more memory takes much longer than its rounds.
  constexpr double kMaxBytes = 128 << 20;
  constexpr int64_t kMaxWindowCount = 32;
  return std::clamp(kMaxBytes / estimate_window_pass_bytes(spec, row_count), 1.0,
                    static_cast<double>(std::min(spec.config.batch_size, kMaxWindowCount)));
}

double estimate_window_pass_bytes(const ModelSpec& spec, double row_count) {
  const program::CompiledProgram& program = *spec.program;
  const bool has_training = spec.config.steps != 0;
  const std::vector<uint32_t>& widths =
      (has_training ? program.training_plan : program.evaluation_plan).buffer_widths;
  double value_count = (row_count + 1) * std::reduce(widths.begin(), widths.end(), 0.0);
  for (const program::ValueId id : program.list_used_values(has_training)) {
    if (const program::Value& value = program.graph[id]; value.domain == program::Domain::kGlobal) {
      value_count += pad_column_count(value.width) + kColumnAlignment;
    }
  }
  return sizeof(float) * value_count +
         static_cast<double>(sizeof(LargeVector<float>) * program.graph.get_value_count());
}

TimeRange get_split_windows(const ModelSpec& spec, Split split) {
  const TimeRange period = spec.series->get_period(split);
  return {std::max(period.begin, spec.config.window), period.end - spec.config.horizon + 1};
}

std::vector<int64_t> select_training_windows(const ModelSpec& spec, Step step) {
  const TimeRange windows = get_split_windows(spec, Split::kTrain);
  std::vector<int64_t> time_indices(spec.config.batch_size);
  for (size_t index = 0; index < time_indices.size(); ++index) {
    time_indices[index] =
        windows.begin +
        convert_to_index(hash_keys(spec.config.seed, kWindowKey, step, index), windows.get_step_count());
  }
  return time_indices;
}

std::vector<int64_t> select_evaluation_windows(const ModelSpec& spec, Split split, bool is_final) {
  // A small graph needs more windows for a steady metric, and its passes are cheap.
  constexpr int64_t kMinCount = 32;
  constexpr int64_t kMaxCount = 512;
  constexpr int64_t kForecastCount = 1 << 17;
  const TimeRange windows = get_split_windows(spec, split);
  int64_t count = spec.config.evaluation_windows;
  if (count == 0 && is_final && split == Split::kTest) {
    count = windows.get_step_count();
  } else if (count == 0) {
    count = split == Split::kTrain
                ? kMinCount
                : std::clamp<int64_t>(kForecastCount / spec.series->sensor_count, kMinCount, kMaxCount);
  }
  count = std::min(count, windows.get_step_count());
  std::vector<int64_t> time_indices(count);
  for (int64_t index = 0; index < count; ++index) {
    time_indices[index] = windows.begin + (2 * index + 1) * windows.get_step_count() / (2 * count);
  }
  return time_indices;
}

std::vector<int64_t> list_forecast_times(const ModelSpec& spec) {
  const SeriesInfo& series = *spec.series;
  const JobConfig& config = spec.config;
  if (series.time_count < config.window) {
    throw_error(ErrorCode::kInvalidArgument, "the series has {} time steps, expected at least window={}",
                series.time_count, config.window);
  }
  const size_t max_count = kMaxForecastValuesPerSensor / spec.output_count;
  std::set<int64_t> time_indices;
  for (const std::string& item : split_list(config.forecast_times.empty() ? "last" : config.forecast_times)) {
    const TimeRange range = parse_forecast_times(spec, item);
    if (range.get_step_count() == 0 || range.begin < config.window || range.end > series.time_count + 1) {
      throw_error(ErrorCode::kInvalidArgument,
                  "forecast_times has {:?}, expected at least one time, and only times from {} to {}, which "
                  "follow window={} steps of the series",
                  item, format_time_index(config.window, series),
                  format_time_index(series.time_count, series), config.window);
    }
    for (int64_t index = range.begin; index < range.end && time_indices.size() <= max_count; ++index) {
      time_indices.insert(index);
    }
  }
  if (time_indices.size() > max_count) {
    throw_error(ErrorCode::kInvalidArgument, "forecast_times selects more than {} times for horizon={}",
                max_count, config.horizon);
  }
  return {time_indices.begin(), time_indices.end()};
}

}  // namespace halograph
