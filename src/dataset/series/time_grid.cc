#include "dataset/series/time_grid.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <numeric>

#include "common/timestamp.h"
#include "dataset/import/fields.h"
#include "dataset/series_format.h"

namespace halograph {
namespace {

// More steps without any row than this many times those with one come from a wrong time.
constexpr int64_t kMaxEmptyStepRatio = 9;

struct TimeRow {
  Timestamp time = 0;
  std::optional<uint64_t> row;  // absent for the last step of an earlier series
};

// Two consecutive times.
struct TimeGap {
  int64_t get_length() const { return later.time - earlier.time; }

  TimeRow earlier;
  TimeRow later;
};

void visit_gaps(ReadingSource& source, const SeriesInfo& series,
                const std::function<void(const TimeGap&)>& visit_gap) {
  std::optional<TimeRow> previous;
  if (series.time_count > 0) {
    previous = {series.get_timestamp(series.time_count - 1)};
  }
  source.visit_times([&](Timestamp time, uint64_t row) {
    if (previous) {
      visit_gap({*previous, {time, row}});
    }
    previous = {time, row};
  });
}

[[noreturn]] void refuse_gap(const ReadingSource& source, const TimeGap& gap, std::string_view cause) {
  const TimeNotation notation = source.get_columns().time_notation;
  throw_error(ErrorCode::kInvalidArgument, "{} has the time {}, and the preceding time is {} ({}): {}",
              source.describe_row(gap.later.row.value()), format_timestamp(gap.later.time, notation),
              format_timestamp(gap.earlier.time, notation),
              gap.earlier.row ? source.describe_row(*gap.earlier.row) : "the last of the dataset", cause);
}

struct GapSummary {
  int64_t count = 0;
  TimeGap first;
  TimeGap longest;
  Timestamp last_time = 0;
  int64_t common_divisor = 0;
  std::map<int64_t, int64_t> length_counts;
};

GapSummary summarize_gaps(ReadingSource& source, const SeriesInfo& series) {
  // Times with more different gaps than this are not evenly spaced, whichever is the most frequent.
  constexpr size_t kMaxLengthCount = 1 << 16;
  GapSummary gaps;
  visit_gaps(source, series, [&](const TimeGap& gap) {
    const int64_t length = gap.get_length();
    if (length <= 0) {
      refuse_gap(source, gap, "appended readings must be later than those of the dataset");
    }
    gaps.first = gaps.count++ == 0 ? gap : gaps.first;
    gaps.longest = length > gaps.longest.get_length() ? gap : gaps.longest;
    gaps.last_time = gap.later.time;
    gaps.common_divisor = std::gcd(gaps.common_divisor, length);
    if (gaps.length_counts.size() < kMaxLengthCount || gaps.length_counts.contains(length)) {
      ++gaps.length_counts[length];
    }
  });
  return gaps;
}

// As Unix seconds, 20240131 and 20240201 would be 70 steps apart.
void refuse_date_digits(const ReadingSource& source, const GapSummary& gaps) {
  const auto is_date = [](Timestamp time) {
    const std::string digits = format_timestamp(time, TimeNotation::kUnixSeconds);
    return (digits.size() == 8 || digits.size() == 10) &&
           (digits.starts_with("19") || digits.starts_with("20")) &&
           parse_time(fmt::format("{}-{}-{}", digits.substr(0, 4), digits.substr(4, 2), digits.substr(6, 2)));
  };
  if (source.get_columns().time_notation == TimeNotation::kUnixSeconds && is_date(gaps.first.earlier.time) &&
      is_date(gaps.longest.later.time) && is_date(gaps.last_time) && gaps.length_counts.size() > 1) {
    refuse_gap(
        source, gaps.longest,
        "these look like the digits of dates, but numbers are Unix seconds; write dates as 2024-03-01");
  }
}

// A spreadsheet counts days from 1900. These are its years 1970 to 2099, and less than a day of Unix seconds.
void refuse_serial_dates(const ReadingSource& source, const GapSummary& gaps) {
  if (source.get_columns().time_notation == TimeNotation::kUnixSeconds &&
      gaps.first.earlier.time >= 25'569 * kMicrosecondsPerSecond &&
      gaps.last_time < 73'051 * kMicrosecondsPerSecond) {
    refuse_gap(source, gaps.first,
               "these look like a spreadsheet's serial dates, but numbers are Unix seconds; write dates as "
               "2024-03-01");
  }
}

std::array<double, 3> parse_shares(std::span<const std::string> time_split) {
  std::array<double, 3> shares = {0.7, 0.1, 0.2};
  bool is_valid = time_split.empty() || time_split.size() == shares.size();
  for (size_t index = 0; is_valid && index < time_split.size(); ++index) {
    shares.at(index) = parse_number(time_split[index]).value_or(-1);
    is_valid = shares.at(index) >= 0;
  }
  // Three times 0.33 is accepted.
  const double sum = shares[0] + shares[1] + shares[2];
  if (!is_valid || std::abs(sum - 1) > 0.011) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "--time-split is {}, expected the shares of training, validation and test with a sum of 1, such as "
        "0.7,0.1,0.2, or the two times at which validation and test begin",
        fmt::join(time_split, ","));
  }
  std::ranges::for_each(shares, [&](double& share) { share /= sum; });
  return shares;
}

