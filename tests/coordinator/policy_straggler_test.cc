#include <gmock/gmock.h>

#include <array>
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
      detector_.add_step(++step_, now_, timings_);
    }
  }

  SpeedEstimate get_estimate() const { return detector_.estimate_speeds(); }
  std::vector<double> get_speeds() const { return get_estimate().speeds; }

  void set_all(double PartitionTiming::* member, double seconds) {
    for (PartitionTiming& timing : timings_) {
      timing.*member = seconds;
    }
  }

  // Every worker computes for kBusySeconds and is in the run queue for `queue_seconds`.
  void share_cores(std::span<const size_t> core_set_indexes, std::span<const double> queue_seconds,
                   bool is_oversubscribed) {
    for (size_t index = 0; index < timings_.size(); ++index) {
      timings_[index] = {.busy_seconds = kBusySeconds + queue_seconds[index],
                         .cpu_seconds = kBusySeconds,
                         .run_queue_seconds = queue_seconds[index],
                         .core_set_index = core_set_indexes[index],
                         .is_oversubscribed = is_oversubscribed};
    }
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
  EXPECT_THAT(get_speeds(), ElementsAre(1, 1, DoubleNear(0.24, 1e-9), 1));
}

TEST_F(StragglerDetectorTest, WorkerThatMovesBlocksIsSlowOnlyIfItKeepsThemAndDelaysSteps) {
  for (PartitionTiming& timing : timings_) {
    timing.movable_block_count = 4;
  }
  const auto run_with_blocks = [&](uint32_t block_count, double slowdown, int step_count) {
    timings_[2].movable_block_count = block_count;
    timings_[2].expected_seconds = block_count / 4.0;
    timings_[2].busy_seconds = kBusySeconds * slowdown * block_count / 4;
    run_steps(step_count);
    return get_estimate().causes[2];
  };
  EXPECT_EQ(run_with_blocks(4, 10, 95), StragglerCause::kNone);
  EXPECT_EQ(run_with_blocks(4, 10, 1), StragglerCause::kCompute);
  EXPECT_EQ(run_with_blocks(1, 10, 23), StragglerCause::kNone);
  EXPECT_EQ(run_with_blocks(1, 10, 1), StragglerCause::kCompute);
  EXPECT_EQ(run_with_blocks(1, 4, 200), StragglerCause::kNone);
  EXPECT_THAT(get_speeds(), Each(1));
}

TEST_F(StragglerDetectorTest, ShortStepsMustStaySlowForSeconds) {
  run_steps(20, 0.1);
  EXPECT_THAT(get_speeds(), IsEmpty());
  run_steps(20, 0.1);
  timings_[0].busy_seconds *= 3;
  run_steps(27, 0.1);
  EXPECT_THAT(get_speeds(), Each(1));
  run_steps(1, 0.1);
  EXPECT_LT(get_speeds()[0], 1);
}

TEST_F(StragglerDetectorTest, SingleFastStepsDoNotDelayTheEstimate) {
  run_steps(20);
  for (int index = 0; index < 12; ++index) {
    timings_[0].busy_seconds = index == 6 ? kBusySeconds : 3 * kBusySeconds;
    run_steps(1);
  }
  EXPECT_LT(get_speeds()[0], 1);
}

// The busy times are those of a worker with a third of the others' CPU quota.
TEST_F(StragglerDetectorTest, WorkerThatIsThrottledInBurstsIsSlow) {
  set_all(&PartitionTiming::cpu_seconds, 0.002);
  set_all(&PartitionTiming::busy_seconds, 0.008);
  set_all(&PartitionTiming::wait_seconds, 0.29);
  for (int round = 0; round < 3; ++round) {
    for (const double busy_seconds : {0.143, 0.094, 0.003, 0.297, 0.002, 0.051, 0.153, 0.1}) {
      timings_[0].busy_seconds = busy_seconds;
      run_steps(1, 0.3);
    }
  }
  EXPECT_THAT(get_speeds(), ElementsAre(testing::Lt(0.1), 1, 1, 1));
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
  EXPECT_THAT(get_speeds(), ElementsAre(1, DoubleNear(0.24, 1e-9), 1, 1));
}

