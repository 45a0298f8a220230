#include "model/metrics.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <ranges>
#include <utility>

#include "common/error.h"
#include "model/forecast_metrics.h"
#include "model/metric_sums.h"
#include "model/pair_spec.h"

namespace halograph {
namespace {

using Layout = MetricLayout;

// The mean of the values that are defined.
class Mean {
 public:
  void add_value(std::optional<double> value) {
    sum_ += value.value_or(0);
    count_ += value ? 1 : 0;
  }
  double get_sum() const { return sum_; }
  double get_count() const { return count_; }

 private:
  double sum_ = 0;
  double count_ = 0;
};

std::optional<double> compute_ratio(double numerator, double denominator) {
  return denominator > 0 ? std::optional(numerator / denominator) : std::nullopt;
}

// A positive and a negative node in the same bin count as a tie.
std::optional<double> compute_roc_auc(const Layout& layout, std::span<const double> sums, size_t ranking) {
  const double* negatives = &sums[layout.get_histogram_offset(ranking, /*is_positive=*/false)];
  const double* positives = &sums[layout.get_histogram_offset(ranking, /*is_positive=*/true)];
  double negative_count = 0;
  double positive_count = 0;
  double ordered_pair_count = 0;
  for (uint32_t bin = 0; bin < layout.get_bin_count(); ++bin) {
    ordered_pair_count += positives[bin] * (negative_count + negatives[bin] / 2);
    negative_count += negatives[bin];
    positive_count += positives[bin];
  }
  return compute_ratio(ordered_pair_count, positive_count * negative_count);
}

using SplitMetrics = std::map<std::string, std::optional<double>>;

SplitMetrics compute_classification_metrics(Task task, const Layout& layout, std::span<const double> sums) {
  double true_positive_count = 0;
  double actual_and_predicted_count = 0;
  Mean class_f1;
  for (uint32_t index = 0; index < layout.get_class_count(); ++index) {
    const double* counts = &sums[Layout::get_class_offset(index)];
    class_f1.add_value(compute_ratio(2 * counts[Layout::kTruePositive],
                                     counts[Layout::kActual] + counts[Layout::kPredicted]));
    true_positive_count += counts[Layout::kTruePositive];
    actual_and_predicted_count += counts[Layout::kActual] + counts[Layout::kPredicted];
  }
  Mean roc_auc;
  for (uint32_t ranking = 0; ranking < layout.get_ranking_count(); ++ranking) {
    roc_auc.add_value(compute_roc_auc(layout, sums, ranking));
  }
  const double label_count = sums[Layout::kLabelCount];
  const std::optional<double> macro_f1 = compute_ratio(class_f1.get_sum(), class_f1.get_count());
  SplitMetrics metrics = {{"roc_auc", compute_ratio(roc_auc.get_sum(), roc_auc.get_count())}};
  if (task == Task::kMulticlass) {
    metrics.insert({{"accuracy", compute_ratio(true_positive_count, label_count)}, {"f1", macro_f1}});
  } else {
    const double error_count = actual_and_predicted_count - 2 * true_positive_count;
    metrics.insert({{"accuracy", compute_ratio(label_count - error_count, label_count)},
                    {"f1", compute_ratio(2 * true_positive_count, actual_and_predicted_count)},
                    {"macro_f1", macro_f1}});
  }
  return metrics;
}

SplitMetrics compute_split_metrics(Task task, const Layout& layout, std::span<const double> sums) {
  const std::optional<double> loss = compute_ratio(sums[Layout::kLossSum], sums[Layout::kLossWeight]);
  if (task == Task::kRegression) {
    const std::optional<double> squared_error =
        compute_ratio(sums[Layout::kSquaredError], sums[Layout::kLabelCount]);
    return {{"loss", loss},
            {"mae", compute_ratio(sums[Layout::kAbsoluteError], sums[Layout::kLabelCount])},
            {"rmse", squared_error ? std::optional(std::sqrt(*squared_error)) : std::nullopt}};
  }
  SplitMetrics metrics = compute_classification_metrics(task, layout, sums);
  metrics["loss"] = loss;
  return metrics;
}

// The share of positives above which a constant prediction should include a label. For the micro F1, that is
// half of the best F1, which this iteration reaches from below.
double compute_label_threshold(const ModelSpec& spec, std::span<const double> sums) {
  if (get_selection_metric(spec).key != "validation_f1") {
    return 0.5;
  }
  for (double threshold = 0;;) {
    double true_positive_count = 0;
    double actual_and_predicted_count = 0;
    for (uint32_t index = 0; index < spec.output_count; ++index) {
      const double* counts = &sums[Layout::get_class_offset(index)];
      const bool is_predicted = counts[Layout::kActual] > threshold * counts[Layout::kLabeled];
      true_positive_count += is_predicted ? counts[Layout::kActual] : 0;
      actual_and_predicted_count += counts[Layout::kActual] + (is_predicted ? counts[Layout::kLabeled] : 0);
    }
    const double next_threshold = compute_ratio(true_positive_count, actual_and_predicted_count).value_or(0);
    if (next_threshold <= threshold) {
      return threshold;
    }
    threshold = next_threshold;
  }
}

// The sums of a split if each node got its most frequent class, its best labels, or its mean targets.
std::vector<double> compute_constant_sums(const ModelSpec& spec, std::span<const double> model_sums) {
  std::vector<double> sums(model_sums.begin(), model_sums.end());
  if (spec.task == Task::kRegression) {
    const std::vector<double> scales = list_column_scales(spec.standardization.targets, spec.output_count);
    sums[Layout::kSquaredError] = 0;
    for (uint32_t index = 0; index < spec.output_count; ++index) {
      const double* values = &sums[Layout::get_target_offset(index)];
      const double mean = compute_ratio(values[Layout::kValueSum], values[Layout::kValueCount]).value_or(0);
      sums[Layout::kSquaredError] +=
          scales[index] * scales[index] *
          std::max(values[Layout::kSquareSum] - mean * values[Layout::kValueSum], 0.0);
    }
    return sums;
  }
  const auto get_counts = [&](uint32_t index) { return &sums[Layout::get_class_offset(index)]; };
  const bool is_multiclass = spec.task == Task::kMulticlass;
  const uint32_t largest_class =
      std::ranges::max(std::views::iota(0U, spec.output_count), {},
                       [&](uint32_t index) { return get_counts(index)[Layout::kActual]; });
  const double threshold = is_multiclass ? 0 : compute_label_threshold(spec, model_sums);
  for (uint32_t index = 0; index < spec.output_count; ++index) {
    double* counts = get_counts(index);
    const double node_count = is_multiclass ? sums[Layout::kLabelCount] : counts[Layout::kLabeled];
    const bool is_predicted =
        is_multiclass ? index == largest_class : counts[Layout::kActual] > threshold * node_count;
    counts[Layout::kPredicted] = is_predicted ? node_count : 0;
    counts[Layout::kTruePositive] = is_predicted ? counts[Layout::kActual] : 0;
  }
  return sums;
}

void add_constant_metric(const ModelSpec& spec, const Layout& layout, std::span<const double> sums,
                         Metrics& metrics) {
  std::string key = spec.task == Task::kRegression ? "validation_rmse" : get_selection_metric(spec).key;
  // A constant ties all ranks, so a random model has more hits. Both have the same ROC-AUC.
  if (is_link_metric(spec.config.metric)) {
    key = "validation_roc_auc";
  }
  if (metrics.contains(key)) {
    const std::string name = key.substr(key.find('_') + 1);
    const std::vector<double> constant_sums =
        compute_constant_sums(spec, layout.select_split(sums, Split::kValidation));
    metrics[std::string(kConstantMetricPrefix) + key] =
        name == "roc_auc" ? 0.5
                          : compute_split_metrics(spec.task, layout, constant_sums).at(name).value_or(0);
  }
}

}  // namespace

Metrics compute_metrics(const ModelSpec& spec, std::span<const double> sums) {
  if (spec.series) {
    return compute_forecast_metrics(spec, sums);
  }
  const Layout layout(spec);
  check_invariant(sums.size() == layout.get_sum_count(), "sums is a result of evaluate_nodes");
  Metrics metrics;
  for (const auto& [split, prefix] : kSplitPrefixes) {
    for (const auto& [name, value] :
         compute_split_metrics(spec.task, layout, layout.select_split(sums, split))) {
      if (value) {
        metrics[prefix + name] = *value;
      }
    }
  }
  add_constant_metric(spec, layout, sums, metrics);
  return metrics;
}

bool is_link_metric(std::string_view name) { return name == "mrr" || name.starts_with("hits_at_"); }

SelectionMetric get_selection_metric(const ModelSpec& spec) {
  const bool is_regression = spec.task == Task::kRegression;
  std::string name = spec.config.metric;
  if (name == "auto" && has_binary_pairs(spec)) {
    name = "roc_auc";
  } else if (name == "auto") {
    const char* classification_name = spec.task == Task::kMulticlass ? "accuracy" : "f1";
    name = spec.series ? "mae" : is_regression ? "rmse" : classification_name;
  }
  if (is_regression != (name == "mae" || name == "rmse")) {
    throw_error(ErrorCode::kInvalidArgument, "metric is {}, but the task is {}; expected {}", name,
                get_task_name(spec.task), is_regression ? "mae or rmse" : "accuracy, f1 or roc_auc");
  }
  return {"validation_" + name, !is_regression};
}

Task find_validated_task(const Metrics& metrics) {
  if (metrics.contains("validation_rmse")) {
    return Task::kRegression;
  }
  return metrics.contains("validation_macro_f1") ? Task::kMultilabel : Task::kMulticlass;
}

}  // namespace halograph
