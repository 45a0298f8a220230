// The user's decisions about the standardization that prepare records.
#pragma once

#include <cstdint>
#include <optional>

namespace halograph {

enum class OutlierPolicy : uint8_t {
  // The statistics omit the outliers, and jobs clip them.
  kClip,
  // Outliers are values like any other.
  kKeep,
};

struct ScalingOptions {
  // If absent, the outliers of features are clipped, and those of targets are refused.
  std::optional<OutlierPolicy> outlier_policy;
  // Lets neighboring columns of a wide matrix share their statistics although their scales differ.
  bool pools_columns = false;
};

}  // namespace halograph
