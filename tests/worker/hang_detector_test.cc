#include "worker/hang_detector.h"

#include <gmock/gmock.h>

#include <future>

#include "common/parallel.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class HangDetectorTest : public testing::Test {
 protected:
  // Takes one sample per second, each after `increment`. Returns the final reason.
  std::string sample_for(Duration duration, ComputeProgress increment = {}, bool is_waiting = false) {
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += 1s) {
      progress_.cpu_time += increment.cpu_time;
      progress_.task_version += increment.task_version;
      detector_.add_sample(now_, is_waiting, progress_);
    }
    return detector_.get_hang_reason();
  }

  HangDetector detector_{10s};
  Instant now_;
  ComputeProgress progress_;
};

TEST_F(HangDetectorTest, BlockedThreadHangsFromThreeTimeoutsUntilItRuns) {
  EXPECT_EQ(sample_for(30s), "");
  EXPECT_THAT(sample_for(1s), HasSubstr("no CPU time for 30 s"));
  EXPECT_EQ(sample_for(1s, {.cpu_time = 1us}), "");
}

TEST_F(HangDetectorTest, CheckpointHangsFromThreeTimeoutsAfterItsActivityDeadline) {
  const Instant deadline = now_ + 100s;
  for (; now_ < deadline + 29s; now_ += 1s) {
    detector_.add_checkpoint_sample(now_, deadline);
    ASSERT_EQ(detector_.get_hang_reason(), "");
  }
  detector_.add_checkpoint_sample(now_, deadline);
  EXPECT_THAT(detector_.get_hang_reason(), HasSubstr("checkpoint has made no progress for 30 s"));
  detector_.add_checkpoint_sample(now_, kNoDeadline);
  EXPECT_EQ(detector_.get_hang_reason(), "");
}

TEST_F(HangDetectorTest, EndlessLoopHangsAfter30Minutes) {
  EXPECT_EQ(sample_for(30min, {.cpu_time = 1s}), "");
  EXPECT_THAT(sample_for(1s, {.cpu_time = 1s}), HasSubstr("without finishing a task"));
}

TEST_F(HangDetectorTest, StepsAndWaitsMayTakeAnyTime) {
  EXPECT_EQ(sample_for(2h, {.cpu_time = 1ms, .task_version = 1}), "");
  EXPECT_EQ(sample_for(2h, {}, /*is_waiting=*/true), "");
}

TEST_F(HangDetectorTest, PauseOfTheWholeProcessIsNoHang) {
  sample_for(1s);
  now_ += 1h;
  EXPECT_EQ(sample_for(1s), "");
}

TEST(ComputeProgressTest, ShowsTheTasksAndTheCpuTimeOfAnotherThread) {
  const auto read_from_another_thread = [] {
    return std::async(std::launch::async, read_compute_progress).get();
  };
  ThreadPool pool(1);
  const ComputeProgress before = read_from_another_thread();
  pool.run_tasks(1, [](size_t /*task_index*/, int /*thread_index*/) {});
  const ComputeProgress after = read_from_another_thread();
  EXPECT_NE(after.cpu_time, before.cpu_time);
  EXPECT_GT(after.task_version, before.task_version);
  EXPECT_EQ(read_from_another_thread().task_version, after.task_version);
}

}  // namespace
}  // namespace halograph
