// Preemptions, time slices, time limits and updates of the worker count in the leader's state.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "coordinator/api/job_admission.h"
#include "coordinator/leader/cancellation.h"
#include "coordinator/leader/job_resize.h"
#include "coordinator/leader/scheduling_state.h"
#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

using testing::HasSubstr;

// Step 10 is saved, and both workers are at step 50.
class PreemptionTest : public RunningJobTest {
 protected:
  static constexpr const char* kOtherId = "other";

  PreemptionTest() {
    save_checkpoint(10);
    report_step("a", 50);
    report_step("b", 50);
  }

  void update_job(const std::string& job_id, const SchedulingSettings& settings) {
    apply_scheduling_settings(state_, state_.jobs.at(job_id), settings);
    commit_changes();
  }

  void submit_other_job(Priority priority, uint32_t worker_count = 2, int64_t step_count = 100) {
    change_record_in_memory(state_.jobs[kOtherId]).set_owner("other-user");
    change_record_in_memory(state_.jobs[kOtherId])
        .mutable_scheduling()
        ->set_priority(static_cast<int>(priority));
    submit_job(worker_count, {.steps = step_count}, kOtherId);
  }

  void end_other_job() {
    finish_job(state_, state_.jobs.at(kOtherId), proto::JobRecord::CANCELLED, "");
    commit_changes();
  }

  void resize_job(uint32_t worker_count) {
    request_resize(state_, get_job(), make_test_layout(worker_count));
    commit_changes();
  }

  void fail_over() {
    const double time_slice_seconds = state_.config.time_slice_seconds;
    start_term();
    state_.config.time_slice_seconds = time_slice_seconds;
    for (const auto& [name, heartbeat] : heartbeats_) {
      send_heartbeat(name);
    }
  }

  bool is_pausing() { return get_directive("a").pause_at_checkpoint(); }

  void expect_preemption_at_checkpoint(Step step) {
    ASSERT_EQ(get_directive("a").job_id(), kJobId);
    ASSERT_TRUE(is_pausing());
    EXPECT_EQ(get_progress()["pending_stop"], "preemption");
    save_checkpoint(step);
    EXPECT_EQ(get_directive("a").job_id(), kOtherId);
    EXPECT_EQ(get_progress()["state"], "queued");
    EXPECT_THAT(get_reason(), HasSubstr("preempted by other"));
    end_other_job();
    EXPECT_EQ(get_directive("a").assignment().restore_manifest().step(), step);
    EXPECT_TRUE(get_job().record.restores_caches());
    EXPECT_FALSE(is_pausing());
    EXPECT_EQ(get_progress()["preemption_count"], 1);
    EXPECT_EQ(get_progress()["recovery_count"], 0);
  }
};

TEST_F(PreemptionTest, JobSavesAndContinuesAfterTheUrgentOne) {
  submit_other_job(Priority::kHigh);
  expect_preemption_at_checkpoint(51);
}

TEST_F(PreemptionTest, LoweredPriorityCausesAPreemption) {
  submit_other_job(Priority::kNormal);
  EXPECT_FALSE(is_pausing());
  update_job(kJobId, {.priority = Priority::kLow});
  expect_preemption_at_checkpoint(51);
}

TEST_F(PreemptionTest, NewLeaderSavesTheStepsThatRanWithoutALeader) {
  submit_other_job(Priority::kHigh);
  store_piece("b", take_checkpoint("a", 51));
  store_piece("a", take_checkpoint("b", 51));
  edit_run("a").set_step(53);
  edit_run("b").set_step(53);
  fail_over();
  store_ordered_manifest("a");
  store_ordered_manifest("b");
  expect_preemption_at_checkpoint(54);
}

TEST_F(PreemptionTest, NewLeaderPreemptsNoJobWhileAnIdleWorkerIsUnconfirmed) {
  start_workers({"c"});
  start_term();
  send_heartbeat("a");
  send_heartbeat("b");
  ASSERT_FALSE(state_.rollback_guard.is_active);
  submit_other_job(Priority::kHigh, 1);
  send_heartbeat("c");
  EXPECT_EQ(get_directive("c").job_id(), kOtherId);
  EXPECT_FALSE(is_pausing());
}

