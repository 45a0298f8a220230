#include "worker/checkpoint_period.h"

#include <gtest/gtest.h>

namespace halograph {
namespace {

using namespace std::chrono_literals;

double compute_period_seconds(const CheckpointPeriodInputs& inputs, double measured_cost_seconds = 0) {
  return convert_to_seconds(compute_checkpoint_period(inputs, measured_cost_seconds));
}

TEST(CheckpointPeriodTest, IsTheDefaultUntilACostOrAFaultIsKnown) {
  EXPECT_EQ(compute_checkpoint_period({20s}, 0), 20s);
  EXPECT_NEAR(compute_period_seconds({20s, 0.12}), 12, 1e-6);
  EXPECT_NEAR(compute_period_seconds({20s, 0, 1}), 1, 1e-6);
}

TEST(CheckpointPeriodTest, FaultsShortenItUntilCheckpointsTakeThreePercent) {
  EXPECT_NEAR(compute_period_seconds({20s, 0.12, 1.0 / 150}), 6, 1e-6);
  EXPECT_NEAR(compute_period_seconds({20s, 0.12, 1}), 4, 1e-6);
  EXPECT_NEAR(compute_period_seconds({20s, 0.12, 1}, /*measured_cost_seconds=*/0.3), 10, 1e-6);
  EXPECT_NEAR(compute_period_seconds({20s, 6}), 300, 1e-6);
  EXPECT_NEAR(compute_period_seconds({20s, 6, 1}), 200, 1e-6);
}

TEST(CheckpointPeriodTest, AJobWithAnIntervalHasOneOnlyAfterRecentFaults) {
  EXPECT_EQ(compute_checkpoint_period({std::nullopt, 0.12}, 0), Duration::max());
  EXPECT_EQ(compute_checkpoint_period({std::nullopt, 0.12, 1.0 / 3600}, 0), Duration::max());
  EXPECT_NEAR(compute_period_seconds({std::nullopt, 0.12, 1}), 4, 1e-6);
}

class CheckpointTimerTest : public testing::Test {
 protected:
  // Steps take 100 ms, and the two during the save `delay` longer.
  void add_checkpoint(Duration delay) {
    timer_.add_step({.step_time = 100ms}, /*is_saving=*/false);
    timer_.add_step({.step_time = 100ms, .snapshot_time = 10ms}, /*is_saving=*/true);
    timer_.add_step({.step_time = 100ms + delay}, /*is_saving=*/true);
    timer_.add_step({.kind = StepMeasurement::Kind::kEvaluation, .step_time = 1s}, /*is_saving=*/true);
    timer_.add_step({.step_time = 100ms + delay}, /*is_saving=*/false);
  }

  CheckpointTimer timer_;
};

TEST_F(CheckpointTimerTest, MeasuresTheDelayOfStepsAndIgnoresAPause) {
  EXPECT_EQ(timer_.get_measured_cost_seconds(), 0);
  add_checkpoint(20ms);
  EXPECT_NEAR(timer_.get_measured_cost_seconds(), 0.05, 1e-9);
  add_checkpoint(5s);
  EXPECT_NEAR(timer_.get_measured_cost_seconds(), 0.05, 1e-9);
}

TEST_F(CheckpointTimerTest, DoesNotCompareStepsOfDifferentModes) {
  timer_.add_step({.step_time = 100ms}, /*is_saving=*/false);
  timer_.add_step({.is_fresh = true, .step_time = 1s}, /*is_saving=*/true);
  timer_.add_step({.is_fresh = true, .step_time = 1s}, /*is_saving=*/false);
  EXPECT_EQ(timer_.get_measured_cost_seconds(), 0);
  EXPECT_EQ(timer_.get_elapsed_time(), 2100ms);
}

}  // namespace
}  // namespace halograph
