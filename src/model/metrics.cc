#include "model/metrics.h"

#include <array>
#include <utility>

#include "common/error.h"
#include "model/metric_sums.h"

namespace halograph {

Metrics compute_metrics(const ModelSpec& /*spec*/, std::span<const double> sums) {
  constexpr std::array<std::pair<Split, const char*>, 3> kSplitPrefixes = {
      {{Split::kTrain, "train_"}, {Split::kValidation, "validation_"}, {Split::kTest, "test_"}}};
  check_invariant(sums.size() == kMetricSumCount, "sums is a result of evaluate_nodes");
  Metrics metrics;
  for (const auto& [split, prefix] : kSplitPrefixes) {
    const std::span<const double> split_sums = sums.subspan(get_split_offset(split), kSumsPerSplit);
    if (split_sums[kNodeCount] > 0) {
      metrics[std::string(prefix) + "loss"] = split_sums[kLossSum] / split_sums[kNodeCount];
      metrics[std::string(prefix) + "accuracy"] = split_sums[kCorrectCount] / split_sums[kNodeCount];
    }
  }
  return metrics;
}

SelectionMetric get_selection_metric(const ModelSpec& /*spec*/) { return {"validation_accuracy", true}; }

}  // namespace halograph
