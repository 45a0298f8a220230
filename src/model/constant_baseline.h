// Compares a model's selection metric with that of the best constant prediction.
#pragma once

#include "model/metrics.h"

namespace halograph {

// A useless model may beat the constant by this share of its error, by chance.
constexpr double kMinErrorReduction = 0.02;

// Whether the selection metric `key` in `metrics` is hardly better than the constant's, or worse. With a rare
// class, that holds for a trained model as well as for an untrained one. False for the metrics of scores,
// such as ROC-AUC and RMSE, which tell the two apart.
inline bool is_selection_metric_uninformative(const std::string& key, const Metrics& metrics) {
  const auto metric = metrics.find(key);
  const auto constant = metrics.find(std::string(kConstantMetricPrefix) + key);
  return (key == "validation_accuracy" || key == "validation_f1") && metric != metrics.end() &&
         constant != metrics.end() && 1 - metric->second >= (1 - kMinErrorReduction) * (1 - constant->second);
}

}  // namespace halograph
