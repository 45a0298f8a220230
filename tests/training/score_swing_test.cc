#include "training/score_swing.h"

#include <gtest/gtest.h>

#include "model/metrics.h"
#include "training/step_history.h"

namespace halograph {
namespace {

double measure_swing(const std::vector<Metrics>& evaluations, uint64_t validation_count = 100'000) {
  proto::SealedHistory history;
  proto::StepRecord record;
  for (const Metrics& metrics : evaluations) {
    record.set_step(record.step() + 25);
    *record.mutable_metrics() = {metrics.begin(), metrics.end()};
    add_sealed_record(record, history);
  }
  return compute_score_swing(history, validation_count);
}

std::vector<Metrics> make_accuracies(const std::vector<double>& accuracies) {
  std::vector<Metrics> evaluations;
  evaluations.reserve(accuracies.size());
  for (const double accuracy : accuracies) {
    evaluations.push_back({{"validation_accuracy", accuracy}});
  }
  return evaluations;
}

TEST(ScoreSwingTest, IsTheLargestFallInTheSecondHalf) {
  EXPECT_EQ(measure_swing({}), 0);
  EXPECT_EQ(measure_swing(make_accuracies({0.5, 0.1, 0.6, 0.7, 0.8, 0.9})), 0);
  EXPECT_NEAR(measure_swing(make_accuracies({0.5, 0.1, 0.6, 0.55, 0.8, 0.78})), 0.05, 1e-12);
}

TEST(ScoreSwingTest, CountsOnlyTheLastEvaluationsOfALongJob) {
  std::vector<double> accuracies(100, 0.9);
  accuracies[91] = 0.5;
  EXPECT_EQ(measure_swing(make_accuracies(accuracies)), 0);
  accuracies[93] = 0.5;
  EXPECT_NEAR(measure_swing(make_accuracies(accuracies)), 0.4, 1e-12);
}

TEST(ScoreSwingTest, IgnoresAFallWithinTheStandardError) {
  const std::vector<Metrics> evaluations = make_accuracies({0.8, 0.78});
  EXPECT_EQ(measure_swing(evaluations, /*validation_count=*/300), 0);
  EXPECT_NEAR(measure_swing(evaluations, /*validation_count=*/500), 0.02, 1e-12);
}

TEST(ScoreSwingTest, UsesTheScoreOfEachTask) {
  const auto measure_change = [](Metrics metrics, const std::string& key, double value) {
    const Metrics earlier = metrics;
    metrics.at(key) = value;
    return measure_swing({earlier, metrics});
  };
  const Metrics regression = {{"validation_rmse", 1}, {"constant_validation_rmse", 4}};
  EXPECT_EQ(measure_change(regression, "validation_rmse", 2), 3.0 / 16);
  const Metrics multilabel = {{"validation_f1", 0.75}, {"validation_macro_f1", 0.5}};
  EXPECT_EQ(measure_change(multilabel, "validation_f1", 0.5), 0.25);
  const Metrics links = {{"validation_accuracy", 1}, {"validation_mrr", 1}, {"validation_roc_auc", 1}};
  EXPECT_EQ(measure_change(links, "validation_accuracy", 0.5), 0);
  EXPECT_EQ(measure_change(links, "validation_roc_auc", 0.5), 0.5);
}

}  // namespace
}  // namespace halograph