TEST_F(StragglerDetectorTest, PartitionThatIsAlwaysTwiceAsSlowNeedsTheLongestWindow) {
  timings_[1].busy_seconds *= 2;
  run_steps(95);
  EXPECT_THAT(get_speeds(), Each(1));
  run_steps(1);
  EXPECT_THAT(get_speeds(), ElementsAre(1, DoubleNear(0.36, 1e-9), 1, 1));
}

TEST_F(StragglerDetectorTest, SlowdownWithinTheSpreadOfHealthyMachinesChangesNoSpeed) {
  timings_[1].busy_seconds *= 1.65;
  run_steps(1000);
  EXPECT_THAT(get_speeds(), Each(1));
}

TEST_F(StragglerDetectorTest, SmallerSlowdownNeedsTheLongWindow) {
  run_steps(20);
  timings_[3].busy_seconds *= 2.5;
  run_steps(20);
  EXPECT_THAT(get_speeds(), Each(1));
  run_steps(1);
  EXPECT_LT(get_speeds()[3], 1);
}

TEST_F(StragglerDetectorTest, MachinesOfDifferentSpeedsAreNoNoise) {
  timings_[0].busy_seconds *= 0.6;
  run_steps(50);
  timings_[2].busy_seconds *= 3;
  run_steps(12);
  EXPECT_THAT(get_speeds(), ElementsAre(1, 1, DoubleNear(0.24, 1e-9), 1));
}

TEST_F(StragglerDetectorTest, StarvationNeedsNoEarlierStepsAsAReference) {
  set_all(&PartitionTiming::cpu_seconds, kBusySeconds);
  timings_[1].busy_seconds *= 2;
  run_steps(12);
  EXPECT_THAT(get_speeds(), ElementsAre(1, DoubleNear(0.36, 1e-9), 1, 1));
}

TEST_F(StragglerDetectorTest, WaitingForASharedCoreIsNoSlowdown) {
  for (const bool is_oversubscribed : {false, true}) {
    detector_ = {};
    share_cores(std::array<size_t, 4>{}, std::array{0.01, 4.0, 0.01, 0.01}, is_oversubscribed);
    run_steps(20);
    EXPECT_EQ(detector_.get_cause(1), StragglerCause::kNone);
    EXPECT_THAT(get_speeds(), Each(1));
  }
}

TEST_F(StragglerDetectorTest, OversubscriptionMovesNothingWithoutRunQueueTimes) {
  share_cores(std::array<size_t, 4>{}, std::array<double, 4>{}, /*is_oversubscribed=*/true);
  timings_[1].busy_seconds *= 20;
  run_steps(20);
  EXPECT_THAT(get_speeds(), Each(1));
}

TEST_F(StragglerDetectorTest, StoppedWorkerIsAStragglerOnAnOversubscribedHost) {
  share_cores(std::array<size_t, 4>{}, std::array{0.6, 0.6, 0.6, 0.6}, /*is_oversubscribed=*/true);
  timings_[1].busy_seconds *= 3;
  run_steps(20);
  EXPECT_THAT(get_speeds(), ElementsAre(1, DoubleNear(0.24, 1e-9), 1, 1));
}

TEST_F(StragglerDetectorTest, QueueingOfAWholeHostCountsUnlessTheClusterCausesIt) {
  const std::array<size_t, 4> core_set_indexes = {0, 0, 1, 1};
  const std::array queue_seconds = {0.001, 0.001, 0.4, 0.4};
  share_cores(core_set_indexes, queue_seconds, /*is_oversubscribed=*/true);
  run_steps(20);
  EXPECT_THAT(get_speeds(), Each(1));
  share_cores(core_set_indexes, queue_seconds, /*is_oversubscribed=*/false);
  run_steps(20);
  EXPECT_THAT(get_speeds(), ElementsAre(1, 1, DoubleNear(0.24, 0.01), DoubleNear(0.24, 0.01)));
}

