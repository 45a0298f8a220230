// The rule that decides which jobs are approximate (docs/guide/accuracy.md#which-jobs-are-approximate).
#pragma once

#include <cstdint>

#include "model/model_spec.h"

namespace halograph {

// In a smaller job, the noise of the corrected exchange and of the mixed format may not average out, and they
// save little time (journal/default-modes.md).
constexpr uint64_t kMinApproximateNodeCount = 1'000'000;
constexpr uint64_t kMinApproximateRowsPerUpdate = 100'000;

// spec.config with a concrete exchange and precision. It reads only the settings and the dataset's counts.
// A job does this once, at its admission, so other limits in a later release do not change its mode.
// A job that is exact because it is small has fp32 instead of int16, unless it names its exchange.
JobConfig resolve_automatic_modes(const ModelSpec& spec);

// The settings with which an admitted job runs. Only one of release 0.4.1 or earlier still has the exchange
// `auto`, and its precision does not apply to exact steps.
JobConfig resolve_stored_modes(JobConfig config);

}  // namespace halograph
