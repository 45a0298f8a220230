#include "common/standardization.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/error.h"

namespace halograph {
namespace {

using nlohmann::json;

template <typename MapValue>
void map_columns(std::span<const ColumnScaling> scalings, size_t column_count, std::span<float> values,
                 const MapValue& map_value) {
  for (size_t offset = 0; !scalings.empty() && offset < values.size(); offset += column_count) {
    for (const ColumnScaling& scaling : scalings) {
      for (float& value : values.subspan(offset + scaling.begin, scaling.end - scaling.begin)) {
        value = static_cast<float>(map_value(value, scaling));
      }
    }
  }
}

json format_scalings(std::span<const ColumnScaling> scalings) {
  json entries = json::array();
  for (const ColumnScaling& scaling : scalings) {
    entries.push_back({scaling.begin, scaling.end, scaling.offset, scaling.scale});
    if (scaling.limit) {
      entries.back().push_back(*scaling.limit);
    }
  }
  return entries;
}

std::vector<ColumnScaling> parse_scalings(const json& object, const char* key, uint32_t column_count) {
  if (!object.contains(key) || !object.at(key).is_array()) {
    throw_error(ErrorCode::kInvalidArgument, "the standardization has no list \"{}\"", key);
  }
  std::vector<ColumnScaling> scalings;
  for (const json& entry : object.at(key)) {
    const uint32_t first_column = scalings.empty() ? 0 : scalings.back().end;
    const bool has_types = entry.is_array() && (entry.size() == 4 || entry.size() == 5) &&
                           entry[0].is_number_unsigned() && entry[1].is_number_unsigned() &&
                           std::ranges::all_of(entry, &json::is_number);
    if (!has_types || entry[0] < first_column || entry[0] >= entry[1] || entry[1] > column_count ||
        entry[3] <= 0 || entry.back() <= 0) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "entry {} of the standardization's {} is invalid; expected [begin, end, offset, scale] "
          "with {} <= begin < end <= {} and a positive scale, optionally followed by a positive limit",
          scalings.size(), key, first_column, column_count);
    }
    scalings.push_back({entry[0], entry[1], entry[2], entry[3],
                        entry.size() == 5 ? std::optional(entry[4].get<double>()) : std::nullopt});
  }
  return scalings;
}

}  // namespace

void standardize_rows(std::span<const ColumnScaling> scalings, size_t column_count, std::span<float> values) {
  map_columns(scalings, column_count, values, [](double value, const ColumnScaling& scaling) {
    return (value - scaling.offset) / scaling.scale;
  });
}

void clip_rows(std::span<const ColumnScaling> scalings, size_t column_count, std::span<float> values) {
  if (std::ranges::any_of(scalings, [](const ColumnScaling& scaling) { return scaling.limit.has_value(); })) {
    map_columns(scalings, column_count, values, [](double value, const ColumnScaling& scaling) {
      return scaling.limit ? std::clamp(value, -*scaling.limit, *scaling.limit) : value;
    });
  }
}

void restore_units(std::span<const ColumnScaling> scalings, size_t column_count, std::span<float> values) {
  map_columns(scalings, column_count, values, [](double value, const ColumnScaling& scaling) {
    return value * scaling.scale + scaling.offset;
  });
}

std::vector<double> list_column_scales(std::span<const ColumnScaling> scalings, size_t column_count) {
  std::vector<double> scales(column_count, 1);
  for (const ColumnScaling& scaling : scalings) {
    std::fill(scales.begin() + scaling.begin, scales.begin() + scaling.end, scaling.scale);
  }
  return scales;
}

json format_standardization(const Standardization& standardization) {
  json object = {{"features", format_scalings(standardization.features)},
                 {"targets", format_scalings(standardization.targets)}};
  if (!standardization.edge_features.empty()) {
    object["edge_features"] = format_scalings(standardization.edge_features);
  }
  return object;
}

Standardization parse_standardization(const json& object, uint32_t feature_count, uint32_t target_count,
                                      uint32_t edge_feature_count) {
  return {parse_scalings(object, "features", feature_count), parse_scalings(object, "targets", target_count),
          object.contains("edge_features") ? parse_scalings(object, "edge_features", edge_feature_count)
                                           : std::vector<ColumnScaling>()};
}

}  // namespace halograph