TEST_F(StragglerDetectorTest, WorkerThatMostlyWaitsIsNoStraggler) {
  set_all(&PartitionTiming::wait_seconds, 12 * kBusySeconds);
  timings_[1] = {.busy_seconds = 3 * kBusySeconds, .wait_seconds = 10 * kBusySeconds};
  run_steps(20);
  EXPECT_EQ(detector_.get_cause(1), StragglerCause::kNone);
  EXPECT_THAT(get_speeds(), Each(1));
}

TEST_F(StragglerDetectorTest, SlowLinkIsNamedOnlyBehindIt) {
  set_all(&PartitionTiming::wait_seconds, 4 * kBusySeconds);
  timings_[3].round_trip_seconds = 0.3;
  run_steps(20);
  using enum StragglerCause;
  EXPECT_THAT(get_estimate().causes, ElementsAre(kNone, kNone, kNone, kNetwork));
  EXPECT_EQ(detector_.get_cause(3), kNetwork);
}

TEST_F(StragglerDetectorTest, LongRoundTripMovesNothingUnlessStepsAreSlower) {
  set_all(&PartitionTiming::wait_seconds, kBusySeconds / 2);
  run_steps(20);
  timings_[3].round_trip_seconds = 0.3;
  set_all(&PartitionTiming::wait_seconds, 0.7 * kBusySeconds);
  run_steps(20);
  EXPECT_THAT(get_speeds(), Each(1));
  set_all(&PartitionTiming::wait_seconds, kBusySeconds);
  run_steps(20);
  EXPECT_LT(get_speeds()[3], 1);
}

TEST_F(StragglerDetectorTest, LinkThatWasAlwaysTheBottleneckMovesNothing) {
  set_all(&PartitionTiming::wait_seconds, 2 * kBusySeconds);
  timings_[3].round_trip_seconds = 0.3;
  run_steps(100);
  EXPECT_THAT(get_speeds(), Each(1));
}

TEST_F(StragglerDetectorTest, RelievedWorkerKeepsItsShareUntilItRecovers) {
  timings_[0] = {.busy_seconds = 0.9 * kBusySeconds, .expected_seconds = 0.3, .planned_speed = 0.3};
  run_steps(20);
  EXPECT_EQ(detector_.get_cause(0), StragglerCause::kNone);
  EXPECT_THAT(get_speeds(), ElementsAre(0.3, 1, 1, 1));
  timings_[0].busy_seconds = 0.33 * kBusySeconds;
  run_steps(20);
  EXPECT_THAT(get_speeds(), ElementsAre(0.7, 1, 1, 1));
  detector_ = {};
  timings_[0] = {.busy_seconds = 0.77 * kBusySeconds, .expected_seconds = 0.7, .planned_speed = 0.7};
  run_steps(20);
  EXPECT_THAT(get_speeds(), Each(1));
}

// Retransmissions, or the many exchanges of a deep synchronous job, make a step last many round trips.
TEST_F(StragglerDetectorTest, LinkIsSlowAlthoughAStepLastsManyOfItsRoundTrips) {
  run_steps(20);
  set_all(&PartitionTiming::wait_seconds, 10 * kBusySeconds);
  timings_[1].round_trip_seconds = kBusySeconds / 2;
  run_steps(20);
  EXPECT_EQ(detector_.get_cause(1), StragglerCause::kNetwork);
  EXPECT_LT(get_speeds().at(1), 1);
}

TEST_F(StragglerDetectorTest, WorkerThatIsStillSlowGetsOnlyTheShareOfItsSpeed) {
  timings_[0] = {.busy_seconds = 2.5 * 0.1 * kBusySeconds, .expected_seconds = 0.1, .planned_speed = 0.1};
  run_steps(20);
  EXPECT_NEAR(get_speeds().at(0), 0.72 / 2.5, 1e-9);
}

