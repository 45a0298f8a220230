// A job that pauses for a cancellation or a move loses no step that its generation can still save.
#include <gmock/gmock.h>

#include "coordinator/leader/cancellation.h"
#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

// Step 10 is saved, and both workers are at step 50.
class JobPauseTest : public RunningJobTest {
 protected:
  JobPauseTest() {
    save_checkpoint(10);
    report_step("a", 50);
    report_step("b", 50);
  }

  void request_cancellation() {
    cancel_job(state_, get_job(), "user", /*saves_first=*/true);
    commit_changes();
  }

  // "b" restarts, and takes the state of "a".
  void begin_survivor_checkpoint() {
    start_workers({"b"});
    for (const char* name : {"a", "b"}) {
      proto::RunReport& run = edit_run(name);
      run.set_phase(proto::RunReport::LOADING);
      run.set_step(50);
      run.set_begun_checkpoint_step(50);
      send_heartbeat(name);
    }
    EXPECT_EQ(get_progress()["state"], "recovering");
    EXPECT_EQ(get_progress()["step"], 50);
  }

  void pause_for_move() {
    start_workers({"c"});
    begin_move(state_, get_job(),
               {.has_slow_link = true, .workers = {"a", "c"}, .layout = get_job().record.layout()});
    advance_seconds(1);
  }

  // Workers leave the pause while no leader answers.
  void save_checkpoint_behind_workers(Step step, Step worker_step) {
    store_piece("b", take_checkpoint("a", step));
    store_piece("a", take_checkpoint("b", step));
    for (const char* name : {"a", "b"}) {
      report_step(name, worker_step);
      store_ordered_manifest(name);
    }
  }

  void expect_cancellation_at_checkpoint(Step step) {
    ASSERT_TRUE(is_job_unfinished(get_job())) << get_reason();
    EXPECT_EQ(get_directive("a").requested_checkpoint_step(), step);
    save_checkpoint(step);
    EXPECT_EQ(get_reason(), "cancelled by user");
    EXPECT_EQ(get_progress()["saved_step"], step);
  }
};

TEST_F(JobPauseTest, CancellationOutlastsAStalledCheckpoint) {
  request_cancellation();
  edit_run("a").set_checkpoint_error("the transfer timed out");
  advance_seconds(15);
  EXPECT_EQ(get_progress()["state"], "stalled");
  EXPECT_EQ(get_progress()["pending_stop"], "cancellation");
  EXPECT_THAT(get_reason(),
              testing::EndsWith(
                  "because user cancelled the job; by 1970-01-01 00:05:01 UTC, the job ends without one"));
  edit_run("a").clear_checkpoint_error();
  expect_cancellation_at_checkpoint(51);
}

TEST_F(JobPauseTest, CancellationWaitsForASilentWorker) {
  lose_worker("b");
  request_cancellation();
  advance_seconds(29);
  send_heartbeat("b");
  expect_cancellation_at_checkpoint(51);
}

TEST_F(JobPauseTest, CancellationEndsWithTheGracePeriodOfAnOutage) {
  lose_worker("b");
  request_cancellation();
  advance_seconds(31);
  EXPECT_EQ(get_reason(), "cancelled by user; steps 11 to 50 were not saved");
}

TEST_F(JobPauseTest, CancellationOfAStalledJobWithoutUnsavedStepsEndsAtOnce) {
  save_checkpoint(50);
  lose_worker("b");
  request_cancellation();
  EXPECT_EQ(get_reason(), "cancelled by user");
}

TEST_F(JobPauseTest, CancellationSavesTheStepsAfterItsFirstCheckpoint) {
  request_cancellation();
  save_checkpoint_behind_workers(51, 53);
  expect_cancellation_at_checkpoint(54);
}

TEST_F(JobPauseTest, CancellationWaitsForASurvivorCheckpoint) {
  begin_survivor_checkpoint();
  request_cancellation();
  ASSERT_TRUE(is_job_unfinished(get_job())) << get_reason();
  save_checkpoint(50);
  EXPECT_EQ(get_reason(), "cancelled by user");
  EXPECT_EQ(get_progress()["saved_step"], 50);
}

