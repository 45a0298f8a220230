// How a job's halo rows travel, as its settings imply (docs/design/exchange.md#modes).
#pragma once

#include <cstdint>
#include <string_view>

#include "common/job_config.h"

namespace halograph {

// A smaller bound mixes too few ages to damp the optimizer's oscillation (journal/staleness-schedule.md).
constexpr int64_t kMinStaleBound = 4;

enum class ExchangeScheme : uint8_t {
  kExact,
  kCorrected,
  kBackground,
  kGuarded,  // The guard switches between exact rows and the background refresh.
};

// Only these functions read JobConfig::exchange.
ExchangeScheme select_exchange_scheme(const JobConfig& config);

// Throws kInvalidArgument for a setting that the selected exchange would ignore.
void validate_exchange_settings(const JobConfig& config);

// "exact", "corrected", "background" or "guarded".
std::string_view format_exchange_scheme(ExchangeScheme scheme);

}  // namespace halograph
