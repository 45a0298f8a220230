// ROC-AUC with a bounded error, from scores that stay on their partitions.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/large_vector.h"
#include "common/task.h"
#include "model/metrics.h"
#include "model/score_intervals.h"

namespace halograph {

constexpr double kMaxRocAucError = 0.0005;

// One partition's scores of the labeled nodes, for each split and each ranking of MetricLayout.
class RankedScores {
 public:
  // For each row and ranking.
  static constexpr size_t kBytesPerScore = sizeof(uint32_t) + sizeof(uint8_t);

  RankedScores() = default;
  RankedScores(size_t row_count, size_t ranking_count);

  // Calls for different rows may be concurrent.
  void add_score(size_t row, Split split, size_t ranking, bool is_positive, float score);

  // A collective call; sum_over_partitions replaces its argument with the sums. Replaces the estimates of
  // ROC-AUC in `metrics` by values that are within kMaxRocAucError of the exact ones. With `ranks_links`, it
  // also adds the metrics of link_ranks.h. Call it once.
  void refine_metrics(const SumOverPartitions& sum_over_partitions, Metrics& metrics,
                      bool ranks_links = false);

 private:
  // Reorders keys_, and returns its parts: [ranking][split][is_positive].
  std::vector<std::span<uint32_t>> group_keys();

  size_t row_count_ = 0;
  size_t ranking_count_ = 0;
  // Both are [ranking][row].
  LargeVector<uint32_t> keys_;   // ordered like the scores
  LargeVector<uint8_t> groups_;  // the split and the label
};

}  // namespace halograph
