// Metrics over the whole graph, derived from sums that partitions can add up.
#pragma once

#include <array>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "model/model_spec.h"

namespace halograph {

// Keys are "<split>_<metric>", such as train_loss, validation_accuracy and test_rmse. The splits are train,
// validation and test. A metric that is undefined, as in an empty split, has no key. docs/guide/models.md
// defines the metrics.
using Metrics = std::map<std::string, double>;

constexpr std::array<std::pair<Split, const char*>, 3> kSplitPrefixes = {
    {{Split::kTrain, "train_"}, {Split::kValidation, "validation_"}, {Split::kTest, "test_"}}};

// Before the key of the selection metric, or of validation_rmse for regression: that metric of a model that
// gives every node the validation nodes' most frequent class or labels, or their mean targets.
constexpr std::string_view kConstantMetricPrefix = "constant_";

// `sums` is the result of Model::evaluate_nodes, added over all partitions. ROC-AUC is an estimate from fixed
// bins; see model/roc_auc.h.
Metrics compute_metrics(const ModelSpec& spec, std::span<const double> sums);

// Whether `name`, without a split, is that of a metric that only pairs with two labels have.
bool is_link_metric(std::string_view name);

// The metric that selects the best model and drives early stopping.
struct SelectionMetric {
  std::string key;
  bool is_higher_better = true;
};

// Throws kInvalidArgument if the task has no metric config.metric.
SelectionMetric get_selection_metric(const ModelSpec& spec);

// The task for which compute_metrics returns these keys. kMulticlass if there are no validation metrics.
Task find_validated_task(const Metrics& metrics);

}  // namespace halograph