TEST_F(PreemptionTest, CrashDoesNotDelayTheUrgentJob) {
  submit_other_job(Priority::kHigh);
  start_workers({"b"});
  EXPECT_EQ(get_directive("a").job_id(), kOtherId);
  end_other_job();
  EXPECT_EQ(get_directive("a").assignment().restore_manifest().step(), 10);
  EXPECT_EQ(get_progress()["preemption_count"], 1);
  EXPECT_GE(get_progress()["recovery_count"], 1);
}

TEST_F(PreemptionTest, UrgentJobDoesNotWaitForALostWorker) {
  start_workers({"c", "d"});
  submit_other_job(Priority::kHigh, 3);
  lose_worker("b");
  advance_seconds(1);
  EXPECT_EQ(get_directive("a").job_id(), kOtherId);
}

TEST_F(PreemptionTest, SlowCheckpointHasNoDeadline) {
  submit_other_job(Priority::kHigh);
  advance_seconds(400);
  expect_preemption_at_checkpoint(51);
}

TEST_F(PreemptionTest, JobThatCannotSaveKeepsItsWorkers) {
  submit_other_job(Priority::kHigh);
  edit_run("a").set_checkpoint_error("the transfer timed out");
  advance_seconds(15);
  EXPECT_EQ(get_progress()["state"], "stalled");
  EXPECT_FALSE(is_pausing());
  edit_run("a").clear_checkpoint_error();
  advance_seconds(1);
  expect_preemption_at_checkpoint(51);
}

TEST_F(PreemptionTest, CancellationReplacesAPreemption) {
  submit_other_job(Priority::kHigh);
  cancel_job(state_, get_job(), "user", /*saves_first=*/true);
  save_checkpoint(51);
  EXPECT_EQ(get_reason(), "cancelled by user");
  EXPECT_EQ(get_directive("a").job_id(), kOtherId);
}

TEST_F(PreemptionTest, PreemptedJobDoesNotShrinkWhileTheUrgentOneRuns) {
  start_workers({"c", "d"});
  submit_other_job(Priority::kHigh, 3);
  save_checkpoint(51);
  *change_record_in_memory(get_job()).mutable_layout() = make_test_layout(5);
  advance_seconds(60);
  EXPECT_FALSE(get_job().generation.move);
  end_other_job();
  EXPECT_TRUE(get_job().generation.move);
}

TEST_F(PreemptionTest, TimeSliceAndUsageOutlastAFailover) {
  state_.config.time_slice_seconds = 200;
  advance_seconds(130);
  fail_over();
  EXPECT_GT(get_usage(read_usage(state_), {""}), 2 * 70);
  submit_other_job(Priority::kNormal);
  advance_seconds(60);
  EXPECT_FALSE(is_pausing());
  advance_seconds(70);
  expect_preemption_at_checkpoint(51);
  EXPECT_FALSE(has_time_slice_expired(state_, get_job()));
}

TEST_F(PreemptionTest, SlowSetupLengthensTheTimeSlice) {
  state_.config.time_slice_seconds = 5;
  change_record_in_memory(get_job()).mutable_totals()->set_startup_seconds(1);
  submit_other_job(Priority::kNormal);
  advance_seconds(99);
  EXPECT_FALSE(is_pausing());
  advance_seconds(3);
  EXPECT_TRUE(is_pausing());
}

TEST_F(PreemptionTest, ShortJobInterruptsATimeSliceWithoutRenewingIt) {
  advance_seconds(21);
  submit_other_job(Priority::kNormal, 2, /*step_count=*/0);
  expect_preemption_at_checkpoint(51);
  EXPECT_EQ(get_job().record.scheduling().slice_run_seconds(), 20);
}

TEST_F(PreemptionTest, EndOfThePreemptorWithdrawsThePreemption) {
  submit_other_job(Priority::kNormal, 2, /*step_count=*/0);
  ASSERT_TRUE(is_pausing());
  end_other_job();
  save_checkpoint(51);
  EXPECT_FALSE(is_pausing());
  EXPECT_EQ(get_progress()["preemption_count"], 0);
}

