// The evenly spaced time steps on which the user's times lie, and their periods.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "dataset/series/reading_source.h"

namespace halograph {

// Extends `series` to the last time of `source`. If it has no time steps yet, it gets the first time and the
// most frequent interval. Appends a note if steps between the times have no row. Throws kInvalidArgument,
// naming the row, for a time between two steps, before the end of `series`, or after an implausible gap.
void extend_time_grid(ReadingSource& source, SeriesInfo& series, std::vector<std::string>& notes);

// Sets the periods from SeriesOptions::time_split. Throws kInvalidArgument.
void apply_time_split(std::span<const std::string> time_split, SeriesInfo& series);

// Throws kInvalidArgument if apply_time_split would for any series.
void validate_time_split(std::span<const std::string> time_split);

}  // namespace halograph
