// ROC-AUC with a bounded error, from scores that stay on their partitions.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "common/task.h"
#include "model/metrics.h"

namespace halograph {

constexpr double kMaxRocAucError = 0.0005;

// One partition's scores of the labeled nodes, for each split and each ranking of MetricLayout.
class RankedScores {
 public:
  explicit RankedScores(uint32_t ranking_count = 0)
      : keys_(size_t{ranking_count} * kSplitPrefixes.size() * 2) {}

  void add_score(Split split, size_t ranking, bool is_positive, float score);
  // Empties `other`.
  void take_scores(RankedScores& other);

  // A collective call; sum_over_partitions replaces its argument with the sums. Replaces the estimates of
  // ROC-AUC in `metrics` by values that are within kMaxRocAucError of the exact ones.
  void refine_metrics(const std::function<void(std::span<double>)>& sum_over_partitions, Metrics& metrics);

 private:
  // [ranking][split][is_positive]: integers that are ordered like the scores.
  std::vector<std::vector<uint32_t>> keys_;
};

}  // namespace halograph
