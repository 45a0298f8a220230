// Timestamps as text.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/series.h"

namespace halograph {

constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
constexpr int64_t kMicrosecondsPerDay = 86'400 * kMicrosecondsPerSecond;
// The years 1 to 9999.
constexpr Timestamp kMinTimestamp = -719'162 * kMicrosecondsPerDay;
constexpr Timestamp kMaxTimestamp = 2'932'897 * kMicrosecondsPerDay - 1;

struct ParsedTime {
  Timestamp timestamp = 0;
  TimeNotation notation = TimeNotation::kLocal;
};

// Parses Unix seconds, or a date of ISO 8601, such as 2024-03-01 or 2024/3/1, with an optional time such as
// T08:05:00.5 or " 8:05" and an optional UTC offset such as Z or +01:00.
std::optional<ParsedTime> parse_time(std::string_view text);

// Rounds to microseconds. Absent from 1e10 on, which are more likely milliseconds or the digits of a date.
std::optional<Timestamp> convert_unix_seconds(double seconds);

// Such as 2024-03-01T08:05:00, 2024-03-01T08:05:00Z or 1709280300, with a fraction only if it is not 0.
std::string format_timestamp(Timestamp timestamp, TimeNotation notation);

// The same for a time step.
std::string format_time_index(int64_t time_index, const SeriesInfo& series);

// Such as "300 s".
std::string format_interval(int64_t microseconds);

// Returns the index of the time step at `text`. It may lie outside the series. Throws kInvalidArgument,
// naming `setting`, if `text` is no time or lies between two steps.
int64_t parse_time_index(std::string_view setting, std::string_view text, const SeriesInfo& series);

}  // namespace halograph
