// The part of a ModelSpec that a series determines, and the windows of a forecasting job.
//
// The window at time index t reads the steps [t - window, t) and predicts [t, t + horizon). It belongs to
// the split whose period has all its targets.
#pragma once

#include <vector>

#include "model/model_spec.h"

namespace halograph {

// The first part of attach_program. With spec.series, it resolves the automatic settings of forecasting and
// sets output_count. Throws kInvalidArgument for settings that do not apply to the dataset.
void attach_series(ModelSpec& spec);

// Throws kInvalidArgument unless the series has the windows that the job needs, and fits the program.
void validate_series_spec(const ModelSpec& spec);

// The columns of a window's readings, and of its mask.
uint32_t count_window_values(const ModelSpec& spec);

// The sine and the cosine of each cycle in config.time_features.
uint32_t count_time_features(const JobConfig& config);

// The width of a built-in model's input: the features, then the window, its mask, and the time features of
// its last step.
uint32_t count_model_inputs(const ModelSpec& spec);

// Fills [window, time feature] for the window at `time_index`.
void compute_time_features(const ModelSpec& spec, int64_t time_index, std::span<float> features);

// Whether a training pass sums over the windows of its batch, which must then all run together.
bool has_batch_statistics(const ModelSpec& spec);

// Otherwise, an upper bound of the windows whose passes run together and share their rounds, on a partition
// with `row_count` owned and halo rows. Each has its own memory. See journal/forecasting.md.
double bound_concurrent_windows(const ModelSpec& spec, double row_count);

// The memory of the values of one of those windows.
double estimate_window_pass_bytes(const ModelSpec& spec, double row_count);

// The time indices of all windows of `split`.
TimeRange get_split_windows(const ModelSpec& spec, Split split);

// The batch of the update that follows `step`. It is drawn with replacement.
std::vector<int64_t> select_training_windows(const ModelSpec& spec, Step step);

// Evenly spaced windows of `split`. `is_final` is that of the evaluation of the job's result.
std::vector<int64_t> select_evaluation_windows(const ModelSpec& spec, Split split, bool is_final);

// The ascending time indices of the windows whose forecasts are the job's result.
std::vector<int64_t> list_forecast_times(const ModelSpec& spec);

}  // namespace halograph
