// The flags of prepare that describe a series. docs/guide/forecasting.md has the defaults of empty members.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace halograph {

struct SeriesOptions {
  // A table, or a directory with series.npy or with the parts of a table.
  std::filesystem::path input_path;
  // The same for later readings of a dataset that has a series.
  std::filesystem::path appended_path;
  // The shares of the three periods, or the times at which the last two begin.
  std::vector<std::string> time_split;
  std::optional<float> missing_reading;
  std::string time_column;
  std::string id_column;
  std::vector<std::string> reading_columns;

  bool operator==(const SeriesOptions&) const = default;
};

}  // namespace halograph
