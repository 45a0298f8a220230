// Orders scores that stay on their partitions, as precisely as a metric needs. Each round divides intervals
// of scores and sums their counts over the partitions.
#pragma once

#include <cstdint>
#include <functional>
#include <span>

namespace halograph {

// Replaces its argument with the sums.
using SumOverPartitions = std::function<void(std::span<double>)>;

struct LabelCounts {
  double negatives = 0;
  double positives = 0;
};

// The scores of one curve, over all partitions, whose keys share their leading bits.
struct ScoreInterval {
  size_t curve_index = 0;
  LabelCounts curve_counts;
  LabelCounts counts;
  double higher_negative_count = 0;
};

// A collective call. `keys` has the negatives and then the positives of each curve, and is reordered within
// those. It divides an interval until needs_division is false or its keys are equal, and then visits it.
// Curves that lack negatives or positives have no interval.
void visit_score_intervals(std::span<const std::span<uint32_t>> keys,
                           const SumOverPartitions& sum_over_partitions,
                           const std::function<bool(const ScoreInterval&)>& needs_division,
                           const std::function<void(const ScoreInterval&)>& visit_interval);

}  // namespace halograph
