#include "cli/arguments/series_flags.h"

#include <CLI/CLI.hpp>
#include <cmath>

namespace halograph {

void add_series_flags(CLI::App& command, SeriesOptions& options) {
  const auto add_option = [&](const char* name, auto& value, const char* type_name, const char* description) {
    return command.add_option(name, value, description)->type_name(type_name)->group("Series");
  };
  add_option("--series", options.input_path, "FILE",
             "Readings to forecast: a table, or a directory with series.npy and timestamps.npy");
  add_option(
      "--time-split", options.time_split, "LIST",
      "Shares of the training, validation and test periods (default: 0.7,0.1,0.2), or the times at which "
      "the last two begin")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_option("--missing-reading", options.missing_reading, "NUMBER",
             "A value that means no reading, such as 0")
      ->check([](const std::string& text) {
        return std::isfinite(std::strtof(text.c_str(), nullptr))
                   ? ""
                   : "expected a finite number; NaN is always missing";
      });
  add_option("--time-column", options.time_column, "COLUMN", "The times in the table of readings");
  add_option("--series-id-column", options.id_column, "COLUMN",
             "The node IDs in the table of readings, or none if each sensor has a column");
  add_option(
      "--reading-columns", options.reading_columns, "COLUMNS",
      "The channels in the table of readings, or the sensors if each has a column (default: all others)")
      ->delimiter(',')
      ->allow_extra_args(false);
}

}  // namespace halograph
