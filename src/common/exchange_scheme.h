// How a job's halo rows travel, as its settings imply (docs/design/exchange.md#modes).
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/job_config.h"

namespace halograph {

// A smaller bound mixes too few ages to damp the optimizer's oscillation (journal/staleness-schedule.md).
constexpr int64_t kMinStaleBound = 4;

enum class ExchangeScheme : uint8_t { kExact, kCorrected, kBackground };

// Absent if the settings leave the choice to the size of the job; see resolve_automatic_modes.
std::optional<ExchangeScheme> find_implied_exchange_scheme(const JobConfig& config);

// Exact without such a choice, which only a job that an earlier release admitted lacks.
ExchangeScheme select_exchange_scheme(const JobConfig& config);

// Throws kInvalidArgument if the settings of a new job contradict each other. Stored ones need not pass.
void validate_exchange_settings(const JobConfig& config);

// A note for each setting of an admitted job that its exchange does not read.
std::vector<std::string> describe_unused_exchange_settings(const JobConfig& config);

// "exact", "corrected" or "background".
std::string_view format_exchange_scheme(ExchangeScheme scheme);

}  // namespace halograph