// Two shares such as 0.8,0.2 would be Unix seconds too.
bool has_split_times(std::span<const std::string> time_split) {
  return time_split.size() == 2 && std::ranges::all_of(time_split, [](const std::string& text) {
           return parse_time(text) && !(std::abs(parse_number(text).value_or(1)) < 1);
         });
}

}  // namespace

void extend_time_grid(ReadingSource& source, SeriesInfo& series, std::vector<std::string>& notes) {
  const GapSummary gaps = summarize_gaps(source, series);
  if (gaps.count == 0) {
    source.visit_times([&](Timestamp /*time*/, uint64_t row) {
      throw_error(ErrorCode::kInvalidArgument, "{} has the only time of the series, expected at least two",
                  source.describe_row(row));
    });
  }
  refuse_date_digits(source, gaps);
  SeriesInfo extended = series;
  if (series.time_count == 0) {
    refuse_serial_dates(source, gaps);
    extended.start_time = gaps.first.earlier.time;
    extended.interval_microseconds = std::ranges::max_element(gaps.length_counts, {}, [](const auto& entry) {
                                       return entry.second;
                                     })->first;
  }
  const int64_t interval = extended.interval_microseconds;
  if (gaps.common_divisor % interval != 0) {
    visit_gaps(source, series, [&](const TimeGap& gap) {
      if (gap.get_length() % interval != 0) {
        refuse_gap(
            source, gap,
            fmt::format("they are {} apart, expected a multiple of the series' interval of {}; round the "
                        "times or resample the readings",
                        format_interval(gap.get_length()), format_interval(interval)));
      }
    });
  }
  extended.time_count = (gaps.last_time - extended.start_time) / interval + 1;
  const int64_t filled_count = std::max<int64_t>(series.time_count, 1) + gaps.count;
  const int64_t empty_count = extended.time_count - filled_count;
  if (empty_count > kMaxEmptyStepRatio * filled_count || extended.time_count > kMaxTimeCount) {
    refuse_gap(
        source, gaps.longest,
        fmt::format("with an interval of {}, {} of the series' {} time steps would have no row, expected at "
                    "most {}% of at most {} steps; correct the time, or resample the readings",
                    format_interval(interval), empty_count, extended.time_count,
                    100 * kMaxEmptyStepRatio / (kMaxEmptyStepRatio + 1), kMaxTimeCount));
  }
  if (empty_count > 0) {
    notes.push_back(
        fmt::format("{} time steps have no row, so their readings are missing. The longest gap precedes {}.",
                    empty_count, source.describe_row(gaps.longest.later.row.value())));
  }
  series = extended;
}

void validate_time_split(std::span<const std::string> time_split) {
  if (!has_split_times(time_split)) {
    parse_shares(time_split);
  }
}

void apply_time_split(std::span<const std::string> time_split, SeriesInfo& series) {
  if (!has_split_times(time_split)) {
    const std::array<double, 3> shares = parse_shares(time_split);
    // In binary, 0.7 + 0.1 is below 0.8.
    const auto count_steps = [&](double share) {
      return std::min(static_cast<int64_t>(share * static_cast<double>(series.time_count) + 1e-6),
                      series.time_count);
    };
    series.validation_begin = count_steps(shares[0]);
    series.test_begin = count_steps(shares[0] + shares[1]);
    return;
  }
  series.validation_begin = parse_time_index("--time-split", time_split[0], series);
  series.test_begin = parse_time_index("--time-split", time_split[1], series);
  if (series.validation_begin < 0 || series.validation_begin > series.test_begin ||
      series.test_begin > series.time_count) {
    throw_error(ErrorCode::kInvalidArgument, "--time-split is {}, expected two ascending times from {} to {}",
                fmt::join(time_split, ","), format_time_index(0, series),
                format_time_index(series.time_count, series));
  }
}

}  // namespace halograph
