#include <gmock/gmock.h>

#include <random>

#include "coordinator/policy/straggler_detector.h"

namespace halograph {
namespace {

using testing::DoubleNear;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr double kBusySeconds = 0.2;

class StragglerDetectorTest : public testing::Test {
 protected:
  void run_steps(int step_count, double step_seconds = 0.5) {
    for (int index = 0; index < step_count; ++index) {
      now_ += convert_to_duration(step_seconds);
      detector_.add_sample(++step_, now_, timings_);
    }
  }

  std::vector<double> get_speeds(double threads_per_core = 1) const {
    return detector_.estimate_speeds(threads_per_core).speeds;
  }

  StragglerDetector detector_;
  std::vector<PartitionTiming> timings_{4, {.busy_seconds = kBusySeconds, .round_trip_seconds = 0.001}};
  Step step_ = 0;
  Instant now_;
};

TEST_F(StragglerDetectorTest, NamesAfterFourStepsAndEstimatesAfterTheWindow) {
  run_steps(20);
  timings_[2].busy_seconds *= 3;
  run_steps(3);
  EXPECT_EQ(detector_.get_cause(2), StragglerCause::kNone);
  run_steps(1);
  EXPECT_EQ(detector_.get_cause(2), StragglerCause::kCompute);
  EXPECT_EQ(detector_.get_cause(1), StragglerCause::kNone);
  run_steps(6);
  EXPECT_THAT(get_speeds(), Each(1));
  run_steps(1);
  EXPECT_THAT(get_speeds(), ElementsAre(1, 1, DoubleNear(0.3, 1e-9), 1));
}

TEST_F(StragglerDetectorTest, ShortStepsMustStaySlowForSeconds) {
  run_steps(20, 0.1);
  EXPECT_THAT(get_speeds(), IsEmpty());
  run_steps(20, 0.1);
  timings_[0].busy_seconds *= 3;
  run_steps(29, 0.1);
  EXPECT_THAT(get_speeds(), Each(1));
}

TEST_F(StragglerDetectorTest, NoiseAndFlappingChangeNoSpeed) {
  std::mt19937 random(1);
  std::lognormal_distribution<double> noise(0, 0.3);
  run_steps(20);
  for (int index = 0; index < 5000; ++index) {
    for (PartitionTiming& timing : timings_) {
      timing.busy_seconds = kBusySeconds * noise(random);
    }
    timings_[0].busy_seconds = index % 12 < 9 ? 5 * kBusySeconds : kBusySeconds / 2;
    run_steps(1);
    ASSERT_THAT(get_speeds(), Each(1)) << "at index " << index;
  }
}

TEST_F(StragglerDetectorTest, LargerPartitionIsNoStraggler) {
  timings_[1].busy_seconds *= 3;
  timings_[1].expected_seconds = 3;
  run_steps(20);
  EXPECT_EQ(detector_.get_cause(1), StragglerCause::kNone);
  EXPECT_THAT(get_speeds(), Each(1));
}

TEST_F(StragglerDetectorTest, PartitionThatWasAlwaysSlowNeedsALargerSlowdown) {
  timings_[1].busy_seconds *= 2;
  run_steps(20);
  EXPECT_THAT(get_speeds(), Each(1));
  timings_[1].busy_seconds *= 1.5;
  run_steps(20);
  EXPECT_THAT(get_speeds(), ElementsAre(1, DoubleNear(0.3, 1e-9), 1, 1));
}

TEST_F(StragglerDetectorTest, StragglerMustBeMuchSlowerThanTheNextSlowestWorker) {
  run_steps(20);
  timings_[1].busy_seconds *= 1.5;
  timings_[3].busy_seconds *= 2;
  run_steps(20);
  EXPECT_THAT(get_speeds(), Each(1));
  timings_[3].busy_seconds *= 1.5;
  run_steps(20);
  EXPECT_THAT(get_speeds(), ElementsAre(1, 1, 1, DoubleNear(0.3, 1e-9)));
  EXPECT_DOUBLE_EQ(detector_.estimate_speeds(1).healthy_pace_seconds, 1.5 * kBusySeconds);
}

TEST_F(StragglerDetectorTest, SharingACoreIsNoSlowdownOnAnOversubscribedHost) {
  run_steps(20);
  timings_[1].busy_seconds *= 2;
  run_steps(20);
  EXPECT_THAT(get_speeds(/*threads_per_core=*/1.25), Each(1));
  EXPECT_THAT(get_speeds(), ElementsAre(1, DoubleNear(0.45, 1e-9), 1, 1));
}

TEST_F(StragglerDetectorTest, NoSlowdownCountsWithMoreThanTwoThreadsPerCore) {
  timings_[1].busy_seconds *= 20;
  run_steps(20);
  EXPECT_LT(get_speeds(/*threads_per_core=*/2)[1], 1);
  EXPECT_THAT(get_speeds(/*threads_per_core=*/2.5), Each(1));
}

TEST_F(StragglerDetectorTest, WorkerThatMostlyWaitsIsNoStraggler) {
  timings_[1] = {.busy_seconds = 3 * kBusySeconds, .wait_seconds = 10 * kBusySeconds};
  run_steps(20);
  EXPECT_EQ(detector_.get_cause(1), StragglerCause::kNone);
  EXPECT_THAT(get_speeds(), Each(1));
}

TEST_F(StragglerDetectorTest, SlowLinkIsNamedOnlyBehindIt) {
  for (PartitionTiming& timing : timings_) {
    timing.wait_seconds = 4 * kBusySeconds;
  }
  timings_[3].round_trip_seconds = 0.3;
  run_steps(20);
  using enum StragglerCause;
  EXPECT_THAT(detector_.estimate_speeds(1).causes, ElementsAre(kNone, kNone, kNone, kNetwork));
  EXPECT_EQ(detector_.get_cause(3), kNetwork);
}

TEST_F(StragglerDetectorTest, LongRoundTripMovesNothingUnlessStepsAreMuchSlower) {
  const auto set_wait_seconds = [&](double seconds) {
    for (PartitionTiming& timing : timings_) {
      timing.wait_seconds = seconds;
    }
  };
  set_wait_seconds(kBusySeconds / 2);
  run_steps(20);
  timings_[3].round_trip_seconds = 0.3;
  set_wait_seconds(1.5 * kBusySeconds);
  run_steps(20);
  EXPECT_THAT(get_speeds(), Each(1));
  set_wait_seconds(2.5 * kBusySeconds);
  run_steps(20);
  EXPECT_LT(get_speeds()[3], 1);
}

TEST_F(StragglerDetectorTest, RelievedWorkerKeepsItsShareUntilItRecovers) {
  timings_[0] = {.busy_seconds = 0.9 * kBusySeconds, .expected_seconds = 0.3, .planned_speed = 0.3};
  run_steps(20);
  EXPECT_EQ(detector_.get_cause(0), StragglerCause::kNone);
  EXPECT_THAT(get_speeds(), ElementsAre(0.3, 1, 1, 1));
  timings_[0].busy_seconds = 0.33 * kBusySeconds;
  run_steps(20);
  EXPECT_THAT(get_speeds(), Each(1));
}

// Virtual machines with noisy neighbors: busy times spread from about 0.65 to 1.8 times the median, partly
// for good and partly drifting over seconds. Returns the steps from `onset_step` to the first changed speed,
// and that partition. From `onset_step` on, partition 0 is `slowdown` times slower.
std::optional<std::pair<Step, size_t>> find_first_move_on_noisy_machines(uint32_t seed, double slowdown) {
  constexpr size_t kMachineCount = 64;
  constexpr Step kOnsetStep = 50;
  constexpr double kDeviation = 0.14;
  constexpr double kDriftCorrelation = 0.93;
  std::mt19937 random(seed);
  std::normal_distribution<double> normal(0, kDeviation);
  std::vector<double> offsets(kMachineCount);
  std::vector<double> drifts(kMachineCount);
  std::ranges::generate(offsets, [&] { return normal(random); });
  std::ranges::generate(drifts, [&] { return normal(random); });
  StragglerDetector detector;
  std::vector<PartitionTiming> timings(kMachineCount);
  for (Step step = 1; step <= 400; ++step) {
    for (size_t index = 0; index < kMachineCount; ++index) {
      drifts[index] = kDriftCorrelation * drifts[index] +
                      std::sqrt(1 - kDriftCorrelation * kDriftCorrelation) * normal(random);
      timings[index].busy_seconds = kBusySeconds * std::exp(offsets[index] + drifts[index]) *
                                    (index == 0 && step >= kOnsetStep ? slowdown : 1);
    }
    detector.add_sample(step, Instant() + convert_to_duration(0.3 * static_cast<double>(step)), timings);
    const std::vector<double> speeds = detector.estimate_speeds(1).speeds;
    if (const auto changed = std::ranges::find_if(speeds, [](double speed) { return speed != 1; });
        changed != speeds.end()) {
      return std::pair(step - kOnsetStep, static_cast<size_t>(changed - speeds.begin()));
    }
  }
  return std::nullopt;
}

TEST(NoisyMachinesTest, NoiseRarelyMovesWorkAndASlowWorkerUsuallyDoesAtOnce) {
  int false_move_count = 0;
  int prompt_move_count = 0;
  int move_count = 0;
  for (uint32_t seed = 0; seed < 100; ++seed) {
    false_move_count += find_first_move_on_noisy_machines(seed, 1) ? 1 : 0;
    const auto move = find_first_move_on_noisy_machines(seed, 3);
    move_count += move && move->second == 0 ? 1 : 0;
    prompt_move_count += move && move->second == 0 && move->first <= 30 ? 1 : 0;
  }
  EXPECT_LE(false_move_count, 2);
  EXPECT_GE(prompt_move_count, 80);
  EXPECT_GE(move_count, 98);
}

TEST(StepGainTest, FollowsTheSlowestWorkerAndTheTotalSpeed) {
  const std::vector<double> equal = {1, 1, 1, 1};
  const std::vector<double> one_slow = {1, 1, 1, 0.2};
  const SpeedEstimate slow{.pace_seconds = 5, .healthy_pace_seconds = 1.2};
  const SpeedEstimate healthy{.pace_seconds = 1, .healthy_pace_seconds = 1};
  EXPECT_NEAR(estimate_step_gain(slow, equal, one_slow), 5 - 1.2 * 4 / 3.2, 1e-9);
  EXPECT_NEAR(estimate_step_gain(slow, equal, equal), 3.8, 1e-9);
  EXPECT_NEAR(estimate_step_gain(healthy, one_slow, equal), 1 - 3.2 / 4, 1e-9);
  EXPECT_EQ(estimate_step_gain(healthy, equal, equal), 0);
}

}  // namespace
}  // namespace halograph
