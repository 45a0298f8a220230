#include <gmock/gmock.h>

#include <array>
#include <random>

#include "coordinator/policy/straggler_detector.h"

namespace halograph {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr double kBusySeconds = 0.25;

class StragglerDetectorTest : public testing::Test {
 protected:
  void run_steps(int step_count) {
    for (int index = 0; index < step_count; ++index) {
      detector_.add_step(timings_);
    }
  }

  std::vector<PartitionId> list_hopeless() const {
    const std::vector<StragglerCause> causes = detector_.find_hopeless_partitions().causes;
    std::vector<PartitionId> partitions;
    for (PartitionId partition = 0; partition < causes.size(); ++partition) {
      if (causes[partition] != StragglerCause::kNone) {
        partitions.push_back(partition);
      }
    }
    return partitions;
  }

  // Up to 1,000.
  int count_steps_until_hopeless() {
    int step_count = 0;
    for (; step_count < 1000 && list_hopeless().empty(); ++step_count) {
      run_steps(1);
    }
    return step_count;
  }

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
};

TEST_F(StragglerDetectorTest, NamesAfterFourStepsAndGivesUpAfterTwelve) {
  run_steps(20);
  timings_[2].busy_seconds *= 3;
  run_steps(3);
  EXPECT_EQ(detector_.get_cause(2), StragglerCause::kNone);
  run_steps(1);
  EXPECT_EQ(detector_.get_cause(2), StragglerCause::kCompute);
  EXPECT_EQ(detector_.get_cause(1), StragglerCause::kNone);
  EXPECT_EQ(count_steps_until_hopeless(), 12 - 4);
  EXPECT_THAT(list_hopeless(), ElementsAre(2));
  EXPECT_EQ(detector_.find_hopeless_partitions().step_seconds, 3 * kBusySeconds);
  EXPECT_EQ(detector_.find_hopeless_partitions().healthy_step_seconds, kBusySeconds);
  timings_[2].busy_seconds = kBusySeconds;
  run_steps(1);
  EXPECT_THAT(list_hopeless(), IsEmpty());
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
    return list_hopeless().size();
  };
  EXPECT_EQ(run_with_blocks(4, 10, 90), 0);
  EXPECT_EQ(run_with_blocks(4, 10, 6), 1);
  EXPECT_EQ(run_with_blocks(1, 10, 11), 0);
  EXPECT_EQ(run_with_blocks(1, 10, 1), 1);
  EXPECT_EQ(run_with_blocks(1, 4, 200), 0);
}

TEST_F(StragglerDetectorTest, ShortStepsMustStaySlowForSeconds) {
  set_all(&PartitionTiming::busy_seconds, 0.01);
  timings_[0].busy_seconds = 0.1;
  EXPECT_EQ(count_steps_until_hopeless(), 29);
}

TEST_F(StragglerDetectorTest, SingleFastStepDelaysTheDecisionByTwoSteps) {
  run_steps(20);
  for (int index = 0; index < 14; ++index) {
    timings_[0].busy_seconds = index == 6 ? kBusySeconds : 3 * kBusySeconds;
    run_steps(1);
  }
  EXPECT_THAT(list_hopeless(), ElementsAre(0));
}

// The busy times are those of a worker with a third of the others' CPU quota.
TEST_F(StragglerDetectorTest, WorkerThatIsThrottledInBurstsIsSlow) {
  set_all(&PartitionTiming::cpu_seconds, 0.002);
  set_all(&PartitionTiming::busy_seconds, 0.008);
  set_all(&PartitionTiming::wait_seconds, 0.29);
  for (int round = 0; round < 3; ++round) {
    for (const double busy_seconds : {0.143, 0.094, 0.003, 0.297, 0.002, 0.051, 0.153, 0.1}) {
      timings_[0].busy_seconds = busy_seconds;
      run_steps(1);
    }
  }
  EXPECT_THAT(list_hopeless(), ElementsAre(0));
}

TEST_F(StragglerDetectorTest, NoiseAndFlappingMakeNoWorkerHopeless) {
  std::mt19937 random(1);
  std::lognormal_distribution<double> noise(0, 0.3);
  run_steps(20);
  for (int index = 0; index < 5000; ++index) {
    for (PartitionTiming& timing : timings_) {
      timing.busy_seconds = kBusySeconds * noise(random);
    }
    timings_[0].busy_seconds = index % 24 < 9 ? 5 * kBusySeconds : kBusySeconds / 2;
    run_steps(1);
    ASSERT_THAT(list_hopeless(), IsEmpty()) << "at index " << index;
  }
}

TEST_F(StragglerDetectorTest, LargerPartitionIsNoStraggler) {
  timings_[1].busy_seconds *= 3;
  timings_[1].expected_seconds = 3;
  run_steps(20);
  EXPECT_EQ(detector_.get_cause(1), StragglerCause::kNone);
  EXPECT_THAT(list_hopeless(), IsEmpty());
}

TEST_F(StragglerDetectorTest, SmallerSlowdownNeedsMoreStepsAndThatOfHealthyMachinesNeverSuffices) {
  for (const auto& [slowdown, step_count] : {std::pair(30.0, 12), {2.5, 19}, {2.0, 50}, {1.65, 1000}}) {
    detector_ = {};
    timings_[3].busy_seconds = slowdown * kBusySeconds;
    EXPECT_EQ(count_steps_until_hopeless(), step_count) << "slowdown=" << slowdown;
  }
}