TEST_F(PreemptionTest, UrgentJobDoesNotWaitForAStalledCancellation) {
  start_workers({"c"});
  submit_job(1, {.steps = 100}, "third");
  cancel_job(state_, get_job(), "user", /*saves_first=*/true);
  edit_run("a").set_checkpoint_error("the transfer timed out");
  edit_run("c").set_phase(proto::RunReport::LOADING);
  advance_seconds(15);
  ASSERT_EQ(get_progress()["state"], "stalled");
  submit_other_job(Priority::kHigh, 1);
  EXPECT_EQ(get_directive("c").job_id(), kOtherId);
}

TEST_F(PreemptionTest, UrgentJobPreemptsForMemoryDespiteIdleWorkers) {
  start_workers({"c", "d"});
  for (const auto& [name, host] : {std::pair("c", "a"), std::pair("d", "b")}) {
    heartbeats_.at(name).mutable_worker()->set_host_id(host);
    state_.workers.at(name).info.set_host_id(host);
  }
  change_record_in_memory(get_job()).mutable_layout()->set_worker_memory_bytes(kHostMemoryBytes);
  submit_other_job(Priority::kHigh);
  ASSERT_TRUE(is_pausing());
  save_checkpoint(51);
  advance_seconds(5);
  EXPECT_TRUE(state_.jobs.at(kOtherId).record.is_generation_running());
  EXPECT_EQ(get_progress()["state"], "queued");
  end_other_job();
  EXPECT_TRUE(get_job().record.is_generation_running());
  EXPECT_EQ(get_progress()["preemption_count"], 1);
}

TEST_F(PreemptionTest, RepeatedShortJobsCannotKeepAJobLoading) {
  state_.config.time_slice_seconds = 200;
  submit_other_job(Priority::kNormal, 1, /*step_count=*/0);
  save_checkpoint(51);
  int short_job_count = 0;
  for (; short_job_count < 100 && get_progress()["state"] == "queued"; ++short_job_count) {
    end_other_job();
    edit_run("a").set_phase(proto::RunReport::LOADING);
    edit_run("b").set_phase(proto::RunReport::LOADING);
    advance_seconds(20);
    submit_other_job(Priority::kNormal, 1, /*step_count=*/0);
  }
  EXPECT_LE(short_job_count, 200 / 20);
}

TEST_F(PreemptionTest, RaisedPriorityNeitherEndsNorRenewsTheTimeSlice) {
  state_.config.time_slice_seconds = 20;
  advance_seconds(10);
  update_job(kJobId, {.priority = Priority::kLow});
  update_job(kJobId, {.priority = Priority::kNormal});
  submit_other_job(Priority::kNormal);
  advance_seconds(8);
  EXPECT_FALSE(is_pausing());
  advance_seconds(4);
  expect_preemption_at_checkpoint(51);
}

TEST_F(PreemptionTest, RunningJobWhosePriorityRisesOvertakesTheQueue) {
  start_workers({"c"});
  submit_other_job(Priority::kNormal, 3);
  submit_job(1, {.steps = 100}, "third");
  change_record_in_memory(state_.jobs.at("third"))
      .mutable_scheduling()
      ->set_priority(static_cast<int>(Priority::kLow));
  const uint32_t overtake_count = state_.jobs.at(kOtherId).record.overtake_count();
  update_job("third", {.priority = Priority::kNormal});
  EXPECT_EQ(state_.jobs.at(kOtherId).record.overtake_count(), overtake_count + 1);
}

TEST_F(PreemptionTest, ReservationIsOnlyForThePriorityAndWorkersThatGotIt) {
  submit_other_job(Priority::kLow, 1);
  Job& other = state_.jobs.at(kOtherId);
  change_record_in_memory(other).set_overtake_count(kMaxOvertakeCount);
  update_job(kOtherId, {.priority = Priority::kLow, .time_limit_seconds = 100});
  EXPECT_EQ(other.record.overtake_count(), kMaxOvertakeCount);
  update_job(kOtherId, {.priority = Priority::kNormal});
  EXPECT_EQ(other.record.overtake_count(), 0);
  change_record_in_memory(other).set_overtake_count(kMaxOvertakeCount);
  request_resize(state_, other, make_test_layout(2));
  EXPECT_EQ(other.record.overtake_count(), 0);
}