TEST_F(JobPauseTest, ShutdownWaitsForASurvivorCheckpoint) {
  begin_survivor_checkpoint();
  heartbeats_["a"].set_is_shutting_down(true);
  advance_seconds(3);
  EXPECT_FALSE(get_directive("a").may_exit());
  save_checkpoint(50);
  advance_seconds(1);
  EXPECT_EQ(get_progress()["saved_step"], 50);
  EXPECT_TRUE(get_directive("a").may_exit());
}

TEST_F(JobPauseTest, CancellationReplacesAMove) {
  pause_for_move();
  request_cancellation();
  EXPECT_EQ(state_.workers.at("c").job_id, "");
  expect_cancellation_at_checkpoint(51);
}

TEST_F(JobPauseTest, MoveSavesTheStepsAfterItsFirstCheckpoint) {
  pause_for_move();
  save_checkpoint_behind_workers(51, 53);
  ASSERT_EQ(get_progress()["step"], 53);
  EXPECT_EQ(get_directive("a").requested_checkpoint_step(), 54);
  save_checkpoint(54);
  EXPECT_EQ(get_directive("c").assignment().restore_manifest().step(), 54);
}

TEST_F(JobPauseTest, CancellationWaitsForTheSurvivorsOfASynchronousJob) {
  edit_run("a").mutable_summary()->set_is_fresh(true);
  send_heartbeat("a");
  start_workers({"c"});
  request_cancellation();
  lose_worker("b");
  advance_seconds(5);
  ASSERT_TRUE(is_job_unfinished(get_job())) << get_reason();
  ASSERT_EQ(get_job().record.generation(), 2);
  for (const char* name : {"a", "c"}) {
    proto::RunReport& run = edit_run(name);
    run.set_phase(proto::RunReport::LOADING);
    run.set_begun_checkpoint_step(50);
    send_heartbeat(name);
  }
  store_piece("c", take_checkpoint("a", 50));
  store_piece("a", take_checkpoint("c", 50));
  store_ordered_manifest("a");
  store_ordered_manifest("c");
  EXPECT_EQ(get_reason(), "cancelled by user");
  EXPECT_EQ(get_progress()["saved_step"], 50);
}

TEST_F(JobPauseTest, CancellationEndsOnceTheMembersTrainWithoutASurvivorCheckpoint) {
  edit_run("a").mutable_summary()->set_is_fresh(true);
  send_heartbeat("a");
  request_cancellation();
  start_workers({"b"});
  ASSERT_TRUE(is_job_unfinished(get_job())) << get_reason();
  report_step("a", 10);
  report_step("b", 10);
  EXPECT_EQ(get_reason(), "cancelled by user; steps 11 to 50 were not saved");
}

TEST_F(JobPauseTest, CancellationWaitsUntilASynchronousJobWithoutASpareShrinks) {
  start_workers({"c"});
  submit_job(1, {.steps = 100}, "other");
  edit_run("a").mutable_summary()->set_is_fresh(true);
  send_heartbeat("a");
  request_cancellation();
  lose_worker("b");
  advance_seconds(35);
  EXPECT_TRUE(get_job().generation.move);
  advance_seconds(60);
  EXPECT_FALSE(is_job_unfinished(get_job()));
}

TEST_F(JobPauseTest, ShutdownWaitsForSurvivorsThatAreStillLoading) {
  edit_run("a").mutable_summary()->set_is_fresh(true);
  send_heartbeat("a");
  start_workers({"b"});
  ASSERT_EQ(get_job().record.generation(), 2);
  heartbeats_.at("a").set_is_shutting_down(true);
  advance_seconds(5);
  EXPECT_FALSE(get_directive("a").may_exit());
}

TEST_F(JobPauseTest, PausedJobWaitsOneFailureTimeoutForFurtherReplicas) {
  start_workers({"c"});
  copies_pending_models_ = false;
  request_cancellation();
  store_piece("b", take_checkpoint("a", 51));
  store_piece("a", take_checkpoint("b", 51));
  advance_seconds(9);
  EXPECT_EQ(get_committed_step(get_job()), 10);
  advance_seconds(1);
  EXPECT_EQ(get_committed_step(get_job()), 51);
}

}  // namespace
}  // namespace halograph
