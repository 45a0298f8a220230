// The standardization of a series.
#pragma once

#include <string>
#include <vector>

#include "dataset/dataset.h"
#include "dataset/input/scaling_options.h"
#include "dataset/progress.h"

namespace halograph {

// Each channel's mean and standard deviation over the readings of the training period, which is all that it
// reads, `chunk_step_count` steps at a time. A constant channel has the scale 1. Appends a warning for a
// channel without any reading, which gets no entry. Throws kInvalidArgument for outliers without a policy in
// `options`.
std::vector<ColumnScaling> compute_channel_scalings(const Dataset& dataset, uint32_t chunk_step_count,
                                                    const ScalingOptions& options,
                                                    std::vector<std::string>& notes, ProgressMeter& progress);

}  // namespace halograph