TEST_F(PreemptionTest, EarliestLowJobOfAUserGetsOneTimeSliceAfterEachLongWait) {
  state_.config.time_slice_seconds = 5;
  submit_other_job(Priority::kLow);
  change_record_in_memory(state_.jobs["later"]) = state_.jobs.at(kOtherId).record;
  submit_job(2, {.steps = 100}, "later");
  advance_seconds(60);
  fail_over();
  for (const Step step : {51, 52}) {
    advance_seconds(55);
    ASSERT_FALSE(is_pausing());
    advance_seconds(10);
    ASSERT_TRUE(is_pausing());
    save_checkpoint(step);
    advance_seconds(1);
    ASSERT_EQ(get_directive("a").job_id(), kOtherId);
    change_record_in_memory(state_.jobs.at(kOtherId)).mutable_scheduling()->set_slice_run_seconds(1000);
    advance_seconds(1);
    ASSERT_EQ(get_directive("a").job_id(), kJobId);
    report_step("a", step);
    report_step("b", step);
    advance_seconds(60);
  }
}

using TimeLimitTest = PreemptionTest;

TEST_F(TimeLimitTest, EndsWithACheckpointAcrossAFailover) {
  update_job(kJobId, {.time_limit_seconds = 20});
  advance_seconds(19);
  EXPECT_FALSE(is_pausing());
  advance_seconds(2);
  fail_over();
  EXPECT_EQ(get_progress()["pending_stop"], "time_limit");
  save_checkpoint(51);
  EXPECT_EQ(get_progress()["state"], "cancelled");
  EXPECT_EQ(get_reason(), "reached its time limit of 20 s");
}

TEST_F(TimeLimitTest, TimeInTheQueueDoesNotCount) {
  update_job(kJobId, {.time_limit_seconds = 20});
  submit_other_job(Priority::kHigh);
  save_checkpoint(51);
  advance_seconds(25);
  EXPECT_EQ(get_progress()["run_seconds"], 0);
}

TEST_F(TimeLimitTest, OutageDoesNotCount) {
  lose_worker("a");
  lose_worker("b");
  advance_seconds(25);
  EXPECT_EQ(get_progress()["run_seconds"], 0);
  EXPECT_EQ(get_job().record.scheduling().slice_run_seconds(), 0);
}

TEST_F(TimeLimitTest, NewLeaderCountsTheTimeSinceTheLastCommit) {
  advance_seconds(1);
  update_job(kJobId, {.time_limit_seconds = 100});
  advance_seconds(10);
  (*edit_run("a").mutable_statistics()->mutable_phase_seconds())["steps"] = 20;
  fail_over();
  advance_seconds(1);
  EXPECT_EQ(get_progress()["run_seconds"], 12);
}

TEST_F(TimeLimitTest, ClockOfANewLeaderAddsNoMoreThanTheWorkersHaveRun) {
  advance_seconds(1);
  update_job(kJobId, {.time_limit_seconds = 100});
  (*edit_run("a").mutable_statistics()->mutable_phase_seconds())["steps"] = 20;
  fail_over();
  state_.wall_time += 3600;
  advance_seconds(1);
  EXPECT_EQ(get_progress()["run_seconds"], 20);
}

TEST_F(TimeLimitTest, NewLeaderCountsTheStepInProgress) {
  for (const char* name : {"a", "b"}) {
    proto::RunStatistics& statistics = *edit_run(name).mutable_statistics();
    (*statistics.mutable_phase_seconds())["steps"] = 25;
    statistics.set_step_seconds_p99(25);
  }
  advance_seconds(1);
  update_job(kJobId, {.time_limit_seconds = 100});
  advance_seconds(10);
  fail_over();
  advance_seconds(1);
  EXPECT_EQ(get_progress()["run_seconds"], 12);
}

class ClockOffsetTest : public TimeLimitTest, public testing::WithParamInterface<double> {};

TEST_P(ClockOffsetTest, NewLeaderCountsTheRunTimeOnce) {
  const auto report_seconds = [&](double seconds) {
    (*edit_run("a").mutable_statistics()->mutable_phase_seconds())["steps"] = seconds;
  };
  advance_seconds(1);
  report_seconds(24);
  advance_seconds(24);
  update_job(kJobId, {.time_limit_seconds = 40});
  report_seconds(29);
  fail_over();
  state_.wall_time += GetParam();
  advance_seconds(1);
  EXPECT_EQ(get_progress()["run_seconds"], 29);
}