TEST_F(StragglerDetectorTest, EndOfStarvationRestoresAShareWithHighFixedCosts) {
  set_all(&PartitionTiming::cpu_seconds, kBusySeconds);
  timings_[0] = {.busy_seconds = kBusySeconds,
                 .cpu_seconds = kBusySeconds / 3,
                 .expected_seconds = 0.1,
                 .planned_speed = 0.1,
                 .slowdown_source = SlowdownSource::kStarvation};
  run_steps(20);
  EXPECT_THAT(get_speeds(), ElementsAre(0.1, 1, 1, 1));
  timings_[0].busy_seconds = timings_[0].cpu_seconds;
  run_steps(12);
  EXPECT_THAT(get_speeds(), ElementsAre(0.3, 1, 1, 1));
  for (const auto& [share, next_share] : {std::pair(0.3, 0.7), std::pair(0.7, 1.0)}) {
    detector_ = {};
    const double seconds = std::lerp(0.36, 1.0, share) * kBusySeconds;
    timings_[0] = {.busy_seconds = seconds,
                   .cpu_seconds = seconds,
                   .expected_seconds = share,
                   .planned_speed = share,
                   .slowdown_source = SlowdownSource::kStarvation};
    run_steps(12);
    EXPECT_THAT(get_speeds(), ElementsAre(next_share, 1, 1, 1));
  }
}

// The times are those of a worker that shares its core with one busy loop.
TEST_F(StragglerDetectorTest, TrialShareIsWithdrawnIfStarvationDelaysStepsSlightly) {
  set_all(&PartitionTiming::cpu_seconds, kBusySeconds);
  timings_[0] = {.busy_seconds = 1.2 * kBusySeconds,
                 .cpu_seconds = 0.7 * kBusySeconds,
                 .expected_seconds = 0.7,
                 .planned_speed = 0.7,
                 .slowdown_source = SlowdownSource::kStarvation};
  run_steps(70);
  EXPECT_THAT(get_speeds(), ElementsAre(DoubleNear(0.42, 1e-9), 1, 1, 1));
}

// The owner of the training nodes is three times as busy as the others, and its work is overestimated.
TEST_F(StragglerDetectorTest, OnlyASustainedReferenceTimeMovesOverestimatedWork) {
  set_all(&PartitionTiming::cpu_seconds, kBusySeconds);
  set_all(&PartitionTiming::reference_seconds, 1e-5);
  timings_[0] = {.busy_seconds = 3 * kBusySeconds,
                 .cpu_seconds = 3 * kBusySeconds,
                 .expected_seconds = 10,
                 .max_overestimate = 10};
  for (int step = 0; step < 300; ++step) {
    timings_[0].reference_seconds = step % 2 == 0 ? 4e-5 : 1.5e-5;
    run_steps(1);
    ASSERT_EQ(detector_.get_cause(0), StragglerCause::kNone);
    ASSERT_THAT(get_speeds(), Each(1));
  }
  timings_[0].reference_seconds = 3e-5;
  run_steps(70);
  EXPECT_THAT(get_speeds(), ElementsAre(DoubleNear(0.24, 1e-9), 1, 1, 1));
}

TEST_F(StragglerDetectorTest, StarvedWorkerOnAFastCoreHasNotRecovered) {
  set_all(&PartitionTiming::cpu_seconds, kBusySeconds);
  timings_[0] = {.busy_seconds = 0.52 * kBusySeconds,
                 .cpu_seconds = 0.26 * kBusySeconds,
                 .expected_seconds = 0.4,
                 .planned_speed = 0.4};
  run_steps(20);
  EXPECT_THAT(get_speeds(), ElementsAre(0.4, 1, 1, 1));
}

TEST(StepGainTest, FollowsTheSlowestWorkerAndTheTotalSpeed) {
  const std::vector<double> equal = {1, 1, 1, 1};
  const std::vector<double> one_slow = {1, 1, 1, 0.2};
  const SpeedEstimate slow{.critical_seconds = 5, .healthy_critical_seconds = 1.2};
  const SpeedEstimate healthy{.critical_seconds = 1, .healthy_critical_seconds = 1};
  EXPECT_NEAR(estimate_step_gain(slow, equal, one_slow), 5 - 1.2 * 4 / 3.2, 1e-9);
  EXPECT_NEAR(estimate_step_gain(slow, equal, equal), 3.8, 1e-9);
  EXPECT_NEAR(estimate_step_gain(healthy, one_slow, equal), 1 - 3.2 / 4, 1e-9);
  EXPECT_EQ(estimate_step_gain(healthy, equal, equal), 0);
}

}  // namespace
}  // namespace halograph
