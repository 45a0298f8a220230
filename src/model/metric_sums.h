// The layout of the sums that Loss::add_metric_sums writes and compute_metrics reads.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <span>

#include "common/task.h"
#include "model/model_spec.h"

namespace halograph {

// Each of the three splits has its totals, then the counts of each class, then two histograms per ranked
// output: those of its negative and of its positive nodes. A regression task has the sums of each
// standardized target after the totals.
class MetricLayout {
 public:
  // The loss is kLossSum / kLossWeight. The errors are in the user's units.
  enum Total : uint8_t { kLabelCount, kLossSum, kLossWeight, kAbsoluteError, kSquaredError, kTotalCount };
  // Only a multilabel task counts kLabeled.
  enum ClassCount : uint8_t { kActual, kPredicted, kTruePositive, kLabeled, kCountsPerClass };
  enum TargetSum : uint8_t { kValueCount, kValueSum, kSquareSum, kSumsPerTarget };

  explicit MetricLayout(const ModelSpec& spec);

  size_t get_sum_count() const { return 3 * sums_per_split_; }
  uint32_t get_class_count() const { return class_count_; }
  // The number of outputs for which ROC-AUC is computed. Two classes are one ranking, that of class 1.
  uint32_t get_ranking_count() const { return ranking_count_; }
  uint32_t get_bin_count() const { return bin_count_; }

  template <typename Value>
  std::span<Value> select_split(std::span<Value> sums, Split split) const {
    return sums.subspan((static_cast<size_t>(split) - 1) * sums_per_split_, sums_per_split_);
  }

  // Offsets within a split.
  static size_t get_class_offset(size_t class_index) { return kTotalCount + class_index * kCountsPerClass; }
  static size_t get_target_offset(size_t target_index) { return kTotalCount + target_index * kSumsPerTarget; }
  size_t get_histogram_offset(size_t ranking, bool is_positive) const {
    return get_class_offset(class_count_) + (2 * ranking + (is_positive ? 1 : 0)) * bin_count_;
  }

  // Monotonic in `log_odds`, and finest near 0. NaN gives bin 0.
  uint32_t find_bin(float log_odds) const {
    constexpr float kLinearRange = 4;
    const float position = (1 + log_odds / (std::abs(log_odds) + kLinearRange)) / 2;
    return position > 0
               ? std::min(static_cast<uint32_t>(position * static_cast<float>(bin_count_)), bin_count_ - 1)
               : 0;
  }

 private:
  uint32_t class_count_;
  uint32_t ranking_count_;
  uint32_t bin_count_;
  size_t sums_per_split_;
};

}  // namespace halograph
