// The standardization of a series.
#pragma once

#include <string>
#include <vector>

#include "dataset/dataset.h"
#include "dataset/input/inlier_range.h"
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

// Throws kInvalidArgument if a reading from `first_step` on, in any period, is far from the mean in
// `scalings` and has a gap to the other readings, unless its scaling clips it. `extents` has the least and
// the greatest of those readings by channel, so that an ordinary series is not read again.
void check_no_reading_is_isolated(const Dataset& dataset, uint32_t chunk_step_count, int64_t first_step,
                                  std::span<const ValueRange> extents,
                                  std::span<const ColumnScaling> scalings);

}  // namespace halograph
