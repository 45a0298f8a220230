#include "worker/step_statistics.h"

#include <gtest/gtest.h>

namespace halograph {
namespace {

using namespace std::chrono_literals;

TEST(StepStatisticsTest, SamplesEvaluatedStepsIfThereAreNoOthers) {
  StepStatistics statistics;
  for (Step step = 1; step <= 10; ++step) {
    statistics.add_step(
        {.kind = StepMeasurement::Kind::kEvaluation, .step = step, .step_time = 1s, .busy_time = 1s});
  }
  proto::RunReport report;
  statistics.fill_report(report);
  EXPECT_EQ(report.recent_steps_size(), 5);
  EXPECT_EQ(report.busy_seconds(), 1);
}

TEST(StepStatisticsTest, RecentMeansShowRareLongStopsAndThenForgetThem) {
  StepStatistics statistics;
  const auto get_busy_seconds_after = [&](Duration stop_time) {
    for (Step step = 1; step <= 10'000; ++step) {
      const Duration busy_time = 8ms + (step % 50 == 25 ? stop_time : 0ms);
      statistics.add_step({.step = step, .step_time = busy_time + 2ms, .busy_time = busy_time});
    }
    proto::RunReport report;
    statistics.fill_report(report);
    EXPECT_NEAR(report.wait_seconds(), 0.002, 1e-9);
    return report.busy_seconds();
  };
  EXPECT_NEAR(get_busy_seconds_after(1500ms), 0.038, 0.006);
  EXPECT_NEAR(get_busy_seconds_after(0ms), 0.008, 1e-6);
}

TEST(StepStatisticsTest, AddsRoundsToTheirPhasesAndAStepsWaitForACommitToSnapshots) {
  StepStatistics statistics;
  const auto add_round = [&](proto::Round::Phase phase, const std::vector<float>& seconds) {
    proto::Round round;
    round.set_phase(phase);
    round.mutable_activity_seconds()->Add(seconds.begin(), seconds.end());
    statistics.add_round(round);
  };
  add_round(proto::Round::SETUP, {});
  add_round(proto::Round::CACHED_PASSES, {1, 0, 2, 4, 0, 0});
  add_round(proto::Round::ALL_REDUCES, {0, 0, 0, 0, 8, 0});
  add_round(proto::Round::EVALUATIONS, {16, 0, 0, 0, 0, 32});
  proto::RunReport report;
  statistics.fill_report(report);
  const auto& seconds = report.statistics().phase_seconds();
  const std::map<std::string, double> expected = {{"steps", 13}, {"snapshot", 2}, {"evaluation", 48}};
  EXPECT_EQ((std::map<std::string, double>(seconds.begin(), seconds.end())), expected);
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
