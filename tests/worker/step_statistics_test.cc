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

TEST(StepStatisticsTest, EverySampleOfShortStepsShowsAPeriodicStop) {
  StepStatistics statistics;
  for (Step step = 1; step <= 400; ++step) {
    statistics.add_step({.step = step, .step_time = step % 4 == 0 ? 84ms : 4ms, .thread_times = {4ms}});
  }
  proto::RunReport report;
  statistics.fill_report(report);
  ASSERT_EQ(report.recent_steps_size(), 5);
  for (const proto::StepTiming& timing : report.recent_steps()) {
    EXPECT_NEAR(timing.busy_seconds(), 0.024, 0.001);
    EXPECT_NEAR(timing.cpu_seconds(), 0.004, 0.0001);
  }
}

}  // namespace
}  // namespace halograph
