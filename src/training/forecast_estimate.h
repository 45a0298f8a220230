// What the windows of a forecasting job add to the estimates of one partition.
#pragma once

#include <cstdint>

#include "training/job_shape.h"

namespace halograph {

// How many windows of `window_bytes` a worker reads ahead for one block.
uint64_t count_prefetched_windows(uint64_t window_bytes);

// Turns the costs of one pass into those of a step and of a scheduled evaluation, and counts the forecasts.
void repeat_window_passes(ModelCosts& model);

// These are 0 without a series.
// The windows of a pass, which share its rounds, and the passes that a batch then has. Both are 1 without a
// series.
double estimate_concurrent_windows(const JobShape& job);
double count_passes_per_step(const JobShape& job);

double estimate_window_memory_bytes(const JobShape& job);
double estimate_window_seconds_per_step(const JobShape& job);
double estimate_forecast_result_bytes(const JobShape& job);

}  // namespace halograph
