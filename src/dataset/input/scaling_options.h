// The user's decisions about the standardization that prepare records.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>

#include "common/standardization.h"

namespace halograph {

// With more badly scaled columns, neighboring ones of similar scales share their statistics.
constexpr size_t kMaxPoolCount = 512;

enum class OutlierPolicy : uint8_t {
  // The statistics omit the outliers, and jobs clip them.
  kClip,
  // Outliers are values like any other.
  kKeep,
};

struct ScalingOptions {
  // If absent, the outliers of features are clipped, and those of targets are refused unless they are a heavy
  // tail.
  std::optional<OutlierPolicy> outlier_policy;
  // Lets neighboring columns of a wide matrix share their statistics although their scales differ.
  bool pools_columns = false;
  // Extreme values that continue a column's distribution without a gap are no outliers. No flag sets it.
  bool keeps_heavy_tails = false;
};

// Whether `scalings` clip any outliers.
inline bool has_limits(std::span<const ColumnScaling> scalings) {
  return std::ranges::any_of(scalings,
                             [](const ColumnScaling& scaling) { return scaling.limit.has_value(); });
}

}  // namespace halograph