TEST_F(StragglerDetectorTest, MachinesOfDifferentSpeedsAreNoNoise) {
  timings_[0].busy_seconds *= 0.6;
  run_steps(50);
  timings_[2].busy_seconds *= 3;
  run_steps(12);
  EXPECT_THAT(list_hopeless(), ElementsAre(2));
}

TEST_F(StragglerDetectorTest, StarvationNeedsNoEarlierStepsAsAReference) {
  set_all(&PartitionTiming::cpu_seconds, kBusySeconds);
  timings_[1].busy_seconds *= 2;
  run_steps(12);
  EXPECT_THAT(list_hopeless(), ElementsAre(1));
}

TEST_F(StragglerDetectorTest, WaitingForASharedCoreIsNoSlowdown) {
  for (const bool is_oversubscribed : {false, true}) {
    detector_ = {};
    share_cores(std::array<size_t, 4>{}, std::array{0.01, 4.0, 0.01, 0.01}, is_oversubscribed);
    run_steps(20);
    EXPECT_EQ(detector_.get_cause(1), StragglerCause::kNone);
    EXPECT_THAT(list_hopeless(), IsEmpty());
  }
}

TEST_F(StragglerDetectorTest, OversubscriptionMovesNothingWithoutRunQueueTimes) {
  share_cores(std::array<size_t, 4>{}, std::array<double, 4>{}, /*is_oversubscribed=*/true);
  timings_[1].busy_seconds *= 20;
  run_steps(20);
  EXPECT_THAT(list_hopeless(), IsEmpty());
}

TEST_F(StragglerDetectorTest, StoppedWorkerIsAStragglerOnAnOversubscribedHost) {
  share_cores(std::array<size_t, 4>{}, std::array{0.75, 0.75, 0.75, 0.75}, /*is_oversubscribed=*/true);
  timings_[1].busy_seconds *= 3;
  run_steps(20);
  EXPECT_THAT(list_hopeless(), ElementsAre(1));
}

TEST_F(StragglerDetectorTest, QueueingOfAWholeHostCountsUnlessTheClusterCausesIt) {
  const std::array<size_t, 4> core_set_indexes = {0, 0, 1, 1};
  const std::array queue_seconds = {0.001, 0.001, 0.5, 0.5};
  share_cores(core_set_indexes, queue_seconds, /*is_oversubscribed=*/true);
  run_steps(20);
  EXPECT_THAT(list_hopeless(), IsEmpty());
  share_cores(core_set_indexes, queue_seconds, /*is_oversubscribed=*/false);
  run_steps(20);
  EXPECT_THAT(list_hopeless(), ElementsAre(2, 3));
}

TEST_F(StragglerDetectorTest, WorkerThatMostlyWaitsIsNoStraggler) {
  set_all(&PartitionTiming::wait_seconds, 12 * kBusySeconds);
  timings_[1] = {.busy_seconds = 3 * kBusySeconds, .wait_seconds = 10 * kBusySeconds};
  run_steps(20);
  EXPECT_EQ(detector_.get_cause(1), StragglerCause::kNone);
  EXPECT_THAT(list_hopeless(), IsEmpty());
}

TEST_F(StragglerDetectorTest, SlowLinkIsNamedOnlyBehindIt) {
  set_all(&PartitionTiming::wait_seconds, 4 * kBusySeconds);
  timings_[3].round_trip_seconds = 0.3;
  run_steps(20);
  using enum StragglerCause;
  EXPECT_THAT(detector_.find_hopeless_partitions().causes, ElementsAre(kNone, kNone, kNone, kNetwork));
  EXPECT_EQ(detector_.get_cause(3), kNetwork);
}

TEST_F(StragglerDetectorTest, LongRoundTripMovesNothingUnlessStepsAreSlower) {
  set_all(&PartitionTiming::wait_seconds, kBusySeconds / 2);
  run_steps(20);
  timings_[3].round_trip_seconds = 0.3;
  set_all(&PartitionTiming::wait_seconds, 0.7 * kBusySeconds);
  run_steps(20);
  EXPECT_THAT(list_hopeless(), IsEmpty());
  set_all(&PartitionTiming::wait_seconds, kBusySeconds);
  run_steps(20);
  EXPECT_THAT(list_hopeless(), ElementsAre(3));
}

TEST_F(StragglerDetectorTest, LinkThatWasAlwaysTheBottleneckMovesNothing) {
  set_all(&PartitionTiming::wait_seconds, 2 * kBusySeconds);
  timings_[3].round_trip_seconds = 0.3;
  run_steps(100);
  EXPECT_THAT(list_hopeless(), IsEmpty());
}

// Retransmissions, or the many exchanges of a deep synchronous job, make a step last many round trips.
TEST_F(StragglerDetectorTest, LinkIsSlowAlthoughAStepLastsManyOfItsRoundTrips) {
  run_steps(20);
  set_all(&PartitionTiming::wait_seconds, 10 * kBusySeconds);
  timings_[1].round_trip_seconds = kBusySeconds / 2;
  run_steps(20);
  EXPECT_EQ(detector_.get_cause(1), StragglerCause::kNetwork);
  EXPECT_THAT(list_hopeless(), ElementsAre(1));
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
    ASSERT_THAT(list_hopeless(), IsEmpty());
  }
  timings_[0].reference_seconds = 3e-5;
  run_steps(70);
  EXPECT_THAT(list_hopeless(), ElementsAre(0));
}

}  // namespace
}  // namespace halograph
