#include "worker/step_statistics.h"

#include <gtest/gtest.h>

namespace halograph {
namespace {

using namespace std::chrono_literals;

TEST(StepStatisticsTest, SamplesEvaluatedStepsIfThereAreNoOthers) {
  StepStatistics statistics;
  for (Step step = 1; step <= 10; ++step) {
    statistics.add_step({.kind = StepMeasurement::Kind::kEvaluation, .step = step, .step_time = 1s});
  }
  proto::RunReport report;
  statistics.fill_report(report);
  EXPECT_EQ(report.recent_steps_size(), 5);
  EXPECT_EQ(report.busy_seconds(), 1);
}

}  // namespace
}  // namespace halograph
