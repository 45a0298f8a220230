// The affine maps between the user's units and the values that a model computes with.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace halograph {

// Bounds each list of a Standardization, so that it fits in a job's record and settings.
constexpr size_t kMaxScalingCount = 2048;

// The model sees (value - offset) / scale in the columns [begin, end).
struct ColumnScaling {
  uint32_t begin = 0;
  uint32_t end = 0;
  double offset = 0;
  double scale = 1;
  // For a column with outliers, that quotient is clipped to [-limit, limit]. Of targets, only those of the
  // training split are clipped, so that the other metrics compare with the user's values.
  std::optional<double> limit;

  bool operator==(const ColumnScaling&) const = default;
};

// Each list is in ascending order of columns. A column without an entry keeps its values.
struct Standardization {
  std::vector<ColumnScaling> features;
  // Only a regression task has any.
  std::vector<ColumnScaling> targets;
  std::vector<ColumnScaling> edge_features;

  bool is_identity() const { return features.empty() && targets.empty() && edge_features.empty(); }
  bool operator==(const Standardization&) const = default;
};

// `values` holds whole rows of `column_count` columns. NaN stays NaN. Does not apply the limits.
void standardize_rows(std::span<const ColumnScaling> scalings, size_t column_count, std::span<float> values);

// Applies the limits to results of standardize_rows. NaN stays NaN.
void clip_rows(std::span<const ColumnScaling> scalings, size_t column_count, std::span<float> values);

// The inverse of standardize_rows.
void restore_units(std::span<const ColumnScaling> scalings, size_t column_count, std::span<float> values);

// The scale of each of `column_count` columns.
std::vector<double> list_column_scales(std::span<const ColumnScaling> scalings, size_t column_count);

// {"features": [[begin, end, offset, scale], ...], "targets": [...]}, and "edge_features" if it has any.
// A limit is the fifth number of its entry.
nlohmann::json format_standardization(const Standardization& standardization);

// The inverse of format_standardization. Throws kInvalidArgument for an invalid entry.
Standardization parse_standardization(const nlohmann::json& object, uint32_t feature_count,
                                      uint32_t target_count, uint32_t edge_feature_count);

}  // namespace halograph
