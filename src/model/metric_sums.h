// The layout of the sums that Loss::add_metric_sums writes and compute_metrics reads.
#pragma once

#include <cstddef>

#include "common/task.h"

namespace halograph {

// Each of the three splits has these sums.
enum MetricSum : size_t { kNodeCount, kLossSum, kCorrectCount, kSumsPerSplit };

constexpr size_t kMetricSumCount = 3 * kSumsPerSplit;

constexpr size_t get_split_offset(Split split) { return (static_cast<size_t>(split) - 1) * kSumsPerSplit; }

}  // namespace halograph
