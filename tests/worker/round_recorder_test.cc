#include "worker/round_recorder.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "worker/operating_system.h"
#include "worker/round_log.h"
#include "worker/stop_detector.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;
using proto::Round;
using testing::ElementsAre;

class RoundRecorderTest : public testing::Test {
 protected:
  // Returns the seconds of computing, sending, disk, waiting for rows, waiting for workers and the host.
  std::vector<float> record_round(Round::Phase phase, const RoundCounters& changes, int thread_count = 1) {
    RoundCounters counters;
    Round round;
    RoundRecorder recorder(
        get_system_runtime(), thread_count, [&] { return counters; },
        [&](Round stored) { round = std::move(stored); });
    counters = changes;
    recorder.end_round(phase);
    idle_time_ = recorder.get_idle_time();
    return {round.activity_seconds().begin(), round.activity_seconds().end()};
  }

  Duration idle_time_{};
};

TEST_F(RoundRecorderTest, NetworkThreadOnTheSameCoreIsSendingAndNotTheHost) {
  const ThreadTimes times{.cpu_time = 5s, .run_queue_time = 2s, .background_cpu_time = 3s};
  EXPECT_THAT(record_round(Round::EXACT_PASSES, {Instant(10s), times, /*peer_wait_time=*/4s}),
              ElementsAre(5, 3, 0, 2, 0, 0));
  EXPECT_EQ(idle_time_, 2s);
}

TEST_F(RoundRecorderTest, StopAndStealWithinAWaitAreTheHostsAndNotIdleTime) {
  const ThreadTimes times{.cpu_time = 1s, .steal_time = 2s};
  EXPECT_THAT(
      record_round(Round::ALL_REDUCES, {Instant(10s), times, /*peer_wait_time=*/9s, /*stopped_time=*/4s}),
      ElementsAre(1, 0, 0, 0, 3, 6));
  EXPECT_EQ(idle_time_, 3s);
}

TEST_F(RoundRecorderTest, SleepOutsideAWaitIsTheHostsUnlessThePoolHasThreads) {
  const RoundCounters changes{Instant(10s), {.cpu_time = 3s}, /*peer_wait_time=*/1s};
  EXPECT_THAT(record_round(Round::CACHED_PASSES, changes), ElementsAre(3, 0, 0, 1, 0, 6));
  EXPECT_THAT(record_round(Round::CACHED_PASSES, changes, /*thread_count=*/2), ElementsAre(9, 0, 0, 1, 0, 0));
}

TEST(ThreadTimesTest, ReadsTheRunQueueTimeAnewAtEachCall) {
  const ThreadTimes first = read_thread_times();
  if (first.run_queue_time == 0ns) {
    GTEST_SKIP() << "the kernel reports no run-queue time";
  }
  // Each wake-up passes through the run queue.
  for (int index = 0; index < 100; ++index) {
    get_system_runtime().sleep_for(10us);
  }
  EXPECT_GT((read_thread_times() - first).run_queue_time, 0ns);
}

TEST(StopDetectorTest, CountsALateWakeUpOnceAndBeforeItHappens) {
  StopDetector detector;
  detector.begin_sleep(Instant(0ms), Instant(100ms));
  detector.end_sleep(Instant(110ms));
  EXPECT_EQ(detector.get_stopped_time(Instant(1s)), 0s);
  detector.begin_sleep(Instant(1s), Instant(2s));
  EXPECT_EQ(detector.get_stopped_time(Instant(5s)), 3s);
  detector.end_sleep(Instant(5s));
  detector.begin_sleep(Instant(5s), Instant::min());
  EXPECT_EQ(detector.get_stopped_time(Instant(5s)), 3s);
}

TEST(RoundLogTest, CountsTheRoundsThatItHasDiscarded) {
  RoundLog log(/*max_round_count=*/2);
  const auto add_round = [&](Round::Phase phase) {
    Round round;
    round.set_phase(phase);
    log.add_round(round);
  };
  for (const Round::Phase phase : {Round::LOADING, Round::SETUP, Round::SETUP}) {
    add_round(phase);
  }
  EXPECT_EQ(log.take_batch(/*repeats_rounds=*/false).first_index(), 1);
  EXPECT_EQ(log.take_batch(/*repeats_rounds=*/false).rounds_size(), 0);
  add_round(Round::RESTORE);
  EXPECT_EQ(log.take_batch(/*repeats_rounds=*/false).first_index(), 3);
  const proto::RoundBatch batch = log.take_batch(/*repeats_rounds=*/true);
  EXPECT_EQ(batch.rounds_size(), 2);
  EXPECT_THAT(batch.earlier_round_counts(), ElementsAre(1, 1, 0, 0, 0, 0, 0, 0, 0));
}

}  // namespace
}  // namespace halograph
