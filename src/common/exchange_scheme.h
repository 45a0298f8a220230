// How a job's halo rows travel, as its settings imply (docs/design/exchange.md#modes).
#pragma once

#include <cstdint>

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

// The only reader of JobConfig::exchange, apart from its validation.
ExchangeScheme select_exchange_scheme(const JobConfig& config);

}  // namespace halograph