INSTANTIATE_TEST_SUITE_P(Offsets, ClockOffsetTest, testing::Values(-300, 300));

// Expected failure: see journal/bugs/clock-skew-counted-run-time-twice.md.
TEST_F(TimeLimitTest, ClockOfANewLeaderAddsNoElapsedTime) {
  change_record(state_, get_job()).set_queue_time(state_.wall_time - 300);  // by a clock that is behind
  commit_changes();
  fail_over();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_progress()["elapsed_seconds"], 100), "elapsed_seconds");
}

// Expected failure, likewise.
TEST_F(TimeLimitTest, ClockThatIsSlightlyBehindLosesNoRunTime) {
  advance_seconds(1);
  update_job(kJobId, {.time_limit_seconds = 100});
  advance_seconds(24);
  (*edit_run("a").mutable_statistics()->mutable_phase_seconds())["steps"] = 25;
  fail_over();
  state_.wall_time -= 20;
  advance_seconds(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(get_progress()["run_seconds"], 25), "run_seconds");
}

TEST_F(TimeLimitTest, RaisedLimitWithdrawsTheStop) {
  update_job(kJobId, {.time_limit_seconds = 1});
  advance_seconds(3);
  EXPECT_TRUE(is_pausing());
  update_job(kJobId, {.time_limit_seconds = 100});
  EXPECT_FALSE(is_pausing());
}

TEST_F(TimeLimitTest, JobRecoversFromACrashBeforeItEnds) {
  update_job(kJobId, {.time_limit_seconds = 1});
  advance_seconds(3);
  start_workers({"a", "b"});
  report_step("a", 10);
  report_step("b", 10);
  save_checkpoint(11);
  EXPECT_EQ(get_reason(), "reached its time limit of 1 s");
}

using JobResizeTest = PreemptionTest;

TEST_F(JobResizeTest, RequestOutlastsAFailover) {
  resize_job(1);
  fail_over();
  advance_seconds(1);
  ASSERT_TRUE(get_job().generation.move);
  EXPECT_EQ(get_directive("a").upcoming_assignment().partition_map().partition_count(), 1);
  advance_seconds(35);
  save_checkpoint(51);
  EXPECT_EQ(get_directive("a").assignment().restore_manifest().step(), 51);
  EXPECT_EQ(get_progress()["workers"], 1);
  EXPECT_FALSE(get_job().record.scheduling().has_requested_layout());
}

TEST_F(JobResizeTest, GrowthWaitsForWorkersLikeAQueuedJob) {
  start_workers({"c"});
  submit_other_job(Priority::kNormal, 1);
  resize_job(3);
  EXPECT_EQ(get_reason(), "waiting to move to the 3 workers of an update");
  EXPECT_EQ(state_.workers.at("c").job_id, kOtherId);
  update_job(kJobId, {.priority = Priority::kHigh});
  EXPECT_EQ(state_.workers.at("c").job_id, kJobId);
}

TEST_F(JobResizeTest, JobThatWaitsForALostWorkerContinuesOnTheRequestedCount) {
  start_workers({"c"});
  submit_other_job(Priority::kNormal, 1);
  get_job().config.rebalance = false;
  lose_worker("b");
  advance_seconds(60);
  ASSERT_EQ(get_progress()["state"], "stalled");
  resize_job(1);
  advance_seconds(1);
  EXPECT_EQ(get_progress()["workers"], 1);
  EXPECT_EQ(get_directive("a").assignment().restore_manifest().step(), 10);
  EXPECT_TRUE(get_job().record.totals().has_numerical_change());
  EXPECT_FALSE(get_job().record.scheduling().has_requested_layout());
}

TEST_F(JobResizeTest, PresentCountWithdrawsTheRequest) {
  start_workers({"c"});
  resize_job(3);
  resize_job(2);
  EXPECT_EQ(get_reason(), "");
  EXPECT_EQ(state_.workers.at("c").job_id, "");
}

TEST_F(JobResizeTest, PreemptedJobContinuesOnTheRequestedWorkers) {
  resize_job(1);
  submit_other_job(Priority::kHigh);
  save_checkpoint(51);
  end_other_job();
  EXPECT_EQ(get_job().record.members_size(), 1);
  EXPECT_TRUE(get_job().record.totals().has_numerical_change());
}

}  // namespace
}  // namespace halograph
