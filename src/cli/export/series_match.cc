#include "cli/export/series_match.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/error.h"
#include "common/timestamp.h"

namespace halograph {

void check_series_matches_training(const JobConfig& config, const DatasetInfo& training,
                                   const DatasetInfo& graph, bool allows_mismatch) {
  if (training.series.has_value() != graph.series.has_value()) {
    throw_error(ErrorCode::kInvalidArgument, "{}",
                graph.series ? "the model does not forecast, but the graph's targets are a series"
                             : "the model forecasts, but the graph has no series; pass --series");
  }
  if (!training.series) {
    return;
  }
  const SeriesInfo& expected = *training.series;
  const SeriesInfo& actual = *graph.series;
  const bool has_other_names =
      !training.label_names.empty() && !graph.label_names.empty() &&
      !std::ranges::equal(training.label_names, graph.label_names, {}, normalize_name, normalize_name);
  if (actual.channel_count != expected.channel_count || (has_other_names && !allows_mismatch)) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the model has {} channels {}, but the series has {} channels {}; select them in the model's order "
        "with --reading-columns",
        expected.channel_count, training.label_names, actual.channel_count, graph.label_names);
  }
  if (allows_mismatch) {
    return;
  }
  if (actual.interval_microseconds != expected.interval_microseconds) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the model's time steps are {} apart, but those of the series {}; resample the readings, or pass "
        "--allow-mismatch",
        format_interval(expected.interval_microseconds), format_interval(actual.interval_microseconds));
  }
  // Input files inherit the model's value, so only a prepared dataset can lack it.
  if (expected.missing_reading && !actual.missing_reading) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the model's series had --missing-reading {0}, but in this dataset {0} is a reading; prepare it "
        "with that flag, or pass --allow-mismatch",
        *expected.missing_reading);
  }
  if (!config.time_features.empty() &&
      (actual.time_notation == TimeNotation::kLocal) != (expected.time_notation == TimeNotation::kLocal)) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the model's time features follow times such as {}, but the series has times such as {}, of which "
        "only one is in UTC; write them alike, or pass --allow-mismatch",
        format_time_index(0, expected), format_time_index(0, actual));
  }
}

}  // namespace halograph
