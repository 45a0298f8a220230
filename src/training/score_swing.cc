#include "training/score_swing.h"

#include <algorithm>
#include <cmath>

#include "model/metrics.h"
#include "training/model_state.h"

namespace halograph {
namespace {

// The second half of a job with the default steps and evaluation_interval.
constexpr int kRecentScoreCount = 9;

// From 0 to 1: the accuracy, the micro F1 of a multilabel task, the ROC-AUC of links, or R squared.
std::optional<double> find_validation_score(const Metrics& metrics) {
  if (metrics.contains("validation_mrr")) {
    return find_metric(metrics, "validation_roc_auc");
  }
  if (const Task task = find_validated_task(metrics); task != Task::kRegression) {
    return find_metric(metrics, task == Task::kMulticlass ? "validation_accuracy" : "validation_f1");
  }
  const std::optional<double> rmse = find_metric(metrics, "validation_rmse");
  const double constant_rmse =
      find_metric(metrics, std::string(kConstantMetricPrefix) + "validation_rmse").value_or(0);
  if (!rmse || constant_rmse <= 0) {
    return std::nullopt;
  }
  return std::max(1 - *rmse * *rmse / (constant_rmse * constant_rmse), 0.0);
}

}  // namespace

void add_recent_score(const proto::StepRecord& record, proto::SealedHistory& history) {
  const std::optional<double> score =
      find_validation_score({record.metrics().begin(), record.metrics().end()});
  if (!score) {
    return;
  }
  if (history.recent_scores_size() >= kRecentScoreCount) {
    history.mutable_recent_scores()->DeleteSubrange(0, 1);
  }
  proto::ValidationScore& added = *history.add_recent_scores();
  added.set_step(record.step());
  added.set_score(*score);
}

double compute_score_swing(const proto::SealedHistory& history, uint64_t validation_count) {
  double swing = 0;
  for (int index = 1; index < history.recent_scores_size(); ++index) {
    const proto::ValidationScore& earlier = history.recent_scores(index - 1);
    const double fall = earlier.score() - history.recent_scores(index).score();
    const double variance = earlier.score() * (1 - earlier.score()) / static_cast<double>(validation_count);
    if (2 * earlier.step() >= history.step_count() && fall > std::sqrt(variance)) {
      swing = std::max(swing, fall);
    }
  }
  return swing;
}

}  // namespace halograph
